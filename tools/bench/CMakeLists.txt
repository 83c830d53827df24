find_package(CLI11 REQUIRED GLOBAL)
add_component(bench
  LIBRARIES pagestore_client pagestore_config pagestore_generator pagestore_node
            pagestore_s3_model nlohmann_json::nlohmann_json)
target_link_libraries(measure_floor PRIVATE CLI11::CLI11)
target_compile_definitions(bench_test PRIVATE
  WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
