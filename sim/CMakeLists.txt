bulkhead_add_component(sim DEPENDS bulkhead_protocol)
target_include_directories(bulkhead_sim PUBLIC ${PROJECT_SOURCE_DIR})
add_subdirectory(system)
add_subdirectory(region)
