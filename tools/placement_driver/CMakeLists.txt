add_executable(bulkhead-placement-driver backlog.cc main.cc race.cc)
target_include_directories(bulkhead-placement-driver PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(bulkhead-placement-driver PRIVATE bulkhead_coordination bulkhead_etcd bulkhead_protocol bulkhead_io
                      bulkhead_bugs_disabled CLI11::CLI11 nlohmann_json::nlohmann_json)
