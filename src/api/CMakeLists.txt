tfb_add_library(api tfb_operator tfb_node)
set_source_files_properties(openapi.cpp PROPERTIES COMPILE_DEFINITIONS TFB_VERSION="${PROJECT_VERSION}")

# Embeds the files of assets/.
file(GLOB asset_files CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_files})
set(source "#include \"api/assets.h\"\nstd::string_view tfb::get_asset(std::string_view name) {\n")
foreach(path IN LISTS asset_files)
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  string(APPEND source "if (name == \"${name}\") return R\"asset(${content})asset\";\n")
endforeach()
set(source_file ${CMAKE_CURRENT_BINARY_DIR}/assets.cpp)
set_source_files_properties(${source_file} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)  # Not linted.
file(WRITE ${source_file}.new "${source}return {};\n}\n")
file(COPY_FILE ${source_file}.new ${source_file} ONLY_IF_DIFFERENT)
target_sources(tfb_api PRIVATE ${source_file})
