# Install rules, the CMake and pkg-config files, and the Debian package. See docs/installation.md.
include(CMakePackageConfigHelpers)

set(package_directory ${PROJECT_BINARY_DIR}/package)
set(python_directory lib/python3/dist-packages)

install(TARGETS tfb tfb-readout-emulator tfb-reconstruction-emulator tfb-path-emulator)
install(DIRECTORY include/tfb TYPE INCLUDE)
install(DIRECTORY python/tfb python/tfb_cluster DESTINATION ${python_directory}
  PATTERN __pycache__ EXCLUDE)
install(DIRECTORY examples monitoring scenarios DESTINATION share/tfb)

# The manual's links expect the layout of the source tree.
install(FILES README.md CHANGELOG.md DESTINATION share/doc/tfb)
install(DIRECTORY docs journal spec DESTINATION share/doc/tfb)
file(MAKE_DIRECTORY ${package_directory}/links/include)
foreach(name examples monitoring scenarios)
  file(CREATE_LINK ../../tfb/${name} ${package_directory}/links/${name} SYMBOLIC)
endforeach()
file(CREATE_LINK ../../../../include/tfb ${package_directory}/links/include/tfb SYMBOLIC)
install(DIRECTORY ${package_directory}/links/ DESTINATION share/doc/tfb)

set(package_parent_directory ../${python_directory})
configure_file(harness/launcher/tfb-cluster.in ${package_directory}/tfb-cluster @ONLY)
install(PROGRAMS ${package_directory}/tfb-cluster TYPE BIN)

add_dependencies(programs tfb_shared)
set_target_properties(tfb_shared PROPERTIES EXPORT_NAME client)
install(TARGETS tfb_shared EXPORT tfb LIBRARY DESTINATION lib)
install(EXPORT tfb FILE tfbConfig.cmake NAMESPACE tfb:: DESTINATION lib/cmake/tfb)
write_basic_package_version_file(${package_directory}/tfbConfigVersion.cmake
  COMPATIBILITY SameMajorVersion)
install(FILES ${package_directory}/tfbConfigVersion.cmake DESTINATION lib/cmake/tfb)
configure_file(packaging/tfb.pc.in ${package_directory}/tfb.pc @ONLY)
install(FILES ${package_directory}/tfb.pc DESTINATION lib/pkgconfig)

foreach(role scheduler sender receiver)
  configure_file(packaging/systemd/tfb-node@.service.in
    ${package_directory}/tfb-${role}@.service @ONLY)
  install(FILES ${package_directory}/tfb-${role}@.service DESTINATION lib/systemd/system)
endforeach()
install(FILES packaging/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME tfb.conf)
install(FILES packaging/systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME tfb.conf)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-tfb.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${package_directory})
set(CPACK_PACKAGE_CONTACT "The tfb maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Fault-tolerant time-frame builder")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "Nodes, operator commands, client libraries for C, C++ and Python, and test tools.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
  "libc6 (>= 2.36), libstdc++6 (>= 12), python3 (>= 3.11), systemd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "python3-numpy, iproute2, nftables")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)
include(CPack)
