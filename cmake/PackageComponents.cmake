# CPack reads this for each generator. Its package has the common files and its own component.
set(CPACK_INSTALL_CMAKE_PROJECTS
  ${CPACK_TFB_BUILD_DIRECTORY} tfb Unspecified /
  ${CPACK_TFB_BUILD_DIRECTORY} tfb ${CPACK_GENERATOR} /)
