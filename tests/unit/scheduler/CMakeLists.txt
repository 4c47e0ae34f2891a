tfb_add_test(scheduler SHARD_COUNT 12 tfb_scheduler tfb_sender)
target_compile_definitions(scheduler_test PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
