cmake_minimum_required(VERSION 3.25)
project(tfb VERSION 0.5.0 LANGUAGES C CXX)

include(cmake/Modules.cmake)
include(cmake/Dependencies.cmake)
tfb_find_client_dependencies()

option(TFB_CLIENT_ONLY "Build only the client library, which does not need Raft" OFF)
if(TFB_CLIENT_ONLY OR NOT PROJECT_IS_TOP_LEVEL)
  foreach(module base protocol recording shm client)
    add_subdirectory(src/${module})
  endforeach()
  return()
endif()

tfb_find_node_dependencies()
file(GLOB_RECURSE module_lists CONFIGURE_DEPENDS src/CMakeLists.txt harness/CMakeLists.txt)
if(TFB_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/CMakeLists.txt
    bench/*/CMakeLists.txt examples/CMakeLists.txt)
endif()
foreach(list_file IN LISTS module_lists test_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()

include(cmake/Install.cmake)
