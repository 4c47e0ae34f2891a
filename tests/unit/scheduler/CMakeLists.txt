tfb_add_test(scheduler SHARD_COUNT 12 tfb_scheduler tfb_sender)
target_compile_definitions(scheduler_test PRIVATE
  TFB_SAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/samples")
file(GLOB layer_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(scheduler_test PRIVATE ${layer_sources})
target_include_directories(scheduler_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
