pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)

bulkhead_add_component(load
  DEPENDS bulkhead_vhost_user nlohmann_json::nlohmann_json PkgConfig::libnbd
  TEST_DEPENDS bulkhead_sim)
target_include_directories(bulkhead_load PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(bulkhead-load main.cc)
target_link_libraries(bulkhead-load PRIVATE bulkhead_load bulkhead_bugs_enabled CLI11::CLI11)
