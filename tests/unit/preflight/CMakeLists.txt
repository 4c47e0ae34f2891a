tfb_add_test(preflight tfb_preflight tfb_base)
target_include_directories(preflight_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(preflight_test PRIVATE TFB_PROJECT_DIRECTORY="${PROJECT_SOURCE_DIR}")
