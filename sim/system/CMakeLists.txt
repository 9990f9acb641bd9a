bulkhead_add_component(simulator DEPENDS
  bulkhead_sim bulkhead_client bulkhead_controller bulkhead_placement bulkhead_server)

add_executable(bulkhead-sim main.cc)
target_link_libraries(bulkhead-sim PRIVATE bulkhead_simulator bulkhead_bugs_enabled CLI11::CLI11)
