pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
add_component(node
  LIBRARIES pagestore_controller pagestore_router pagestore_shard PkgConfig::httplib)
