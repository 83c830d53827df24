add_component(node
  LIBRARIES pagestore_admin pagestore_controller pagestore_router pagestore_shard)
if(NOT PAGESTORE_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(node_test PRIVATE PkgConfig::jemalloc)
endif()
