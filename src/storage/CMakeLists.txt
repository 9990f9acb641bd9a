bulkhead_add_component(storage TEST_SHARD_COUNT 16
  SUBDIRECTORIES device engine
  DEPENDS bulkhead_common bulkhead_io absl::btree absl::flat_hash_map absl::inlined_vector
          Boost::headers
          PkgConfig::isal
  TEST_DEPENDS bulkhead_sim)
