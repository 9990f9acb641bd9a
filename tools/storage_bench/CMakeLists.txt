file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(storage-bench ${sources})
target_link_libraries(storage-bench PRIVATE bulkhead_storage bulkhead_bugs_disabled CLI11::CLI11)
