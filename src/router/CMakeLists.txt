add_component(router
  LIBRARIES pagestore_log
  TEST_LIBRARIES pagestore_generator pagestore_simulation)
