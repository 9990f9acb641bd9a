bulkhead_add_component(dev DEPENDS absl::cleanup bulkhead_backup bulkhead_deployment
                       bulkhead_etcd_admin bulkhead_server)
