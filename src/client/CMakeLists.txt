bulkhead_add_component(client
  DEPENDS bulkhead_encryption absl::inlined_vector
  TEST_DEPENDS bulkhead_sim)

if(BUILD_TESTING)
  add_executable(increment_counter ${PROJECT_SOURCE_DIR}/examples/increment_counter.cc)
  target_link_libraries(increment_counter PRIVATE bulkhead_client bulkhead_bugs_disabled)
  # The build fails if the library cannot be linked into a shared object.
  add_library(client_link_check SHARED ${PROJECT_SOURCE_DIR}/examples/increment_counter.cc)
  target_link_libraries(client_link_check PRIVATE bulkhead_client bulkhead_bugs_disabled)
endif()
