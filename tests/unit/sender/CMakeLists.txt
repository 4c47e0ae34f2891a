tfb_add_test(sender tfb_sender)
target_compile_definitions(sender_test PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
