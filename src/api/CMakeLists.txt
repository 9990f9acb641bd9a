bulkhead_add_component(api DEPENDS
  bulkhead_daemon bulkhead_encryption bulkhead_http bulkhead_security nlohmann_json::nlohmann_json
  absl::time
  TEST_DEPENDS bulkhead_sim)
file(GLOB page_files CONFIGURE_DEPENDS page/*)
bulkhead_embed_files(bulkhead_api ${page_files})
