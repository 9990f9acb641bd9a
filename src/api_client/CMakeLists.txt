bulkhead_add_component(api_client DEPENDS bulkhead_http bulkhead_protocol nlohmann_json::nlohmann_json)

if(BUILD_TESTING)
  foreach(example attach_volume clone_volume)
    add_executable(${example} ${PROJECT_SOURCE_DIR}/examples/${example}.cc)
    target_link_libraries(${example} PRIVATE bulkhead_api_client bulkhead_bugs_disabled)
  endforeach()
  add_executable(write_encrypted_volume ${PROJECT_SOURCE_DIR}/examples/write_encrypted_volume.cc)
  target_link_libraries(write_encrypted_volume PRIVATE bulkhead_api_client bulkhead_client
                        bulkhead_bugs_disabled)
endif()
