tfb_add_test(transfer THREADED SHARD_COUNT 3 tfb_transfer)
target_include_directories(transfer_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
