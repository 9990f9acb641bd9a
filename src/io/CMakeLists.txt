bulkhead_add_component(io DEPENDS
  Boost::headers bulkhead_common bulkhead_security PkgConfig::uring protobuf::libprotobuf Threads::Threads)
# It needs the kernel's tcp_info, whose header conflicts with the C library's.
set_source_files_properties(tcp_counters.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
