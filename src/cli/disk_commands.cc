#include "cli/commands.h"
#include "cli/output.h"
#include "common/units.h"
#include "common/volume_id.h"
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

Status run_disk_format(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(spec, load_disk_spec(arguments.get_text("--config")));
  BULKHEAD_ASSIGN_OR_RETURN(label, format_disk(spec));
  return print_result(
      arguments, describe_label(spec.path, label),
      fmt::format("Formatted {} for zone {}: {} of {}.", spec.path.string(), spec.zone_name,
                  format_count(spec.shard_count, "shard"), format_size(spec.shard_capacity)));
}

Status run_disk_relabel(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(spec, load_disk_spec(arguments.get_text("--config")));
  BULKHEAD_ASSIGN_OR_RETURN(label, relabel_disk(spec, arguments.has("--force")));
  return print_result(arguments, describe_label(spec.path, label),
                      fmt::format("Labeled {} for zone {}.", spec.path.string(), spec.zone_name));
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
  for (const PairId id : content.pair_ids) {
    disk["replicas"].push_back(format_volume_id(get_volume_id(id)));
  }
  return print_result(arguments, disk, format_disk_content);
}

Status run_disk_erase(const Arguments& arguments) {
  const std::string path = arguments.get_text("PATH");
  BULKHEAD_RETURN_IF_ERROR(erase_disk(path, arguments.has("--force")));
  return print_result(arguments, {{"path", path}}, fmt::format("Erased {}.", path));
}

}  // namespace

CommandList list_disk_commands() {
  const Parameter config{"--config", kRequired, "FILE", "The server's configuration"};
  const Parameter path{"PATH", kRequired, "", "The file or device"};
  return {
      {"disk", "Format, inspect and erase the disk of a stopped server", "disk show /dev/bulkhead"},
      {"disk format",
       "Prepare a blank disk, or create the file, at a server's data_path",
       "disk format --config /etc/bulkhead/server/config.toml",
       {config},
       run_disk_format},
      {"disk show",
       "Show a disk's label and replicas",
       "disk show /dev/bulkhead",
       {path},
       run_disk_show},
      {"disk relabel",
       "Restore a lost label, and keep the disk's data",
       "disk relabel --config /etc/bulkhead/server/config.toml",
       {config, {"--force", kFlag, "", "Although the label names another zone or region"}},
       run_disk_relabel},
      {"disk erase",
       "Destroy all data on a disk that holds no replica",
       "disk erase /dev/bulkhead",
       {path, {"--force", kFlag, "", "Although it may hold a last copy, or foreign data"}},
       run_disk_erase},
  };
}

}  // namespace bulkhead
