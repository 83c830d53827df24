pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
add_component(postgres LIBRARIES pagestore_base absl::strings absl::time PkgConfig::lz4 PkgConfig::zstd)
