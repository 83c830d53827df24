add_component(compute LIBRARIES pagestore_client pagestore_fuse pagestore_http pagestore_node pagestore_router
              pagestore_wal_server pagestore_wal_source
              TEST_LIBRARIES pagestore_simulation)
