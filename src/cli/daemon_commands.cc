#include <filesystem>

#include "cli/commands.h"
#if __has_include("agent/daemon.h")
#include "agent/daemon.h"
#endif
#if __has_include("api/daemon.h")
#include "api/daemon.h"
#endif
#if __has_include("controller/daemon.h")
#include "controller/daemon.h"
#endif
#if __has_include("placement/daemon.h")
#include "placement/daemon.h"
#endif
#if __has_include("server/daemon.h")
#include "server/daemon.h"
#endif

namespace bulkhead {
namespace {

[[maybe_unused]] Command make_daemon_command(const std::string& role, const std::string& summary,
                                             Status (*run_daemon)(const std::filesystem::path&)) {
  return {role,
          summary,
          fmt::format("{0} --config /etc/bulkhead/{0}/config.toml", role),
          {{"--config", Parameter::Kind::kRequired, "FILE", "The daemon's configuration"}},
          [=](const Arguments& arguments) { return run_daemon(arguments.get_text("--config")); }};
}

}  // namespace

CommandList list_daemon_commands() {
  return {
#if __has_include("server/daemon.h")
    make_daemon_command("server", "Run a storage server, or manage servers", run_server),
#else
    {"server", "Manage servers", "server list --zone a"},
#endif
#if __has_include("controller/daemon.h")
        make_daemon_command("controller", "Run a zone's controller", run_controller),
#endif
#if __has_include("placement/daemon.h")
        make_daemon_command("placement", "Run a zone's placement service", run_placement),
#endif
#if __has_include("api/daemon.h")
        make_daemon_command("api", "Run the regional API", run_api),
#endif
#if __has_include("agent/daemon.h")
        make_daemon_command("agent", "Run a compute host's NBD agent", run_agent),
#endif
  };
}

}  // namespace bulkhead
