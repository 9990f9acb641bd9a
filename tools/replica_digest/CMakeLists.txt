add_executable(bulkhead-replica-digest main.cc)
target_link_libraries(bulkhead-replica-digest PRIVATE bulkhead_server bulkhead_bugs_disabled
                      nlohmann_json::nlohmann_json)
