find_package(CLI11 REQUIRED GLOBAL)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
add_component(cli
  LIBRARIES pagestore_bench
            pagestore_client
            pagestore_compute
            pagestore_config
            pagestore_mount
            pagestore_node
            pagestore_recovery
            pagestore_reference pagestore_wal_source
            CLI11::CLI11 nlohmann_json::nlohmann_json)
set_property(SOURCE command_line.cc PROPERTY COMPILE_DEFINITIONS
             PAGESTORE_VERSION="${PROJECT_VERSION}")

target_link_libraries(pagestore PRIVATE objects_without_defects)

# The same program with the test hooks of tests/hooks.
add_executable(pagestore_testing pagestore_main.cc)
target_link_libraries(pagestore_testing PRIVATE pagestore_cli pagestore_hooks)

foreach(program pagestore pagestore_testing)
  # Commands register themselves, so no symbol refers to their object files.
  set_property(TARGET ${program} PROPERTY LINK_LIBRARY_OVERRIDE "WHOLE_ARCHIVE,pagestore_cli")
  if(NOT PAGESTORE_SANITIZERS)
    target_link_libraries(${program} PRIVATE PkgConfig::jemalloc)
  endif()
endforeach()
