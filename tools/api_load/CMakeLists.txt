add_executable(bulkhead-api-load bulk.cc main.cc open_loop.cc retry_storm.cc support.cc)
target_link_libraries(bulkhead-api-load PRIVATE
  bulkhead_api_client bulkhead_dev bulkhead_bugs_disabled CLI11::CLI11 nlohmann_json::nlohmann_json)
