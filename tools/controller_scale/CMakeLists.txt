add_executable(controller-scale experiment.cc fleet.cc main.cc process_meter.cc seeding.cc
               synthetic_copies.cc synthetic_reporter.cc synthetic_server.cc)
target_include_directories(controller-scale PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(controller-scale PRIVATE bulkhead_bugs_disabled bulkhead_dev
                      bulkhead_etcd_admin bulkhead_server CLI11::CLI11 nlohmann_json::nlohmann_json)
