# Compiler settings, and the functions that declare a library, a program or a unit test.
option(TFB_BUILD_TESTS "Build the tests, benchmarks and examples" ON)
option(TFB_UNITY_TESTS "Compile the files of a unit test in batches, which is faster" ON)
set(TFB_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
if(CMAKE_UNITY_BUILD)
  # GCC takes the included source files for headers.
  add_compile_options($<$<COMPILE_LANGUAGE:CXX>:-Wno-subobject-linkage>)
endif()
if(TFB_SANITIZERS)
  # -Og halves the build time of -O2.
  add_compile_options(-Og -fsanitize=${TFB_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TFB_SANITIZERS})
  add_compile_definitions(XXH_NO_INLINE_HINTS=1)  # Its forced inlining fails under -Og.
endif()

if(PROJECT_IS_TOP_LEVEL)
  add_custom_target(programs)  # What `./dev build` builds.
  add_custom_target(threaded_tests)  # What runs under ThreadSanitizer.
endif()

# Builds every .cpp file of the current directory as tfb_<name>. Other arguments are its libraries.
function(tfb_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "main\\.cpp$")
  add_library(tfb_${name} STATIC ${sources})
  target_include_directories(tfb_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(tfb_${name} PUBLIC ${ARGN})
endfunction()

# Links statically, except under sanitizers, whose runtimes need the dynamic loader.
function(tfb_add_program name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${ARGN})
  add_dependencies(programs ${name})
  if(NOT TFB_SANITIZERS)
    target_link_options(${name} PRIVATE -static)
  endif()
endfunction()

# Builds every .cpp file of the current directory as the GoogleTest program <name>_test.
# Other arguments are its libraries, and THREADED if the code under test uses threads, and
# SHARD_COUNT to divide its tests among processes that run in parallel.
function(tfb_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test THREADED SHARD_COUNT "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE
    ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin UNITY_BUILD ${TFB_UNITY_TESTS})
  add_test(NAME ${name} COMMAND ${name}_test)
  if(test_SHARD_COUNT)
    math(EXPR last_index "${test_SHARD_COUNT} - 1")
    set(environment GTEST_TOTAL_SHARDS=${test_SHARD_COUNT} GTEST_SHARD_INDEX=)
    set_tests_properties(${name} PROPERTIES ENVIRONMENT "${environment}0")
    foreach(index RANGE 1 ${last_index})
      add_test(NAME ${name}_shard_${index} COMMAND ${name}_test)
      set_tests_properties(${name}_shard_${index} PROPERTIES ENVIRONMENT "${environment}${index}")
      list(APPEND shard_names ${name}_shard_${index})
    endforeach()
  endif()
  if(test_THREADED)
    set_tests_properties(${name} ${shard_names} PROPERTIES LABELS threaded)
    add_dependencies(threaded_tests ${name}_test)
  endif()
endfunction()
