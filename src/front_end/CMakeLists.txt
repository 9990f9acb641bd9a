bulkhead_add_component(front_end
  DEPENDS bulkhead_client bulkhead_io
  TEST_DEPENDS bulkhead_sim)
