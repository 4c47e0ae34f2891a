tfb_add_test(net THREADED tfb_net tfb_base)
target_include_directories(net_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
