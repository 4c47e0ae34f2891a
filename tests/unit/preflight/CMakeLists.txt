tfb_add_test(preflight tfb_preflight tfb_base)
target_include_directories(preflight_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
