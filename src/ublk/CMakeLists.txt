bulkhead_add_component(ublk
  DEPENDS bulkhead_front_end
  TEST_DEPENDS bulkhead_sim)
