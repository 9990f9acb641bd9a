bulkhead_add_component(agent DEPENDS
  bulkhead_client bulkhead_daemon bulkhead_http bulkhead_nbd bulkhead_ublk bulkhead_vhost_user
  nlohmann_json::nlohmann_json)
