add_component(metadata
  LIBRARIES pagestore_protocol pagestore_object_store absl::strings nlohmann_json::nlohmann_json
  TEST_LIBRARIES pagestore_simulation)
