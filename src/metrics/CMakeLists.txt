# Debian's prometheus-cpp-dev has no CMake package or pkg-config file.
find_library(prometheus_core_library prometheus-cpp-core REQUIRED)
bulkhead_add_component(metrics DEPENDS bulkhead_http ${prometheus_core_library})
