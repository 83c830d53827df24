pkg_check_modules(libpq REQUIRED IMPORTED_TARGET GLOBAL libpq)
add_component(wal_source LIBRARIES pagestore_postgres PkgConfig::libpq)
