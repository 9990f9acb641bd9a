bulkhead_add_component(common DEPENDS
  absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::status
  absl::statusor absl::strings fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus)
set_source_files_properties(version.cc PROPERTIES
                            COMPILE_DEFINITIONS BULKHEAD_VERSION="${PROJECT_VERSION}")

# Every program links exactly one of these; see injected_bug.h.
foreach(variant disabled enabled)
  add_library(bulkhead_bugs_${variant} OBJECT bugs/${variant}.cc)
  target_link_libraries(bulkhead_bugs_${variant} PUBLIC bulkhead_common)
endforeach()
