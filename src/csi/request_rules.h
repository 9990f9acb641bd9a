#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "common/status.h"
#include "csi/csi.pb.h"
#include "csi/file_system.h"

// Checks and conversions of request fields. They do no I/O.
namespace bulkhead::csi {

namespace spec = ::csi::v1;
using StringMap = google::protobuf::Map<std::string, std::string>;
using CapabilityList = google::protobuf::RepeatedPtrField<spec::VolumeCapability>;

Status require_field(std::string_view name, bool is_present);

// Each fails with INVALID_ARGUMENT.
Status check_capability(const spec::VolumeCapability& capability);
Status check_capabilities(const CapabilityList& capabilities);
bool is_read_only(const spec::VolumeCapability& capability);
// The size below which a blank volume could not be formatted for one of `capabilities`.
std::uint64_t get_minimum_size(const CapabilityList& capabilities);

// Whether the orchestrator, and not the user, has added the parameter.
bool is_orchestrator_parameter(std::string_view key);

// The parameters of a storage class.
struct VolumeParameters {
  std::string zone;                                         // Empty if the topology decides.
  nlohmann::json create_fields = nlohmann::json::object();  // For the API's create call.
};
Result<VolumeParameters> parse_volume_parameters(const StringMap& parameters);

// The smallest size in `range` of at least `minimum_size`, or the one closest to `default_size` if
// `range` requires none. Fails with OUT_OF_RANGE.
Result<std::uint64_t> choose_size(const spec::CapacityRange& range, std::uint64_t minimum_size,
                                  std::uint64_t default_size);
bool is_in_range(const spec::CapacityRange& range, std::uint64_t size);

// The zones that `requirement` permits, the most preferred first. Empty if it permits any.
Result<std::vector<std::string>> list_permitted_zones(const spec::TopologyRequirement& requirement);

}  // namespace bulkhead::csi
