#include "api/snapshot_views.h"

#include "api/volume_request.h"

namespace bulkhead {
namespace {

constexpr std::string_view kGroupIdPrefix = "grp";
constexpr std::string_view kVolumeIdPrefix = "vol";

const char* get_snapshot_health(const pb::SnapshotList::Snapshot& snapshot) {
  if (snapshot.cut_id() == 0) return "pending";
  if (snapshot.copy_count() == 0) return "unavailable";
  return snapshot.copy_count() == 1 ? "degraded" : "healthy";
}

// That of its worst snapshot.
const char* get_group_health(const pb::SnapshotGroup& group) {
  if (std::cmp_less(group.members_size(), group.volume_count())) return "incomplete";
  const auto get_rank = [](const pb::SnapshotGroup::Member& member) {
    return std::pair(member.snapshot().cut_id() != 0, member.snapshot().copy_count());
  };
  return get_snapshot_health(std::ranges::min_element(group.members(), {}, get_rank)->snapshot());
}

std::string format_creation_time(const pb::SnapshotLabel& label) {
  return format_wall_time(WallTime(std::chrono::seconds(label.created_unix_seconds())));
}

}  // namespace

std::string format_group_id(std::string_view zone, std::uint64_t number) {
  return format_volume_id(zone, VolumeId(number))
      .replace(0, kVolumeIdPrefix.size(), kGroupIdPrefix);
}

Result<RegionalVolumeId> parse_group_id(std::string_view text) {
  if (text.starts_with(kGroupIdPrefix)) {
    Result<RegionalVolumeId> id =
        parse_volume_id(std::string(text).replace(0, kGroupIdPrefix.size(), kVolumeIdPrefix));
    if (id.ok()) return id;
  }
  return make_error(StatusCode::kInvalidArgument, "'{}' is not a group id such as {}", text,
                    format_group_id("a", 0x5f3a9c0e12d4b768));
}

JsonView render_snapshot(const std::string& zone, const pb::SnapshotList::Snapshot& snapshot) {
  const pb::SnapshotLabel& label = snapshot.label();
  JsonView view = render_object({{"name", label.name()},
                                 {"snapshot_id", snapshot.snapshot_id()},
                                 {"content_id", format_content_id(snapshot)},
                                 {"size_bytes", label.volume_size_bytes()},
                                 {"health", get_snapshot_health(snapshot)},
                                 {"created_at", format_creation_time(label)}});
  if (label.group_id() != 0) {
    view["group_id"] = format_group_id(zone, label.group_id());
    view["group_volume_count"] = label.group_volume_count();
  }
  return view;
}

JsonView render_snapshot_group(const std::string& zone, const pb::SnapshotGroup& group) {
  const auto render_member = [&](const pb::SnapshotGroup::Member& member) {
    return render_object({{"volume_id", format_volume_id(zone, VolumeId(member.volume_id()))},
                          {"volume_name", member.volume_name()},
                          {"snapshot", render_snapshot(zone, member.snapshot())}});
  };
  const pb::SnapshotLabel& label = group.members(0).snapshot().label();
  return render_object({{"id", format_group_id(zone, group.group_id())},
                        {"zone", zone},
                        {"tenant", group.tenant()},
                        {"name", label.name()},
                        {"health", get_group_health(group)},
                        {"created_at", format_creation_time(label)},
                        {"volume_count", group.volume_count()},
                        {"members", render_array(group.members(), render_member)}});
}

}  // namespace bulkhead
