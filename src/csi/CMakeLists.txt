pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
pkg_check_modules(nbd REQUIRED IMPORTED_TARGET libnbd)
pkg_check_modules(netlink REQUIRED IMPORTED_TARGET libnl-genl-3.0)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
foreach(stem csi registration)
  set(output ${generated_directory}/csi/${stem})
  add_custom_command(
    OUTPUT ${output}.pb.cc ${output}.pb.h ${output}.grpc.pb.cc ${output}.grpc.pb.h
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory}
            --grpc_out=${generated_directory} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN}
            ${CMAKE_CURRENT_SOURCE_DIR}/${stem}.proto
    DEPENDS ${stem}.proto)
  list(APPEND generated_sources ${output}.pb.cc ${output}.grpc.pb.cc)
endforeach()

bulkhead_add_component(csi DEPENDS bulkhead_agent bulkhead_api_client bulkhead_dev
                       PkgConfig::grpc PkgConfig::nbd PkgConfig::netlink)
target_sources(bulkhead_csi PRIVATE ${generated_sources})
set_source_files_properties(${generated_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# `bulkhead csi` executes it, so that no other daemon loads gRPC. See journal/csi-driver.md.
add_executable(bulkhead-csi main.cc)
target_link_libraries(bulkhead-csi PRIVATE bulkhead_csi bulkhead_bugs_disabled)
