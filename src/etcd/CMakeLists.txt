bulkhead_add_component(etcd DEPENDS bulkhead_http bulkhead_metrics nlohmann_json::nlohmann_json
                       TEST_DEPENDS bulkhead_sim)
if(TARGET etcd_test)
  find_program(etcd_program etcd)
  target_compile_definitions(etcd_test PRIVATE ETCD_PROGRAM="${etcd_program}")
endif()
