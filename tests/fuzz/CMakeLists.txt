file(GLOB target_sources CONFIGURE_DEPENDS *_target*.cpp)
add_library(tfb_fuzz STATIC ${target_sources})
target_include_directories(tfb_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(tfb_fuzz PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
target_link_libraries(tfb_fuzz PUBLIC
  tfb_scheduler tfb_sender tfb_receiver tfb_transfer tfb_ledger tfb_client)

add_executable(fuzz_test fuzz_test.cpp)
target_link_libraries(fuzz_test PRIVATE tfb_fuzz GTest::gtest_main)
set_target_properties(fuzz_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
add_test(NAME fuzz COMMAND fuzz_test)

# It links only with clang. `./dev fuzz` builds it.
add_executable(tfb-fuzz EXCLUDE_FROM_ALL libfuzzer_main.cpp)
target_link_libraries(tfb-fuzz PRIVATE tfb_fuzz)
target_link_options(tfb-fuzz PRIVATE -fsanitize=fuzzer)
