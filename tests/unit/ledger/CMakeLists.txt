tfb_add_test(ledger THREADED tfb_ledger)
target_include_directories(ledger_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(ledger_test PRIVATE
  SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples/ledger-v1")
target_sources(ledger_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/disk_faults.cpp)
