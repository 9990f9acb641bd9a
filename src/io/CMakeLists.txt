bulkhead_add_component(io DEPENDS bulkhead_common protobuf::libprotobuf)
