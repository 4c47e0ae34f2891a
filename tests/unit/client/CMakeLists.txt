tfb_add_test(client THREADED SHARD_COUNT 8 tfb_client)
target_include_directories(client_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(client_test PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
# The C interface is otherwise only in the shared library.
file(GLOB c_api_sources ${PROJECT_SOURCE_DIR}/src/client/c_api/*.cpp)
target_sources(client_test PRIVATE ${c_api_sources}
  ${PROJECT_SOURCE_DIR}/tests/support/disk_faults.cpp)
