# Two components, which `make package` turns into the Debian packages bulkhead and libbulkhead-dev.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(completion_script ${PROJECT_BINARY_DIR}/completion/bulkhead)
install(CODE "
  file(MAKE_DIRECTORY \"${PROJECT_BINARY_DIR}/completion\")
  execute_process(COMMAND \"$<TARGET_FILE:bulkhead>\" completion
                  OUTPUT_FILE \"${completion_script}\" COMMAND_ERROR_IS_FATAL ANY)"
  COMPONENT runtime)
install(FILES ${completion_script} DESTINATION share/bash-completion/completions COMPONENT runtime)
install(TARGETS bulkhead bulkhead-csi COMPONENT runtime)
install(PROGRAMS tools/demo/demo.py TYPE BIN RENAME bulkhead-demo COMPONENT runtime)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system COMPONENT runtime)
install(DIRECTORY deploy/udev/ DESTINATION lib/udev/rules.d COMPONENT runtime)
install(FILES README.md CHANGELOG.md TYPE DOC COMPONENT runtime)
install(DIRECTORY docs deploy journal TYPE DOC COMPONENT runtime
        PATTERN debian EXCLUDE PATTERN systemd EXCLUDE)

set(include_directory ${CMAKE_INSTALL_INCLUDEDIR}/bulkhead)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Bulkhead)
foreach(name backup api_client http client encryption protocol io security common bugs_disabled)
  set_target_properties(bulkhead_${name} PROPERTIES EXPORT_NAME ${name}
                        POSITION_INDEPENDENT_CODE ON)
  # Otherwise position-independent code would inline no exported function.
  target_compile_options(bulkhead_${name} PRIVATE -fno-semantic-interposition)
  install(TARGETS bulkhead_${name} EXPORT BulkheadTargets
          ARCHIVE COMPONENT development
          OBJECTS DESTINATION ${CMAKE_INSTALL_LIBDIR}/bulkhead COMPONENT development
          INCLUDES DESTINATION ${include_directory})
endforeach()
install(DIRECTORY src/backup src/api_client src/http src/client src/encryption src/protocol src/io
                  src/security src/common ${PROJECT_BINARY_DIR}/generated/protocol
        DESTINATION ${include_directory} COMPONENT development
        FILES_MATCHING PATTERN *.h PATTERN bugs EXCLUDE)
install(EXPORT BulkheadTargets NAMESPACE Bulkhead:: DESTINATION ${package_directory}
        COMPONENT development)
write_basic_package_version_file(BulkheadConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/BulkheadConfig.cmake ${PROJECT_BINARY_DIR}/BulkheadConfigVersion.cmake
        DESTINATION ${package_directory} COMPONENT development)
install(DIRECTORY examples DESTINATION share/doc/libbulkhead-dev COMPONENT development)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Bulkhead maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated block-volume store")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME bulkhead)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The daemons, the command line and the systemd units.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "adduser, etcd-server, procps, python3, python3-libnbd")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA
    ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libbulkhead-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The C++ client library and its CMake package.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS
    "libabsl-dev, libboost1.81-dev, libcurl4-openssl-dev, libexpat1-dev, libfmt-dev, \
libgcrypt20-dev, libprotobuf-dev, libsodium-dev, libspdlog-dev, libssl-dev, libtomlplusplus-dev, \
liburing-dev, libzstd-dev, nlohmann-json3-dev, pkgconf")
if(BULKHEAD_HAS_IPSEC_MB)
  string(APPEND CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS ", libipsec-mb-dev")
endif()
include(CPack)
