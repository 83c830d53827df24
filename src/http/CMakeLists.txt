add_component(http LIBRARIES pagestore_net pagestore_security absl::strings)
