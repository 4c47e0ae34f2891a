tfb_add_test(config tfb_config tfb_base)
target_include_directories(config_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(config_test PRIVATE TFB_DOCS_DIRECTORY="${PROJECT_SOURCE_DIR}/docs")
