tfb_add_test(metrics tfb_metrics tfb_base)
target_include_directories(metrics_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
