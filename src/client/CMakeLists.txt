tfb_add_library(client tfb_shm)

# libtfb.so: the C++ and the C interface.
add_library(tfb_shared SHARED c_api/error_conversion.cpp c_api/producer.cpp c_api/frames.cpp)
target_include_directories(tfb_shared PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
# A parent project that has not enabled C++ knows no feature of it.
target_compile_features(tfb_shared PUBLIC $<$<BOOL:$<CXX_COMPILER_ID>>:cxx_std_20>)
target_sources(tfb_shared PRIVATE $<TARGET_OBJECTS:tfb_client> $<TARGET_OBJECTS:tfb_recording>)
target_link_libraries(tfb_shared PRIVATE tfb_shm)
target_link_options(tfb_shared PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(tfb_shared PROPERTIES
  OUTPUT_NAME tfb VERSION ${PROJECT_VERSION} SOVERSION 0
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
add_library(tfb::client ALIAS tfb_shared)
