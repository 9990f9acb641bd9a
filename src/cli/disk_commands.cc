#include "cli/commands.h"
#include "cli/output.h"
#include "common/units.h"
#include "common/volume_id.h"
#include "replication/replica_record.h"
#include "server/server_config.h"
#include "storage/device/disk_erasure.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

json describe_label(const std::filesystem::path& path, const DiskLabel& label) {
  const bool has_ids = label.state == DiskLabel::State::kInitialized;
  return {{"path", path},
          {"is_formatted", !label.node_ids.empty()},
          {"disk_id", has_ids ? json(fmt::format("{:016x}", label.disk_id)) : json()},
          {"zone", has_ids ? json(label.zone_name) : json()},
          {"zone_identity", has_ids ? json(format_zone_identity(label.zone)) : json()},
          {"shard_count", label.node_ids.size()}};
}

// The disk that --disk names, or else all of the server's.
Result<std::vector<DiskSpec>> select_disks(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(specs, load_disk_specs(arguments.get_text("--config")));
  if (!arguments.has("--disk")) return specs;
  const auto normalize = [](const std::filesystem::path& path) {
    std::error_code ignored;
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored), ignored);
  };
  const std::filesystem::path path = normalize(arguments.get_text("--disk"));
  for (const DiskSpec& spec : specs) {
    if (!path.empty() && normalize(spec.path) == path) return std::vector{spec};
  }
  return make_error(StatusCode::kNotFound,
                    "--disk: {} is not in the data_path of {}\nAdd it there.",
                    arguments.get_text("--disk"), arguments.get_text("--config"));
}

// The result has the fields of the first disk, and lists all of them.
Status print_labels(const Arguments& arguments, const json& disks,
                    const std::vector<std::string>& lines) {
  json result = disks.front();
  result["disks"] = disks;
  return print_result(arguments, result, fmt::format("{}", fmt::join(lines, "\n")));
}

Status run_disk_format(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(specs, select_disks(arguments));
  // On a server that has run, a disk that looks blank may only be unmounted.
  for (const DiskSpec& spec : specs) {
    const Status status = specs.size() > 1 ? check_disk_is_blank(spec) : Status();
    if (status.ok()) continue;
    return make_error(status.code(),
                      "nothing was formatted: {}\nName a new or replaced disk with --disk.",
                      get_message(status));
  }
  json disks;
  std::vector<std::string> lines;
  for (const DiskSpec& spec : specs) {
    BULKHEAD_ASSIGN_OR_RETURN(label, format_disk(spec));
    disks.push_back(describe_label(spec.path, label));
    lines.push_back(fmt::format("Formatted {} for zone {}: {} with {}.", spec.path.string(),
                                spec.zone_name, format_count(spec.shard_count, "shard"),
                                format_size(spec.shard_count * spec.shard_capacity)));
  }
  return print_labels(arguments, disks, lines);
}

Status run_disk_relabel(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(specs, select_disks(arguments));
  json disks;
  std::vector<std::string> lines;
  for (const DiskSpec& spec : specs) {
    BULKHEAD_ASSIGN_OR_RETURN(label, relabel_disk(spec, arguments.has("--force")));
    disks.push_back(describe_label(spec.path, label));
    lines.push_back(fmt::format("Labeled {} for zone {}.", spec.path.string(), spec.zone_name));
  }
  return print_labels(arguments, disks, lines);
}

std::string format_disk_content(const json& disk) {
  std::vector<Row> rows{{"Path", format_field(disk, "path")},
                        {"Formatted", disk.at("is_formatted") ? "yes" : "no"},
                        {"Disk id", format_field(disk, "disk_id")},
                        {"Zone", format_field(disk, "zone")},
                        {"Zone identity", format_field(disk, "zone_identity")},
                        {"Shards", format_field(disk, "shard_count")},
                        {"Error", format_field(disk, "error")}};
  for (const json& id : disk.at("replicas")) rows.push_back({"Replica of", id});
  return format_table(rows);
}

Status run_disk_show(const Arguments& arguments) {
  const std::string path = arguments.get_text("PATH");
  BULKHEAD_ASSIGN_OR_RETURN(content, inspect_disk(path));
  if (!content.label.zone_name.empty()) set_logged_zone(content.label.zone_name);
  json disk = describe_label(path, content.label);
  disk["error"] = content.first_error.ok() ? json() : json(get_message(content.first_error));
  disk["replicas"] = json::array();
  for (const auto& [store_id, metadata] : content.replicas) {
    if (const std::optional<PairId> id = find_stored_pair_id(store_id, metadata))
      disk["replicas"].push_back(format_volume_id(get_volume_id(*id)));
  }
  return print_result(arguments, disk, format_disk_content);
}

Status run_disk_erase(const Arguments& arguments) {
  const std::string path = arguments.get_text("PATH");
  BULKHEAD_RETURN_IF_ERROR(erase_disk(path, arguments.has("--force"), is_disposable_replica));
  return print_result(arguments, {{"path", path}}, fmt::format("Erased {}.", path));
}

}  // namespace

CommandList list_disk_commands() {
  const Parameter config{"--config", kRequired, "FILE", "The server's configuration"};
  const Parameter disk{"--disk", kOptional, "PATH", "One entry of data_path (default: all)"};
  const Parameter path{"PATH", kRequired, "", "The file or device"};
  return {
      {"disk", "Format, inspect and erase disks that no server is using",
       "disk show /dev/bulkhead"},
      {"disk format",
       "Prepare the blank disks, or create the files, at a server's data_path",
       "disk format --config /etc/bulkhead/server/config.toml",
       {config, disk},
       run_disk_format},
      {"disk show",
       "Show a disk's label and replicas",
       "disk show /dev/bulkhead",
       {path},
       run_disk_show},
      {"disk relabel",
       "Restore a lost label, and keep the disk's data",
       "disk relabel --config /etc/bulkhead/server/config.toml",
       {config, disk, {"--force", kFlag, "", "Although the disk names another zone, or none"}},
       run_disk_relabel},
      {"disk erase",
       "Destroy all data on a disk that holds no replica",
       "disk erase /dev/bulkhead",
       {path, {"--force", kFlag, "", "Although it may hold a last copy, or foreign data"}},
       run_disk_erase},
  };
}

}  // namespace bulkhead
