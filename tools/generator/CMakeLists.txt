add_component(generator
  LIBRARIES pagestore_postgres pagestore_sharding
  TEST_LIBRARIES pagestore_reference)
