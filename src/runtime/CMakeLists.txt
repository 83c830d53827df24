add_component(runtime LIBRARIES pagestore_base)
