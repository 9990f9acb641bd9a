# Adds the program fuzz_NAME from NAME.cc, which defines LLVMFuzzerTestOneInput, and short runs of
# it as tests: one of RUN_COUNT inputs for each of SEED_COUNT seeds. The remaining arguments are libraries.
#
# With clang and -fsanitize=fuzzer-no-link in CMAKE_CXX_FLAGS, the program is a coverage-guided
# libFuzzer binary. Otherwise it links a driver that feeds it seeded random inputs.
function(bulkhead_add_fuzzer name seed_count run_count)
  add_executable(fuzz_${name} ${name}.cc)
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN} bulkhead_bugs_enabled)
  if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(fuzz_${name} PRIVATE random_driver.cc)
  endif()
  foreach(seed RANGE 1 ${seed_count})
    add_test(NAME fuzz_${name}_${seed} COMMAND fuzz_${name} -runs=${run_count} -seed=${seed})
  endforeach()
endfunction()

bulkhead_add_fuzzer(disk_records 1 20000 bulkhead_storage)
bulkhead_add_fuzzer(nbd_connection 1 20000 bulkhead_nbd bulkhead_sim)
bulkhead_add_fuzzer(vhost_user_connection 1 3000 bulkhead_vhost_user)
bulkhead_add_fuzzer(frames 1 20000 bulkhead_io)
bulkhead_add_fuzzer(node_messages 8 625 bulkhead_server bulkhead_client bulkhead_sim)
target_sources(fuzz_node_messages PRIVATE ../unit/server/scripted_zone.cc)
