bulkhead_add_component(backup DEPENDS
  bulkhead_api_client bulkhead_client PkgConfig::curl PkgConfig::expat PkgConfig::zstd)
