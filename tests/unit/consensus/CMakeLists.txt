tfb_add_test(consensus tfb_consensus tfb_shm THREADED SHARD_COUNT 12)
target_include_directories(consensus_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(consensus_test PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
target_sources(consensus_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/disk_faults.cpp)
