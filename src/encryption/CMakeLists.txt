bulkhead_add_component(encryption DEPENDS bulkhead_protocol PkgConfig::gcrypt PkgConfig::sodium)
