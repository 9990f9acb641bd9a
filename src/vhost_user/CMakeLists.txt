bulkhead_add_component(vhost_user
  DEPENDS bulkhead_front_end absl::inlined_vector)
