# Install rules, the CMake and pkg-config files, and the packages. See docs/guide/installation.md.
include(CMakePackageConfigHelpers)

set(package_directory ${PROJECT_BINARY_DIR}/package)

install(TARGETS tfb tfb-readout-emulator tfb-reconstruction-emulator tfb-path-emulator)
install(DIRECTORY include/tfb TYPE INCLUDE)
install(DIRECTORY examples monitoring scenarios DESTINATION share/tfb)
add_custom_command(OUTPUT ${PROJECT_BINARY_DIR}/openapi.json
  COMMAND tfb api --openapi > ${PROJECT_BINARY_DIR}/openapi.json DEPENDS tfb)
add_custom_target(openapi ALL DEPENDS ${PROJECT_BINARY_DIR}/openapi.json)
add_dependencies(programs openapi)
install(FILES ${PROJECT_BINARY_DIR}/openapi.json DESTINATION share/tfb)

# The manual's links expect the layout of the source tree.
install(FILES README.md CHANGELOG.md DESTINATION share/doc/tfb)
install(DIRECTORY docs journal spec DESTINATION share/doc/tfb)
file(MAKE_DIRECTORY ${package_directory}/links/include)
foreach(name examples monitoring scenarios)
  file(CREATE_LINK ../../tfb/${name} ${package_directory}/links/${name} SYMBOLIC)
endforeach()
file(CREATE_LINK ../../../../include/tfb ${package_directory}/links/include/tfb SYMBOLIC)
install(DIRECTORY ${package_directory}/links/ DESTINATION share/doc/tfb)

add_dependencies(programs tfb_shared)
set_target_properties(tfb_shared PROPERTIES EXPORT_NAME client)
write_basic_package_version_file(${package_directory}/tfbConfigVersion.cmake
  COMPATIBILITY SameMajorVersion)

# Installs the files whose directories depend on the distribution. Other arguments go to install().
function(tfb_install_libraries component library_directory client_directory
         launcher_directory interpreter)
  set(options COMPONENT ${component} ${ARGN})
  set(generated_directory ${package_directory}/${component})
  set(cmake_directory ${library_directory}/cmake/tfb)
  install(TARGETS tfb_shared EXPORT ${component} LIBRARY DESTINATION ${library_directory} ${options})
  install(EXPORT ${component} FILE tfbConfig.cmake NAMESPACE tfb:: DESTINATION ${cmake_directory}
    ${options})
  install(FILES ${package_directory}/tfbConfigVersion.cmake DESTINATION ${cmake_directory} ${options})
  configure_file(packaging/tfb.pc.in ${generated_directory}/tfb.pc @ONLY)
  install(FILES ${generated_directory}/tfb.pc DESTINATION ${library_directory}/pkgconfig ${options})

  install(DIRECTORY python/tfb DESTINATION ${client_directory} ${options} PATTERN __pycache__ EXCLUDE)
  install(DIRECTORY python/tfb_cluster DESTINATION ${launcher_directory} ${options}
    PATTERN __pycache__ EXCLUDE)
  set(package_parent_directory ../${launcher_directory})
  configure_file(harness/launcher/tfb-cluster.in ${generated_directory}/tfb-cluster @ONLY)
  install(PROGRAMS ${generated_directory}/tfb-cluster TYPE BIN ${options})
endfunction()

tfb_install_libraries(DEB lib lib/python3/dist-packages lib/python3/dist-packages python3)
tfb_install_libraries(RPM lib64 lib64/python3.9/site-packages lib64/python3.11/site-packages
  python3.11 EXCLUDE_FROM_ALL)

foreach(role scheduler sender receiver)
  configure_file(packaging/systemd/tfb-node@.service.in
    ${package_directory}/tfb-${role}@.service @ONLY)
  install(FILES ${package_directory}/tfb-${role}@.service DESTINATION lib/systemd/system)
endforeach()
install(FILES packaging/systemd/tfb-api.service DESTINATION lib/systemd/system)
install(FILES packaging/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME tfb.conf)
install(FILES packaging/systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME tfb.conf)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-tfb.conf)
install(FILES packaging/udev.rules DESTINATION lib/udev/rules.d RENAME 60-tfb.rules)

set(CPACK_GENERATOR DEB RPM)
set(CPACK_TFB_BUILD_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PROJECT_CONFIG_FILE ${PROJECT_SOURCE_DIR}/cmake/PackageComponents.cmake)
set(CPACK_PACKAGE_DIRECTORY ${package_directory})
set(CPACK_PACKAGE_CONTACT "The tfb maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Fault-tolerant time-frame builder")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "Nodes, operator commands, client libraries for C, C++ and Python, and test tools.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
  "libc6 (>= 2.36), libstdc++6 (>= 12), python3 (>= 3.11), python3-numpy, systemd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "iproute2, nftables")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_DEBIAN_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_REQUIRES "python(abi) = 3.9")
set(CPACK_RPM_PACKAGE_REQUIRES_POST systemd)
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${PROJECT_SOURCE_DIR}/packaging/rpm/post_install.sh)
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION
  /usr/lib/sysctl.d /usr/lib/systemd /usr/lib/systemd/system /usr/lib/sysusers.d /usr/lib/tmpfiles.d
  /usr/lib/udev /usr/lib/udev/rules.d
  /usr/lib64/cmake /usr/lib64/pkgconfig /usr/lib64/python3.9 /usr/lib64/python3.9/site-packages)
set(CPACK_PACKAGE_RELOCATABLE OFF)
include(CPack)
