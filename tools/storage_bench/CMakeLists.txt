add_executable(storage-bench main.cc)
target_link_libraries(storage-bench PRIVATE bulkhead_storage bulkhead_bugs_disabled CLI11::CLI11)
