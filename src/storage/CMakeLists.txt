bulkhead_add_component(storage TEST_SHARD_COUNT 16
  SUBDIRECTORIES device engine
  DEPENDS bulkhead_common bulkhead_io absl::btree absl::flat_hash_map absl::inlined_vector
          Boost::headers
          PkgConfig::isal
  TEST_DEPENDS bulkhead_sim)

if(TARGET storage_test)
  set(archive_path ${PROJECT_SOURCE_DIR}/tests/fixtures/format-2-full-store.tar.xz)
  set(fixture_directory ${CMAKE_CURRENT_BINARY_DIR}/format-2-full-store)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive_path})
  file(ARCHIVE_EXTRACT INPUT ${archive_path} DESTINATION ${fixture_directory})
  target_compile_definitions(storage_test PRIVATE
                             BULKHEAD_FULL_STORE_DIRECTORY="${fixture_directory}")
endif()
