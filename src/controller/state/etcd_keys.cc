#include "controller/state/etcd_keys.h"

#include <charconv>

#include "coordination/feature_level_monitor.h"

namespace bulkhead {

std::string get_node_key(NodeId id) { return fmt::format("{}{:016x}", kNodePrefix, id); }

std::string get_volume_key(VolumeId id) { return fmt::format("{}{:016x}", kVolumePrefix, id); }

std::optional<VolumeId> parse_volume_key(std::string_view key) {
  if (!key.starts_with(kVolumePrefix)) return std::nullopt;
  key.remove_prefix(std::string_view(kVolumePrefix).size());
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(key.begin(), key.end(), id, 16);
  return end == key.end() && id != 0 ? std::optional(VolumeId(id)) : std::nullopt;
}

std::string get_changes_key(const std::string& slot_key) { return "changes/" + slot_key; }

std::vector<std::string> list_volume_partitions() {
  std::vector<std::string> prefixes;
  for (int byte = 0; byte <= 0xff; ++byte) {
    prefixes.push_back(fmt::format("{}{:02x}", kVolumePrefix, byte));
  }
  return prefixes;
}

std::vector<Etcd::Operation> list_restore_mark_operations() {
  return {{kRebuildKey, ""},
          {.key = kScheduleSaltKey, .is_delete = true},
          {.key = kWitnessTimeoutKey, .is_delete = true}};
}

Result<FeatureLevel> parse_format(const std::string& value) {
  const std::optional<FeatureLevel> level = parse_feature_level(value);
  if (level && *level <= kNewestFeatureLevel) return *level;
  if (value.starts_with(kRestoringFormat)) {
    return absl::FailedPreconditionError("'bulkhead etcd restore' has not finished");
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the zone has feature level {} and this program supports level {}: upgrade it",
                    value, to_number(kNewestFeatureLevel));
}

pb::ZoneIdentity to_wire_identity(const ZoneIdentity& identity) {
  pb::ZoneIdentity message;
  message.set_region_id(identity.region_id);
  message.set_zone_id(identity.zone_id);
  return message;
}

Status check_zone_identity(std::string_view subject, const pb::ZoneIdentity& actual,
                           const pb::ZoneIdentity& expected) {
  const ZoneIdentity actual_ids{actual.region_id(), actual.zone_id()};
  const ZoneIdentity expected_ids{expected.region_id(), expected.zone_id()};
  if (actual_ids == expected_ids) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} belongs to zone {}, and the controller's certificate to zone {}: use it "
                    "only in the region and zone that it belongs to",
                    subject, format_zone_identity(actual_ids), format_zone_identity(expected_ids));
}

Result<std::vector<pb::VolumeRecord>> parse_deferred_batch(const std::string& key,
                                                           const std::string& value) {
  pb::DeferredBatch batch;
  if (!batch.ParseFromString(value)) return make_malformed_key_error(key);
  std::vector<pb::VolumeRecord> records;
  for (const std::string& bytes : batch.records()) {
    if (!records.emplace_back().ParseFromString(bytes)) return make_malformed_key_error(key);
  }
  return records;
}

Status make_malformed_key_error(const std::string& key) {
  return make_error(StatusCode::kDataLoss, "etcd key {} is malformed: restore etcd from a backup",
                    key);
}

}  // namespace bulkhead
