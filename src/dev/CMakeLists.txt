bulkhead_add_component(dev DEPENDS absl::cleanup bulkhead_deployment)
