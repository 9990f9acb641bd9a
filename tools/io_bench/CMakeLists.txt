add_executable(io_bench main.cc)
target_link_libraries(io_bench PRIVATE bulkhead_io bulkhead_bugs_disabled)
