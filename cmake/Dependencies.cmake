# Finds each third-party library, or names the missing one. See docs/guide/installation.md.
include(CheckSourceCompiles)

# Sets <name>_INCLUDE_DIRECTORY, and adds it to the include path. `package` is Debian's.
function(tfb_require_header name header package)
  find_path(${name}_INCLUDE_DIRECTORY ${header})
  if(NOT EXISTS ${${name}_INCLUDE_DIRECTORY}/${header})
    message(FATAL_ERROR
      "${name} is missing: cannot find ${header}. Install ${package}, or extend CMAKE_PREFIX_PATH.")
  endif()
  include_directories(SYSTEM ${${name}_INCLUDE_DIRECTORY})
endfunction()

# Sets <name>_ARCHIVE.
function(tfb_require_archive name archive package)
  find_library(${name}_ARCHIVE ${archive})
  if(NOT ${name}_ARCHIVE)
    message(FATAL_ERROR
      "${name} is missing: cannot find ${archive}. Install ${package}, or extend CMAKE_PREFIX_PATH.")
  endif()
endfunction()

function(tfb_require_version name header version_macro min_version)
  set(CMAKE_REQUIRED_INCLUDES ${${name}_INCLUDE_DIRECTORY})
  set(CMAKE_TRY_COMPILE_TARGET_TYPE STATIC_LIBRARY)
  check_source_compiles(CXX
    "#include <${header}>\nstatic_assert(${version_macro} >= ${min_version});" ${name}_IS_RECENT)
  if(NOT ${name}_IS_RECENT)
    unset(${name}_IS_RECENT CACHE)
    message(FATAL_ERROR "${${name}_INCLUDE_DIRECTORY}/${header} is too old: "
      "expected ${version_macro} of at least ${min_version}.")
  endif()
endfunction()

function(tfb_find_client_dependencies)
  tfb_require_header(Boost boost/version.hpp libboost1.81-dev)
  tfb_require_version(Boost boost/version.hpp BOOST_VERSION 108100)
  tfb_require_header(fmt fmt/format.h libfmt-dev)
  tfb_require_version(fmt fmt/format.h FMT_VERSION 90100)
  tfb_require_header(xxHash xxhash.h libxxhash-dev)
endfunction()

function(tfb_find_node_dependencies)
  tfb_require_header(CLI11 CLI/CLI.hpp libcli11-dev)
  tfb_require_header(nlohmann_json nlohmann/json.hpp nlohmann-json3-dev)
  tfb_require_header(tomlplusplus toml++/toml.h libtomlplusplus-dev)
  tfb_require_header(sodium sodium.h libsodium-dev)
  tfb_require_archive(sodium libsodium.a libsodium-dev)
  tfb_require_header(raft raft.h libraft-dev)
  tfb_require_archive(raft libraft.a libraft-dev)

  # The adapter uses private fields, and later upstream commits have the same version number.
  set(expected_hash 32d5863b81c05160f890e5b6e0d2c10f95de1b01de5b2f0ea9c0d61e8ea83975)
  file(SHA256 ${raft_INCLUDE_DIRECTORY}/raft.h hash)
  if(NOT hash STREQUAL expected_hash)
    message(FATAL_ERROR "${raft_INCLUDE_DIRECTORY}/raft.h has SHA256=${hash}: expected that of "
      "cowsql raft 0.22.1 (libraft-dev of bookworm-backports), the only build that tfb can use.")
  endif()
endfunction()
