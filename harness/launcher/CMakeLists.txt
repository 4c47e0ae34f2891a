# The entry script of the Python package tfb_cluster. It finds the package by a relative path.
file(RELATIVE_PATH package_parent_directory
  ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${PROJECT_SOURCE_DIR}/python)
set(interpreter python3)
configure_file(tfb-cluster.in ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tfb-cluster @ONLY)
