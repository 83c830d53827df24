find_package(nlohmann_json REQUIRED GLOBAL)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
add_component(bench
  LIBRARIES pagestore_client pagestore_generator pagestore_node nlohmann_json::nlohmann_json
            PkgConfig::tomlplusplus)
target_compile_definitions(bench_test PRIVATE
  WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
