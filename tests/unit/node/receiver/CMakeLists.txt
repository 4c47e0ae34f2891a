tfb_add_test(receiver_node THREADED tfb_receiver_node)
target_include_directories(receiver_node_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_sources(receiver_node_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/disk_faults.cpp)
