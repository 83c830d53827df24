pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.12)
add_component(fuse LIBRARIES pagestore_net PkgConfig::fuse3)
