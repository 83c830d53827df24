pkg_check_modules(libpq REQUIRED IMPORTED_TARGET GLOBAL libpq)
pkg_check_modules(libarchive REQUIRED IMPORTED_TARGET GLOBAL libarchive)
add_component(wal_source LIBRARIES pagestore_postgres PkgConfig::libarchive PkgConfig::libpq)
