find_package(CLI11 REQUIRED GLOBAL)
add_component(detection LIBRARIES pagestore_router pagestore_storage
              TEST_LIBRARIES pagestore_generator)
target_link_libraries(measure_detection PRIVATE pagestore_generator pagestore_wal_source
                      CLI11::CLI11 nlohmann_json::nlohmann_json)
