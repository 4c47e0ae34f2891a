find_package(Threads REQUIRED)

tfb_add_library(simulation tfb_scheduler tfb_sender tfb_receiver tfb_pacing)
file(GLOB profile_sources CONFIGURE_DEPENDS recovery/*.cpp operations/*.cpp)
target_sources(tfb_simulation PRIVATE ${profile_sources})
target_include_directories(tfb_simulation PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(tfb_simulation PRIVATE XXH_INLINE_ALL)

add_executable(tfb-simulate main.cpp)
target_link_libraries(tfb-simulate PRIVATE tfb_simulation Threads::Threads)

if(TFB_SANITIZERS)
  set(seed_count 50)
  set(job_seed_count 10)
else()
  set(seed_count 600)
  set(job_seed_count 100)
endif()
add_test(NAME simulation COMMAND tfb-simulate --seed-count ${seed_count} --jobs 2)
add_test(NAME simulation_recovery
         COMMAND tfb-simulate --profile recovery --seed-count ${seed_count} --jobs 2)
add_test(NAME simulation_jobs
         COMMAND tfb-simulate --profile jobs --seed-count ${job_seed_count} --jobs 2)
add_test(NAME simulation_recovery_jobs
         COMMAND tfb-simulate --profile recovery-jobs --seed-count ${job_seed_count} --jobs 2)
foreach(profile extents recovery-extents runs recovery-runs operations)
  add_test(NAME simulation_${profile} COMMAND tfb-simulate --profile ${profile} --seed-count
                                              ${job_seed_count} --jobs 2)
endforeach()
# A receiver has seen a lost view before its registration; a sender returns to a resolved conflict.
foreach(seed 105548 213600)
  add_test(NAME simulation_recovery_${seed} COMMAND tfb-simulate --profile recovery --seed ${seed})
endforeach()
# Each of these has shown a cause in journal/rare-seeds.md.
function(add_seed_test name profile seed)
  add_test(NAME simulation_${name} COMMAND tfb-simulate --profile ${profile} --seed ${seed})
endfunction()
add_seed_test(requeued_frames_in_an_overload extents 2012239)
add_seed_test(requeue_and_return_in_one_view extents 2012812)
add_seed_test(requeued_frames_without_a_copy severe 43021159)
add_seed_test(spare_copy_of_an_exhausted_frame extents 4010459)
add_seed_test(claim_replaces_a_fetch extents 4011665)
add_seed_test(exhausted_frame_on_an_old_disk extents 4000019)
add_seed_test(exhausted_frame_returns_to_its_former_slot extents 50206523)
add_seed_test(requeue_beside_the_spare_slot_of_an_exhausted_frame extents 6205210)
add_seed_test(inclusion_after_a_late_piece extents 6202433)
add_seed_test(only_receiver_in_backoff runs 73100188)
add_seed_test(only_receiver_with_dead_connections runs 73200302)
add_seed_test(late_sender_after_an_unknown_release recovery 320816)
add_seed_test(late_sender_after_an_unknown_release_with_extents recovery-extents 1002410)
add_seed_test(last_pieces_after_repeated_rollbacks recovery 50005121)
add_seed_test(last_pieces_of_a_continued_concurrent_run recovery-runs 8710915)
add_seed_test(vanished_job_with_open_claims recovery-jobs 8721209)
add_seed_test(restored_save_of_an_unknown_frame recovery-jobs 61003171)
add_seed_test(retired_job_with_a_last_copy_in_a_recovery recovery-jobs 71000778)
add_seed_test(late_release_of_last_pieces recovery-jobs 9100327)
add_seed_test(sent_piece_of_a_continued_run recovery-jobs 93011360)
add_seed_test(adoption_beside_other_bytes_in_transfer recovery 125)
add_seed_test(adoption_beside_other_bytes_on_the_claimant recovery 93040181)
# These have found planted bugs that the first 100 seeds miss.
add_seed_test(frames_of_a_stopped_calibration operations 138)
if(NOT TFB_SANITIZERS)
  add_seed_test(hundreds_of_backups_on_one_holder operations 352)
endif()
# One frame draws two receivers with a slow disk in a row.
add_test(NAME simulation_slow_disks COMMAND tfb-simulate --profile balance --seed 250)
if(NOT TFB_SANITIZERS)
  add_test(NAME simulation_slow_hosts COMMAND tfb-simulate --profile slow-hosts --seed-count 4
                                              --jobs 2)
endif()
add_test(NAME simulation_high_rate COMMAND tfb-simulate --high-rate --seed-count 4 --jobs 2)
# A restarted receiver is not compensated for the turns that it missed.
add_test(NAME simulation_no_compensation COMMAND tfb-simulate --seed 26385)
# Nor does a restart allow a burst while it makes up turns.
add_test(NAME simulation_restart_during_compensation COMMAND tfb-simulate --seed 320002269)
# One whose disk was slow gets no burst either.
add_test(NAME simulation_no_compensation_for_slow_disk COMMAND tfb-simulate --seed 33492)
add_test(NAME simulation_slow_leader_after_bootstrap COMMAND tfb-simulate --seed 12798)
add_test(NAME simulation_retry_with_scarce_credit COMMAND tfb-simulate --seed 34156)
add_test(NAME simulation_slow_disk_after_slow_link COMMAND tfb-simulate --seed 51257)
foreach(seed 1023447 1053160 1090211 1095156)
  add_test(NAME simulation_limited_link_${seed} COMMAND tfb-simulate --seed ${seed})
endforeach()
# A frame changes its owner after worker exits.
foreach(seed 759 1339 2419 15019359)
  add_test(NAME simulation_inherited_exits_${seed} COMMAND tfb-simulate --seed ${seed})
endforeach()
add_test(NAME simulation_continuation_before_first_frame COMMAND tfb-simulate --seed 89874)
add_test(NAME simulation_continuation_before_planned_end COMMAND tfb-simulate --seed 200593)
add_test(NAME simulation_inclusion_after_expiry COMMAND tfb-simulate --seed 1036133)
add_test(NAME simulation_dropped_stray_beyond_boundary COMMAND tfb-simulate --seed 1974)
add_test(NAME simulation_view_from_before_a_continuation COMMAND tfb-simulate --seed 12021255)
foreach(seed 6003033 5091473)
  add_test(NAME simulation_saved_stray_${seed} COMMAND tfb-simulate --seed ${seed})
endforeach()
add_test(NAME simulation_stray_of_the_only_sender COMMAND tfb-simulate --seed 42052734)
add_test(NAME simulation_senders_of_an_inherited_frame COMMAND tfb-simulate --profile runs --seed
                                                               50307552)
# Continuations while every frame overflows, and just after a jump of the frame ids.
foreach(seed 1413 7215 13475 22473 111194 8411015)
  add_test(NAME simulation_boundary_${seed} COMMAND tfb-simulate --seed ${seed})
endforeach()
add_test(NAME simulation_takeover_from_duplicate COMMAND tfb-simulate --seed 1097896)
add_test(NAME simulation_status_during_leader_handover COMMAND tfb-simulate --seed 14071899)
if(NOT TFB_SANITIZERS)
  # The arguments after SYMPTOM select a seed that fails because of an open bug. The test passes only
  # if the seed's violation begins with the regular expression SYMPTOM.
  function(add_known_issue name symptom)
    add_test(NAME simulation_known_issue_${name} COMMAND tfb-simulate ${ARGN})
    set_tests_properties(simulation_known_issue_${name}
                         PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+ failed: ${symptom}")
  endfunction()
  add_known_issue(drop_in_a_concurrent_run "avoidable drop: frame [0-9/]+ is dropped as no_bandwidth"
                  --profile runs --seed 50304996)
  add_known_issue(refusal_despite_a_free_extent "P6: frame [0-9/]+ is dropped as no_credit, but"
                  --profile extents --seed 50204378)
  add_known_issue(drop_with_jobs "avoidable drop: frame [0-9/]+ is dropped as no_bandwidth"
                  --profile jobs --seed 6100380)
  add_known_issue(backup_remains_after_the_run "liveness: receiver-[0-9]+ has a backup" --seed
                  80005099)
  add_known_issue(recovered_runs_do_not_resume "liveness: timeout until building resumes"
                  --profile recovery-runs --seed 81000595)
  add_known_issue(senders_hold_a_frame_on_one_host "P7: the senders still hold" --seed 80000334)
  add_known_issue(frame_waits_for_a_removed_sender "no release: frame [0-9/]+ waits for senders"
                  --profile operations --seed 71002042)
  add_known_issue(late_sender_releases_the_last_piece "last copy: sender-[0-9]+ releases its piece"
                  --profile recovery-extents --seed 81003216)
  add_known_issue(burst_on_one_receiver "burst: receiver-[0-9]+ saved" --seed 80017818)
  add_known_issue(frame_fails_before_its_last_delivery "P7: frame [0-9/]+ fails, but is not exhausted"
                  --seed 80024789)
  add_known_issue(drop_beside_a_free_slot "P6: frame [0-9/]+ is dropped as no_credit, but" --seed
                  80027092)
  add_test(NAME simulation_real_size COMMAND tfb-simulate --profile real-size --seed-count 21 --jobs
                                             2)
  add_test(NAME simulation_overloaded COMMAND tfb-simulate --profile overloaded --seed-count 8
                                              --jobs 2)
  add_test(NAME simulation_link_of_several_hosts
           COMMAND tfb-simulate farm --senders 4 --receivers 80 --rate-hz 25 --piece-bytes 540e6
                   --sender-load 0.55 --receivers-per-link 4 --separate-hosts --faults leader-kill
                   sender-pause --duration-s 12)
  # A host's deferred turns survive a limit on its uplink.
  add_test(NAME simulation_delayed_hosts
           COMMAND tfb-simulate --seed 17 farm --senders 2 --receivers 300 --rate-hz 60.3
                   --piece-bytes 10000 --declared-ratio 0 --receivers-per-link 60 --duration-s 100
                   --stall-ms 120 --host-delays 5)
  # One host of ten receivers with the full shape's largest share is paused for 80% of the time.
  add_test(NAME simulation_stalling_host
           COMMAND tfb-simulate farm --senders 2 --receivers 70 --rate-hz 22.1 --piece-bytes 10000
                   --declared-ratio 0 --receivers-per-link 10 --duration-s 110 --stall-ms 300
                   --slow-host-stalls 0.8 --receiver-stalls 0.05)
  # In most seeds, a backlog raises a window's share above 12.2 frames.
  add_known_issue(share_raised_by_a_backlog "P5: receiver-[0-9]+ saved 11 frames .* expected 12"
                  --seed 2 --seed-count 8 --jobs 1 --max-failures 1 farm --senders 2 --receivers 70
                  --rate-hz 14.07 --piece-bytes 10000 --declared-ratio 0 --receivers-per-link 10
                  --duration-s 110 --stall-ms 400 --receiver-stalls 0.3 --sender-stalls 0.1)
  # Attempts are revoked before they can pass a host's delayed data paths.
  add_known_issue(share_behind_delayed_data_paths "P5: receiver-[0-9]+ saved" --seed 2 farm
                  --senders 2 --receivers 70 --rate-hz 22.1 --piece-bytes 10000 --declared-ratio 0
                  --receivers-per-link 10 --duration-s 110 --stall-ms 250 --host-delays 5
                  --receiver-stalls 0.05)
  add_test(NAME simulation_long_path
           COMMAND tfb-simulate farm --senders 8 --receivers 300 --piece-bytes 4096 --faults
                   sender-delay --duration-s 15)
endif()
add_test(NAME simulation_slow_links
         COMMAND tfb-simulate farm --senders 4 --receivers 40 --rate-hz 10 --piece-bytes 540e6
                 --sender-load 0.25 --receiver-gbit-s 25 --duration-s 3)
add_test(NAME simulation_undeclared_mixed_links
         COMMAND tfb-simulate farm --senders 4 --receivers 60 --rate-hz 18 --piece-bytes 540e6
                 --sender-load 0.55 --receiver-gbit-s 100 50 25 --declared-ratio 0 --duration-s 6)
