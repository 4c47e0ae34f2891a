tfb_add_test(base tfb_base)
target_include_directories(base_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
