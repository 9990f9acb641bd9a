add_executable(storage-bench main.cc)
target_link_libraries(storage-bench PRIVATE bulkhead_storage bulkhead_bugs_disabled CLI11::CLI11)

add_executable(large-store-bench large_store.cc)
target_link_libraries(large-store-bench PRIVATE bulkhead_storage bulkhead_bugs_disabled CLI11::CLI11)
