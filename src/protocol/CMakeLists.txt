file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM stem)
  set(output ${generated_directory}/protocol/${stem}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory}
            --dependency_out=${output}.d ${proto_file}
    DEPENDS ${proto_file}
    DEPFILE ${output}.d)
  list(APPEND generated_sources ${output}.cc)
endforeach()

bulkhead_add_component(protocol DEPENDS bulkhead_io)
target_sources(bulkhead_protocol PRIVATE ${generated_sources})
# Each generated file defines the same file-local names.
set_source_files_properties(${generated_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(bulkhead_protocol SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
