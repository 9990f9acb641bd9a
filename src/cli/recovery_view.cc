#include "cli/recovery_view.h"

#include "cli/output.h"

namespace bulkhead {

using nlohmann::json;

bool has_copy_limit(const json& status) {
  return !status.value("copy_limit_bytes_per_second", json()).is_null();
}

bool is_budget_at_minimum(const json& status) {
  return status.at("budget_bytes_per_second") == 0 ||
         status.value("copy_limit_bytes_per_second", json()) == 0;
}

std::string format_rejoin_limit(const json& status) {
  return format_rate_field(status, status.at("budget_bytes_per_second") == 0
                                       ? "rejoin_bytes_per_second"
                                       : "budget_bytes_per_second");
}

std::string format_recovery_entries(const json& entries) {
  std::vector<Row> rows{
      {"VOLUME", "STATE", "WRITER WAITS", "DEGRADED", "REMAINING", "RATE", "SOURCE", "TARGET"}};
  for (const json& entry : entries) {
    rows.push_back(
        {format_field(entry, "volume_id"),
         entry.at("is_active") ? "copying" : format_field(entry, "reason"),
         format_field(entry, "has_waiting_writer"), format_seconds_field(entry, "degraded_seconds"),
         format_size_field(entry, "remaining_bytes"), format_rate_field(entry, "bytes_per_second"),
         format_field(entry, "source_server"), format_field(entry, "target_server")});
  }
  return format_table(rows);
}

std::string format_recovery_status(const json& status) {
  const bool is_paused = status.at("settings").value("is_paused", false);
  std::vector<Row> rows{
      {"Zone", format_field(status, "zone")},
      {"Budget", format_field(status, "budget") + (is_paused ? " (recovery is paused)" : "")},
      {"  as a rate", format_rate_field(status, "budget_bytes_per_second")},
      {"  copy limit",
       has_copy_limit(status) ? format_rate_field(status, "copy_limit_bytes_per_second") : "none"},
      {"  kept for rejoin", format_rate_field(status, "rejoin_bytes_per_second")},
      {"  granted", format_rate_field(status, "granted_bytes_per_second")},
      {"Copying", format_field(status, "active_count")},
      {"Queued", format_field(status, "queued_count")}};
  for (const auto& [reason, count] : status.at("queued_count_by_reason").items()) {
    if (count != 0) rows.push_back({"  " + reason, count.dump()});
  }
  rows.push_back({"Lacking a replica", format_field(status, "degraded_count")});
  rows.push_back({"Writers waiting for a copy", format_field(status, "waiting_writer_count")});
  if (status.value("shared_rack_count", 0) != 0) {
    rows.push_back({"Both replicas in one rack", format_field(status, "shared_rack_count")});
  }
  for (const auto& [label, field] :
       {std::pair("Both replicas in one domain", "shared_domain_count"),
        std::pair("Standby in a replica's domain", "shared_domain_standby_count"),
        std::pair("Servers without a domain", "unlabeled_server_count"),
        std::pair("Would fit on no other server", "no_target_count"),
        std::pair("Would stall over 30 s", "long_stall_count"),
        std::pair("Lack their reserved standby", "missing_standby_count"),
        std::pair("Share a server within a spread group", "spread_violation_count")}) {
    if (status.value(field, 0) != 0) rows.push_back({label, format_field(status, field)});
  }
  if (status.value("overcommitted_disk_count", 0) != 0) {
    rows.push_back({"Provisioned", format_size_field(status, "provisioned_bytes")});
    rows.push_back({"Stored", format_size_field(status, "stored_bytes") + " of " +
                                  format_size_field(status, "capacity_bytes")});
    rows.push_back({"Overcommitted disks", format_field(status, "overcommitted_disk_count")});
  }
  if (status.value("seconds_until_full", json()).is_number()) {
    rows.push_back({"  the first is full in", format_seconds_field(status, "seconds_until_full") +
                                                  ", on " +
                                                  format_field(status, "first_full_server")});
  }
  if (status.value("standby_count", 0) != 0) {
    rows.push_back({"Standbys", fmt::format("{}, of which {} are current",
                                            format_field(status, "standby_count"),
                                            format_field(status, "current_standby_count"))});
  }
  if (status.value("are_standbys_held_down", false)) {
    rows.push_back({"New standbys", "wait for the failed servers to return"});
  }
  rows.push_back({"Time left", format_seconds_field(status, "estimated_seconds")});
  rows.push_back({"Copied so far", format_size_field(status, "copied_bytes_total")});
  const json& entries = status.at("entries");
  return format_table(rows) + (entries.empty() ? "" : "\n" + format_recovery_entries(entries));
}

}  // namespace bulkhead
