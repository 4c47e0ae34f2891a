tfb_add_library(base pthread)
file(STRINGS ${fmt_INCLUDE_DIRECTORY}/fmt/core.h is_fmt_9_1 REGEX "^#define FMT_VERSION 90100$")
if(NOT is_fmt_9_1)
  target_compile_definitions(tfb_base PUBLIC FMT_HEADER_ONLY)  # See fmt_library.cpp.
endif()
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(checksum_kernel_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  # g++ 12 warns falsely inside its own AVX-512 header.
  set_source_files_properties(checksum_kernel_avx512.cpp PROPERTIES
    COMPILE_OPTIONS "-mavx512f;-Wno-uninitialized;$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>")
endif()
