bulkhead_add_component(placement TEST_SHARD_COUNT 8
  DEPENDS bulkhead_coordination bulkhead_daemon bulkhead_etcd bulkhead_protocol
          absl::function_ref absl::inlined_vector absl::node_hash_map PkgConfig::isal
  TEST_DEPENDS bulkhead_region bulkhead_sim)
