bulkhead_add_component(replication DEPENDS bulkhead_scheduling bulkhead_storage bulkhead_transport
                       TEST_DEPENDS bulkhead_sim)
