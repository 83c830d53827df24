find_package(CLI11 REQUIRED GLOBAL)
add_component(checker LIBRARIES pagestore_client pagestore_generator pagestore_reference)
target_link_libraries(check_cluster PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
