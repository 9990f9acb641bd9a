bulkhead_add_component(server DEPENDS bulkhead_recovery bulkhead_daemon
                       TEST_DEPENDS bulkhead_client bulkhead_sim)
