add_component(audit LIBRARIES pagestore_client)
