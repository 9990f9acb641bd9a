bulkhead_add_component(controller TEST_SHARD_COUNT 8
  SUBDIRECTORIES nodes rebuild schedules snapshots space state status volumes
  DEPENDS bulkhead_coordination bulkhead_daemon bulkhead_etcd bulkhead_placement bulkhead_protocol
          absl::node_hash_map OpenSSL::Crypto PkgConfig::isal
  TEST_DEPENDS bulkhead_sim)
