add_executable(io-bench main.cc)
target_link_libraries(io-bench PRIVATE bulkhead_io bulkhead_bugs_disabled)
