bulkhead_add_component(http DEPENDS bulkhead_io Boost::headers)
