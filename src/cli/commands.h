#pragma once

#include <filesystem>

#include "cli/command.h"

namespace bulkhead {

// A group comes before its commands.
CommandList list_volume_commands();
CommandList list_activity_commands();
CommandList list_snapshot_commands();
CommandList list_snapshot_group_commands();
CommandList list_schedule_commands();
CommandList list_backup_commands();
CommandList list_backup_job_commands();
CommandList list_lifecycle_commands();
CommandList list_kept_copy_commands();
CommandList list_recovery_commands();
CommandList list_status_commands();
CommandList list_server_commands();
CommandList list_maintenance_commands();
CommandList list_layout_commands();
CommandList list_encryption_commands();
CommandList list_etcd_commands();
CommandList list_rebuild_commands();
CommandList list_token_commands();
CommandList list_region_commands();
CommandList list_disk_commands();
CommandList list_dev_commands();
CommandList list_daemon_commands();
CommandList list_completion_commands();

CommandList list_all_commands();

// `bulkhead ROLE --config FILE`.
Command make_daemon_command(const std::string& role, const std::string& summary,
                            Status (*run_daemon)(const std::filesystem::path&));

}  // namespace bulkhead
