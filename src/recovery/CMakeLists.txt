bulkhead_add_component(recovery DEPENDS bulkhead_replication bulkhead_scheduling PkgConfig::zstd
                       TEST_DEPENDS bulkhead_sim)
