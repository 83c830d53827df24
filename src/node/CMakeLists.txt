pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
add_component(node
  LIBRARIES pagestore_controller pagestore_router pagestore_shard PkgConfig::httplib)
if(NOT PAGESTORE_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(node_test PRIVATE PkgConfig::jemalloc)
endif()
