bulkhead_add_component(nbd
  DEPENDS bulkhead_front_end Boost::headers
  TEST_DEPENDS bulkhead_sim)
