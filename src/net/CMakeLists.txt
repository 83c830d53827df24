pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
add_component(net LIBRARIES pagestore_runtime PkgConfig::uring)
