pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
add_component(config LIBRARIES pagestore_base PkgConfig::tomlplusplus)
