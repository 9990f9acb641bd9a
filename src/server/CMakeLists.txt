bulkhead_add_component(server TEST_SHARD_COUNT 16
                       DEPENDS bulkhead_recovery bulkhead_daemon bulkhead_encryption
                       TEST_DEPENDS bulkhead_client bulkhead_sim)
