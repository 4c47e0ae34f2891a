tfb_add_test(node tfb_node tfb_base)
target_include_directories(node_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(node_test PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
target_sources(node_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/disk_faults.cpp)
