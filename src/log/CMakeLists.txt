add_component(log LIBRARIES pagestore_metadata)
