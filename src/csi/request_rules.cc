#include "csi/request_rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/names.h"
#include "common/units.h"
#include "csi/identifiers.h"

namespace bulkhead::csi {
namespace {

using AccessMode = spec::VolumeCapability::AccessMode;

Status apply_parameter(const std::string& key, const std::string& value, VolumeParameters& result) {
  nlohmann::json& fields = result.create_fields;
  if (key == "zone") {
    result.zone = value;
    return check_name("zone", value);
  }
  if (key == "iops") {
    std::uint64_t iops = 0;
    if (!absl::SimpleAtoi(value, &iops)) return absl::InvalidArgumentError("expected an integer");
    fields["limits"]["iops"] = iops;
  } else if (key == "bandwidth") {
    BULKHEAD_ASSIGN_OR_RETURN(rate, parse_rate(value));
    fields["limits"]["bytes_per_second"] = rate;
  } else if (key == "standby") {
    fields["standby"] = absl::AsciiStrToLower(value);
  } else if (key == "encrypt") {
    bool is_encrypted = false;
    if (!absl::SimpleAtob(value, &is_encrypted))
      return absl::InvalidArgumentError("expected true or false");
    if (is_encrypted) fields["encrypt"] = true;
  } else if (key == "spread_group") {
    fields["spread_group"] = value;
  } else if (key == "segment_size") {
    BULKHEAD_ASSIGN_OR_RETURN(size, parse_size(value));
    fields["segment_size_bytes"] = size;
  } else {
    return absl::InvalidArgumentError(
        "the known keys are bandwidth, encrypt, iops, segment_size, spread_group, standby and "
        "zone");
  }
  return {};
}

}  // namespace

Status require_field(std::string_view name, bool is_present) {
  return is_present ? Status() : make_error(StatusCode::kInvalidArgument, "{} is required", name);
}

Status check_capability(const spec::VolumeCapability& capability) {
  BULKHEAD_RETURN_IF_ERROR(require_field("a volume capability with `block` or `mount`",
                                         capability.has_block() || capability.has_mount()));
  if (capability.access_mode().mode() != AccessMode::SINGLE_NODE_WRITER &&
      !is_read_only(capability)) {
    return absl::InvalidArgumentError(
        "a volume is attached to one node at a time: use ReadWriteOnce, ReadWriteOncePod, "
        "single-node-writer or single-node-reader-only");
  }
  return capability.has_mount() ? find_file_system(capability.mount().fs_type()).status()
                                : Status();
}

Status check_capabilities(const CapabilityList& capabilities) {
  Status status;
  for (const spec::VolumeCapability& capability : capabilities)
    status.Update(check_capability(capability));
  return status;
}

bool is_read_only(const spec::VolumeCapability& capability) {
  return capability.access_mode().mode() == AccessMode::SINGLE_NODE_READER_ONLY;
}

std::uint64_t get_minimum_size(const CapabilityList& capabilities) {
  std::uint64_t size = kBlockSize;
  for (const spec::VolumeCapability& capability : capabilities) {
    const auto file_system = find_file_system(capability.mount().fs_type());
    if (capability.has_mount() && file_system.ok())
      size = std::max(size, (*file_system)->minimum_size);
  }
  return size;
}

bool is_orchestrator_parameter(std::string_view key) {
  return key.starts_with("csi.storage.k8s.io/");
}

Result<VolumeParameters> parse_volume_parameters(const StringMap& parameters) {
  VolumeParameters result;
  for (const auto& [key, value] : parameters) {
    if (is_orchestrator_parameter(key)) continue;
    const Status status =
        apply_parameter(key, std::string(absl::StripAsciiWhitespace(value)), result);
    if (status.ok()) continue;
    return make_error(StatusCode::kInvalidArgument, "parameter {:?} = {:?}: {}", key, value,
                      get_message(status));
  }
  return result;
}

Result<std::uint64_t> choose_size(const spec::CapacityRange& range, std::uint64_t minimum_size,
                                  std::uint64_t default_size) {
  if (range.required_bytes() < 0 || range.limit_bytes() < 0)
    return absl::InvalidArgumentError("capacity_range is negative");
  const std::uint64_t required_size = range.required_bytes();
  std::uint64_t limit = kMaxVolumeSize;
  if (range.limit_bytes() != 0)
    limit = std::min<std::uint64_t>(limit, range.limit_bytes() / kBlockSize * kBlockSize);
  const std::uint64_t size =
      std::max(minimum_size, required_size == 0
                                 ? std::min(default_size, limit)
                                 : (required_size + kBlockSize - 1) / kBlockSize * kBlockSize);
  if (size <= limit) return size;
  return make_error(StatusCode::kOutOfRange,
                    "required_bytes {} and limit_bytes {} permit no multiple of {} from {} to {}",
                    range.required_bytes(), range.limit_bytes(), format_size(kBlockSize),
                    format_size(minimum_size), format_size(kMaxVolumeSize));
}

bool is_in_range(const spec::CapacityRange& range, std::uint64_t size) {
  return std::cmp_greater_equal(size, range.required_bytes()) &&
         (range.limit_bytes() == 0 || std::cmp_less_equal(size, range.limit_bytes()));
}

Result<std::vector<std::string>> list_permitted_zones(
    const spec::TopologyRequirement& requirement) {
  std::vector<std::string> zones;
  for (const auto* topologies : {&requirement.preferred(), &requirement.requisite()}) {
    for (const spec::Topology& topology : *topologies) {
      const auto zone = topology.segments().find(kZoneTopologyKey);
      BULKHEAD_RETURN_IF_ERROR(require_field(fmt::format("the topology key {}", kZoneTopologyKey),
                                             zone != topology.segments().end()));
      BULKHEAD_RETURN_IF_ERROR(check_name("zone", zone->second));
      if (std::ranges::find(zones, zone->second) == zones.end()) zones.push_back(zone->second);
    }
  }
  return zones;
}

}  // namespace bulkhead::csi
