#include "cli/commands.h"

namespace bulkhead {

CommandList list_all_commands() {
  CommandList commands;
  for (const auto list_commands :
       {list_status_commands, list_volume_commands, list_recovery_commands, list_token_commands,
        list_region_commands, list_etcd_commands, list_dev_commands, list_daemon_commands,
        list_server_commands, list_completion_commands}) {
    for (Command& command : list_commands()) commands.push_back(std::move(command));
  }
  return commands;
}

}  // namespace bulkhead
