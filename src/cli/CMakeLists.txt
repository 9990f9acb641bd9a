bulkhead_add_component(cli DEPENDS
  bulkhead_agent bulkhead_api bulkhead_backup bulkhead_controller bulkhead_dev bulkhead_etcd_admin
  bulkhead_placement bulkhead_server CLI11::CLI11)

add_executable(bulkhead main.cc)
target_link_libraries(bulkhead PRIVATE bulkhead_cli bulkhead_bugs_disabled)

if(BUILD_TESTING)
  # The same program, except that it obeys BULKHEAD_INJECTED_BUGS.
  add_executable(bulkhead-test main.cc)
  target_link_libraries(bulkhead-test PRIVATE bulkhead_cli bulkhead_bugs_enabled)
endif()
