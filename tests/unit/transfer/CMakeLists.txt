tfb_add_test(transfer THREADED tfb_transfer)
target_include_directories(transfer_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
