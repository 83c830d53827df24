add_component(recovery LIBRARIES pagestore_controller pagestore_log pagestore_storage
              TEST_LIBRARIES pagestore_simulation pagestore_hooks)
