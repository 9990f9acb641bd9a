bulkhead_add_component(api_client DEPENDS bulkhead_http nlohmann_json::nlohmann_json)

if(BUILD_TESTING)
  add_executable(attach_volume ${PROJECT_SOURCE_DIR}/examples/attach_volume.cc)
  target_link_libraries(attach_volume PRIVATE bulkhead_api_client bulkhead_bugs_disabled)
endif()
