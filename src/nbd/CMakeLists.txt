bulkhead_add_component(nbd
  DEPENDS bulkhead_client bulkhead_io Boost::headers
  TEST_DEPENDS bulkhead_sim)
