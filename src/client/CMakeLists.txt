bulkhead_add_component(client DEPENDS bulkhead_protocol absl::inlined_vector)
