bulkhead_add_component(replication DEPENDS bulkhead_protocol bulkhead_storage
                       TEST_DEPENDS bulkhead_sim)
