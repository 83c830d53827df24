add_component(storage LIBRARIES pagestore_protocol pagestore_object_store
              TEST_LIBRARIES pagestore_simulation pagestore_hooks)
