bulkhead_add_component(api DEPENDS
  bulkhead_daemon bulkhead_http bulkhead_protocol bulkhead_security nlohmann_json::nlohmann_json
  TEST_DEPENDS bulkhead_sim)
bulkhead_embed_files(bulkhead_api page/index.html page/page.css page/page.js)
