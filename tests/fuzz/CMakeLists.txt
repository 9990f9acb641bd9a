# Adds the program fuzz_NAME from NAME.cc, which defines LLVMFuzzerTestOneInput, and a short run of
# it, of RUN_COUNT inputs, as a test. The remaining arguments are libraries.
#
# With clang and -fsanitize=fuzzer-no-link in CMAKE_CXX_FLAGS, the program is a coverage-guided
# libFuzzer binary. Otherwise it links a driver that feeds it seeded random inputs.
function(bulkhead_add_fuzzer name run_count)
  add_executable(fuzz_${name} ${name}.cc)
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN} bulkhead_bugs_enabled)
  if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(fuzz_${name} PRIVATE random_driver.cc)
  endif()
  add_test(NAME fuzz_${name} COMMAND fuzz_${name} -runs=${run_count} -seed=1)
endfunction()

bulkhead_add_fuzzer(disk_records 20000 bulkhead_storage)
bulkhead_add_fuzzer(nbd_connection 20000 bulkhead_nbd bulkhead_sim)
bulkhead_add_fuzzer(vhost_user_connection 3000 bulkhead_vhost_user)
bulkhead_add_fuzzer(frames 20000 bulkhead_io)
bulkhead_add_fuzzer(node_messages 5000 bulkhead_server bulkhead_client bulkhead_sim)
target_sources(fuzz_node_messages PRIVATE ../unit/server/scripted_zone.cc)
