tfb_add_test(copies THREADED tfb_copies)
target_include_directories(copies_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_sources(copies_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/disk_faults.cpp)
