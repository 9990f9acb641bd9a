#include "cli/commands.h"

namespace bulkhead {

CommandList list_all_commands() {
  const std::vector<std::pair<std::string, std::vector<CommandList>>> sections{
      {"Use and operate a region",
       {list_volume_commands(), list_lifecycle_commands(), list_kept_copy_commands(),
        list_snapshot_commands(), list_snapshot_group_commands(), list_backup_commands(),
        list_backup_job_commands(), list_schedule_commands(), list_status_commands(),
        list_activity_commands(), list_recovery_commands(), list_server_commands(),
        list_maintenance_commands(), list_layout_commands(), list_encryption_commands(),
        list_rebuild_commands(), list_token_commands()}},
      {"Set up a region",
       {list_dev_commands(), list_region_commands(), list_disk_commands(), list_etcd_commands(),
        list_completion_commands()}},
      {"Run a daemon", {list_daemon_commands()}}};
  CommandList commands;
  for (const auto& [section, lists] : sections) {
    for (const CommandList& list : lists) {
      for (const Command& command : list) commands.emplace_back(command).section = section;
    }
  }
  return commands;
}

}  // namespace bulkhead
