# The installed files, and their Debian packages: pagestore, libpagestore0 and libpagestore-dev.
include(CMakePackageConfigHelpers)

# Component `server`: the program, its units and configuration, and the manual.
install(TARGETS pagestore DESTINATION bin COMPONENT server)
foreach(role controller log-server shard-server follower)
  set(state_directories "")
  set(reload_directive "ExecReload=/bin/sh -c 'kill -HUP $$MAINPID'\n")
  if(NOT role STREQUAL follower)
    set(reload_directive "")
    set(state_directories "pagestore/${role} pagestore/objects")
  endif()
  configure_file(deploy/pagestore.service.in packaging/pagestore-${role}.service @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/packaging/pagestore-${role}.service
          DESTINATION lib/systemd/system COMPONENT server)
  install(FILES deploy/${role}.toml DESTINATION /etc/pagestore COMPONENT server)
endforeach()
install(FILES deploy/pagestore-compute@.service deploy/pagestore-compute@.socket
        DESTINATION lib/systemd/system COMPONENT server)
install(FILES deploy/alerts.yml docs/openapi.yaml DESTINATION share/pagestore COMPONENT server)
install(DIRECTORY bench/workloads DESTINATION share/pagestore COMPONENT server)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/pagestore COMPONENT server)
# The manual, and the targets of its relative links.
install(DIRECTORY docs deploy examples DESTINATION share/doc/pagestore COMPONENT server)
install(DIRECTORY bench journal spec src tests tools DESTINATION share/doc/pagestore
        COMPONENT server FILES_MATCHING REGEX "\\.(md|pml|svg)$" REGEX "/src/sdk/include/.*\\.h$"
        PATTERN __pycache__ EXCLUDE)

# Component `library`: what programs in C and Python need at run time.
install(TARGETS pagestore_shared LIBRARY DESTINATION lib COMPONENT library
        NAMELINK_COMPONENT client)

# Component `client`: the headers, and the C++ library. Each archive precedes its dependencies.
set(client_components sdk client protocol net postgres sharding runtime security base)
set(archive_directory lib/pagestore)
foreach(component IN LISTS client_components)
  get_target_property(type pagestore_${component} TYPE)
  if(type STREQUAL STATIC_LIBRARY)
    # Hidden symbols cannot be interposed, so their calls are direct and can be inlined.
    set_target_properties(pagestore_${component} PROPERTIES POSITION_INDEPENDENT_CODE ON
                          CXX_VISIBILITY_PRESET hidden)
    install(TARGETS pagestore_${component} DESTINATION ${archive_directory} COMPONENT client)
  else()
    list(REMOVE_ITEM client_components ${component})
  endif()
endforeach()
set_target_properties(pagestore_postgres_without_defects PROPERTIES POSITION_INDEPENDENT_CODE ON
                      CXX_VISIBILITY_PRESET hidden)
target_sources(pagestore_shared PRIVATE $<TARGET_OBJECTS:pagestore_postgres_without_defects>)
# CPack strips programs only.
install(CODE "
  file(GLOB archives \$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${archive_directory}/*.a)
  execute_process(COMMAND ${CMAKE_STRIP} --strip-debug \${archives} COMMAND_ERROR_IS_FATAL ANY)"
  COMPONENT client)
if(PAGESTORE_SANITIZERS)
  set(sanitizer_option -fsanitize=${PAGESTORE_SANITIZERS})
endif()
configure_package_config_file(cmake/pagestore-config.cmake.in packaging/pagestore-config.cmake
                              INSTALL_DESTINATION lib/cmake/pagestore)
write_basic_package_version_file(packaging/pagestore-config-version.cmake
                                 COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/packaging/pagestore-config.cmake
              ${PROJECT_BINARY_DIR}/packaging/pagestore-config-version.cmake
        DESTINATION lib/cmake/pagestore COMPONENT client)
install(DIRECTORY src/sdk/include/ DESTINATION include COMPONENT client)
install(DIRECTORY examples/cpp/ DESTINATION share/doc/libpagestore-dev/example COMPONENT client)
install(DIRECTORY examples/c/ DESTINATION share/doc/libpagestore-dev/c-example COMPONENT client)
configure_file(cmake/pagestore.pc.in packaging/pagestore.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/packaging/pagestore.pc DESTINATION lib/pkgconfig
        COMPONENT client)

# The Python scripts that run the program also import the client.
add_dependencies(pagestore pagestore_shared)
add_custom_target(installed_files DEPENDS pagestore pagestore_sdk pagestore_shared)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_PACKAGE_CONTACT "pagestore maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sharded page store for PostgreSQL")
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME pagestore)
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION database)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The command line, controller, log server and shard server.")
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS adduser)
# Only `cluster up` runs etcd, and its package starts a service that other machines do not need.
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS "etcd-server, fuse3")
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS postgresql-15)
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/*)

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libpagestore0)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The shared client library, for C and Python.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libpagestore-dev)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The C and C++ headers, and the static C++ client library.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS
    "libpagestore0 (= ${PROJECT_VERSION}), \
libabsl-dev, libcurl4-openssl-dev, libfmt-dev, libipsec-mb-dev, libisal-dev, liblz4-dev, \
libspdlog-dev, libssl-dev, liburing-dev, libzstd-dev, prometheus-cpp-dev")
include(CPack)
