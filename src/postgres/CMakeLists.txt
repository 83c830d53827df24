add_component(postgres LIBRARIES pagestore_base absl::strings absl::time)
