bulkhead_add_component(region TEST_SHARD_COUNT 6
                       DEPENDS bulkhead_api bulkhead_placement bulkhead_sim)
target_include_directories(bulkhead_region PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(bulkhead-region main.cc)
target_link_libraries(bulkhead-region PRIVATE bulkhead_region bulkhead_bugs_enabled CLI11::CLI11
                      nlohmann_json::nlohmann_json)
