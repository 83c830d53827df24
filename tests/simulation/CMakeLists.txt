find_package(CLI11 REQUIRED GLOBAL)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
add_component(cluster_simulation
  LIBRARIES pagestore_checker pagestore_controller pagestore_log pagestore_router pagestore_shard
            pagestore_simulation
  TEST_LIBRARIES pagestore_hooks)
target_link_libraries(simulate_cluster PRIVATE pagestore_hooks CLI11::CLI11)
if(NOT PAGESTORE_SANITIZERS)
  target_link_libraries(simulate_cluster PRIVATE PkgConfig::jemalloc)
endif()
