find_package(CURL 7.87 REQUIRED GLOBAL)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
add_component(net LIBRARIES pagestore_runtime PkgConfig::uring CURL::libcurl
              TEST_LIBRARIES pagestore_simulation)
