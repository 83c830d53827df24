add_component(bench
  LIBRARIES pagestore_client pagestore_config pagestore_generator pagestore_node
            nlohmann_json::nlohmann_json)
target_compile_definitions(bench_test PRIVATE
  WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
