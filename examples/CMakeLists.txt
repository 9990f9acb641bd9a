# A project of its own, which builds against an installed libbulkhead-dev.
cmake_minimum_required(VERSION 3.25)
project(bulkhead_examples LANGUAGES CXX)

find_package(Bulkhead 0.3 REQUIRED)

add_executable(attach_volume attach_volume.cc)
target_link_libraries(attach_volume PRIVATE Bulkhead::api_client)

add_executable(clone_volume clone_volume.cc)
target_link_libraries(clone_volume PRIVATE Bulkhead::api_client)

add_executable(increment_counter increment_counter.cc)
target_link_libraries(increment_counter PRIVATE Bulkhead::client)

add_executable(write_encrypted_volume write_encrypted_volume.cc)
target_link_libraries(write_encrypted_volume PRIVATE Bulkhead::api_client Bulkhead::client)

add_executable(back_up_snapshot back_up_snapshot.cc)
target_link_libraries(back_up_snapshot PRIVATE Bulkhead::backup)
