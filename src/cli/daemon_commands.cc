#include "agent/daemon.h"
#include "api/daemon.h"
#include "cli/commands.h"
#include "common/file_descriptor.h"
#include "controller/daemon.h"
#include "placement/daemon.h"

namespace bulkhead {
namespace {

// The plugin is a program of its own, so that no other daemon loads gRPC.
Status execute_csi_plugin(const std::filesystem::path& config_path) {
  const auto program =
      std::filesystem::canonical("/proc/self/exe").replace_filename("bulkhead-csi");
  ::execl(program.c_str(), program.c_str(), "--config", config_path.c_str(), nullptr);
  return make_system_error(errno, "cannot execute {}", program.string());
}

}  // namespace

Command make_daemon_command(const std::string& role, const std::string& summary,
                            Status (*run_daemon)(const std::filesystem::path&)) {
  return {role,
          summary,
          fmt::format("{0} --config /etc/bulkhead/{0}/config.toml", role),
          {{"--config", Parameter::Kind::kRequired, "FILE", "The daemon's configuration"}},
          [=](const Arguments& arguments) { return run_daemon(arguments.get_text("--config")); }};
}

CommandList list_daemon_commands() {
  return {
      make_daemon_command("controller", "Run a zone's controller", run_controller),
      make_daemon_command("placement", "Run a zone's placement service", run_placement),
      make_daemon_command("api", "Run the regional API", run_api),
      make_daemon_command("agent", "Run a compute host's NBD agent", run_agent),
      make_daemon_command("csi", "Run the CSI plugin for Kubernetes or Nomad", execute_csi_plugin),
  };
}

}  // namespace bulkhead
