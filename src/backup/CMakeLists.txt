bulkhead_add_component(backup TEST_SHARD_COUNT 2 DEPENDS
  bulkhead_api_client bulkhead_client PkgConfig::curl PkgConfig::expat PkgConfig::zstd)

if(BUILD_TESTING)
  add_executable(back_up_snapshot ${PROJECT_SOURCE_DIR}/examples/back_up_snapshot.cc)
  target_link_libraries(back_up_snapshot PRIVATE bulkhead_backup bulkhead_bugs_disabled)
endif()
