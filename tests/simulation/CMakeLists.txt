find_package(Threads REQUIRED)

tfb_add_library(simulation tfb_scheduler tfb_sender tfb_receiver tfb_pacing)
target_include_directories(tfb_simulation PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(tfb_simulation PUBLIC FMT_HEADER_ONLY PRIVATE XXH_INLINE_ALL)

add_executable(tfb-simulate main.cpp)
target_link_libraries(tfb-simulate PRIVATE tfb_simulation Threads::Threads)

if(TFB_SANITIZERS)
  set(seed_count 50)
else()
  set(seed_count 600)
endif()
add_test(NAME simulation COMMAND tfb-simulate --seed-count ${seed_count} --jobs 2)
# One frame draws two receivers with a slow disk in a row.
add_test(NAME simulation_slow_disks COMMAND tfb-simulate --profile balance --seed 250)
if(NOT TFB_SANITIZERS)
  add_test(NAME simulation_slow_hosts COMMAND tfb-simulate --profile slow-hosts --seed-count 4
                                              --jobs 2)
endif()
add_test(NAME simulation_high_rate COMMAND tfb-simulate --high-rate --seed-count 4 --jobs 2)
# A restarted receiver is not compensated for the turns that it missed.
add_test(NAME simulation_no_compensation COMMAND tfb-simulate --seed 26385)
# Nor is one whose disk was slow.
add_test(NAME simulation_no_compensation_for_slow_disk COMMAND tfb-simulate --seed 33492)
add_test(NAME simulation_slow_leader_after_bootstrap COMMAND tfb-simulate --seed 12798)
add_test(NAME simulation_retry_with_scarce_credit COMMAND tfb-simulate --seed 34156)
add_test(NAME simulation_slow_disk_after_slow_link COMMAND tfb-simulate --seed 51257)
