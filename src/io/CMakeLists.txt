bulkhead_add_component(io DEPENDS
  Boost::headers bulkhead_common bulkhead_security PkgConfig::uring protobuf::libprotobuf Threads::Threads)
