#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shell.h"
#include "common/units.h"
#include "deployment/provisioner.h"
#include "dev/cluster.h"
#include "io/config_values.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using enum Parameter::Kind;

// A volume's two replicas are on different servers.
constexpr int kMinServerCount = 2;

fs::path get_cluster_directory(const Arguments& arguments) {
  return fs::weakly_canonical(fs::absolute(arguments.get_list("--dir").back()));
}

Result<std::vector<int>> parse_server_counts(const std::string& text) {
  const IntegerParser parse = make_integer_parser(kMinServerCount, ClusterOptions::kMaxServerCount);
  std::vector<int> counts;
  for (const absl::string_view part : absl::StrSplit(text, ',')) {
    BULKHEAD_ASSIGN_OR_RETURN(count, parse(std::string(part)));
    counts.push_back(count);
  }
  return counts;
}

Status edit_server_counts(const Arguments& arguments, std::vector<int>& counts) {
  int zone_count = static_cast<int>(counts.size());
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into(
      "--zones", make_integer_parser(1, ClusterOptions::kMaxZoneCount), zone_count));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--servers-per-zone", parse_server_counts, counts));
  if (!arguments.has("--servers-per-zone") || counts.size() == 1) {
    counts.resize(zone_count, counts.front());
  }
  if (counts.size() > ClusterOptions::kMaxZoneCount ||
      (arguments.has("--zones") && std::ssize(counts) != zone_count)) {
    return make_error(StatusCode::kInvalidArgument,
                      "--servers-per-zone has {} counts for {} zones\nGive one count, or one for "
                      "each zone.",
                      counts.size(), zone_count);
  }
  return {};
}

Status edit_settings(const Arguments& arguments, std::map<std::string, std::string>& settings) {
  for (const std::string& setting : arguments.get_list("--set")) {
    const std::size_t equals = setting.find('=');
    const std::string role = setting.substr(0, setting.find('.'));
    if (equals == std::string::npos || role.size() + 1 >= equals || role == "etcd" ||
        role == "monitor" || (role != "all" && !find_role(role))) {
      return make_error(StatusCode::kInvalidArgument,
                        "--set: {:?} is not ROLE.KEY=VALUE\nROLE is server, controller, placement, "
                        "api, agent or all.",
                        setting);
    }
    settings[setting.substr(0, equals)] = setting.substr(equals + 1);
  }
  if (arguments.has("--encryption")) {
    settings["all.tls.encryption"] = arguments.get_text("--encryption");
  }
  return {};
}

Status edit_cluster_options(const Arguments& arguments, ClusterOptions& options) {
  const auto check_budget = [](const std::string& text) -> Result<std::string> {
    BULKHEAD_RETURN_IF_ERROR(parse_budget(text).status());
    return text;
  };
  const IntegerParser parse_instance_count =
      make_integer_parser(1, ClusterOptions::kMaxRegionalCount);
  options.has_namespaces |= arguments.has("--netns");
  options.has_metrics |= arguments.has("--metrics");
  for (const Status& status : {
           edit_server_counts(arguments, options.server_counts),
           edit_settings(arguments, options.settings),
           arguments.parse_into("--server-capacity", parse_size, options.server_capacity),
           arguments.parse_into("--server-bandwidth", parse_rate, options.server_bandwidth),
           arguments.parse_into("--recovery-budget", check_budget, options.recovery_budget),
           arguments.parse_into("--disks", make_integer_parser(1, kMaxShardCount),
                                options.disk_count),
           arguments.parse_into("--shards", make_integer_parser(1, kMaxShardCount),
                                options.shard_count),
           arguments.parse_into("--domains",
                                make_integer_parser(1, ClusterOptions::kMaxDomainCount),
                                options.domain_count),
           arguments.parse_into("--apis", parse_instance_count, options.api_count),
           arguments.parse_into("--agents", parse_instance_count, options.agent_count),
       }) {
    BULKHEAD_RETURN_IF_ERROR(status);
  }
  return {};
}

json get_text_or_null(const std::string& text) { return text.empty() ? json() : json(text); }

json describe_process(const Supervisor& supervisor, const ProcessSpec& process) {
  const auto pid = supervisor.find_pid(process);
  json description{
      {"name", process.name},
      {"role", get_role_name(process.role)},
      {"zone", get_text_or_null(process.zone)},
      {"domain", get_text_or_null(process.domain)},
      {"pid", pid ? json(*pid) : json()},
      {"data_directory", supervisor.get_data_directory(process)},
      {"config_path", get_config_path(supervisor.get_directory(), process)},
      {"log_path", supervisor.get_log_path(process)},
      {"host", process.host},
      {"address", process.port != 0 ? json(process.get_address()) : json()},
      {"port", process.port != 0 ? json(process.port) : json()},
      {"metrics_address", process.metrics_port != 0 ? json(process.get_metrics_address()) : json()},
      {"namespace", get_text_or_null(supervisor.get_layout().get_namespace(process))}};
  if (process.role == Role::kServer) {
    description["rack"] = process.rack;
    description["recovery_port"] = process.secondary_port;
    description["shard_count"] = supervisor.get_layout().options.get_server_shard_count();
  }
  if (process.role == Role::kEtcd) description["peer_port"] = process.secondary_port;
  if (process.role == Role::kAgent)
    description["control_socket"] = process.get_control_socket_path();
  return description;
}

json describe_cluster(const Supervisor& supervisor) {
  json processes = json::array();
  for (const ProcessSpec& process : supervisor.get_layout().region.processes) {
    processes.push_back(describe_process(supervisor, process));
  }
  return {{"directory", supervisor.get_directory()},
          {"client_config", get_client_config_path(supervisor.get_directory())},
          {"router_namespace", get_text_or_null(supervisor.get_layout().get_router_namespace())},
          {"processes", std::move(processes)}};
}

std::string format_processes(const json& cluster) {
  std::vector<Row> rows{{"NAME", "ROLE", "ZONE", "PID", "ADDRESS"}};
  for (const json& process : cluster.at("processes")) {
    rows.push_back({format_field(process, "name"), format_field(process, "role"),
                    format_field(process, "zone"),
                    process.at("pid").is_null() ? "stopped" : format_field(process, "pid"),
                    format_field(process, "address")});
  }
  return format_table(rows);
}

Status run_up(const Arguments& arguments) {
  const auto edit_options = [&](ClusterOptions& options) {
    return edit_cluster_options(arguments, options);
  };
  // Rejects malformed options before the directory is created.
  ClusterOptions scratch_options;
  BULKHEAD_RETURN_IF_ERROR(edit_options(scratch_options));
  BULKHEAD_ASSIGN_OR_RETURN(supervisor,
                            start_cluster(get_cluster_directory(arguments), edit_options));
  const RegionSpec& region = supervisor.get_layout().region;
  return print_result(
      arguments, describe_cluster(supervisor),
      fmt::format("The cluster is ready: {} in {} ({}). To use it:\n  export BULKHEAD_CONFIG={}",
                  format_count(region.list_processes(Role::kServer).size(), "server"),
                  format_count(region.list_zones().size(), "zone"),
                  fmt::join(region.list_zones(), ", "),
                  quote_for_shell(get_client_config_path(supervisor.get_directory()))));
}

Status run_status(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(supervisor, open_cluster(get_cluster_directory(arguments)));
  return print_result(arguments, describe_cluster(supervisor), format_processes);
}

template <auto change_processes>
Status run_on_processes(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(supervisor, open_cluster(get_cluster_directory(arguments)));
  const std::vector<std::string> names = arguments.get_list("PROCESS");
  BULKHEAD_RETURN_IF_ERROR(change_processes(supervisor, names));
  json processes = json::array();
  for (const std::string& name : names) {
    processes.push_back(
        describe_process(supervisor, *supervisor.get_layout().region.find_process(name)));
  }
  return print_result(arguments, {{"processes", processes}}, format_processes);
}

Status run_down(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(supervisor, open_cluster(get_cluster_directory(arguments)));
  BULKHEAD_RETURN_IF_ERROR(stop_cluster(supervisor));
  return print_result(arguments, describe_cluster(supervisor),
                      fmt::format("The cluster is stopped. Its data remains in {}.",
                                  supervisor.get_directory().string()));
}

}  // namespace

CommandList list_dev_commands() {
  const Parameter directory{"--dir", kRequired, "DIR", "The cluster's directory"};
  const Parameter processes{"PROCESS", kRepeated, "", "Names from `dev status`"};
  return {
      {"dev", "Run a whole region on this machine", "dev up --dir cluster"},
      {"dev up",
       "Create or reopen a local cluster, and wait until it is ready",
       "dev up --dir cluster --zones 3 --servers-per-zone 4",
       {directory,
        {"--zones", kOptional, "COUNT", "Zones a, b, c, ... (default: 3)"},
        {"--servers-per-zone", kOptional, "COUNT",
         "Or one for each zone, as in 1000,3,3; raise it to grow (default: 4)"},
        {"--server-capacity", kOptional, "SIZE", "Of each sparse data file (default: 16GiB)"},
        {"--server-bandwidth", kOptional, "RATE", "The basis of the budget (default: 10Gbit)"},
        {"--recovery-budget", kOptional, "BUDGET", "Until `recovery set-budget` (default: 20%)"},
        {"--domains", kOptional, "COUNT",
         "Failure domains in each zone, filled in turn (default: none)"},
        {"--netns", kFlag, "", "Give every process a network namespace; needs root"},
        {"--disks", kOptional, "COUNT", "Data files per server (default: 1)"},
        {"--shards", kOptional, "COUNT", "Threads per disk (default: 1)"},
        {"--apis", kOptional, "COUNT", "API instances (default: 1)"},
        {"--agents", kOptional, "COUNT", "Agents, each standing for a compute host (default: 1)"},
        {"--encryption", kOptional, "MODE", "always, or between-machines (the default)"},
        {"--metrics", kFlag, "", "Serve Prometheus metrics from every daemon"},
        {"--set", kRepeated, "ROLE.KEY=VALUE", "A further configuration key; ROLE may be all"}},
       run_up},
      {"dev status", "List the processes", "dev status --dir cluster", {directory}, run_status},
      {"dev stop",
       "Stop processes with SIGTERM",
       "dev stop --dir cluster a-server-1",
       {directory, processes},
       run_on_processes<stop_processes>},
      {"dev start",
       "Start processes with whatever their data directories hold",
       "dev start --dir cluster a-server-1",
       {directory, processes},
       run_on_processes<start_processes>},
      {"dev restart",
       "Restart processes with this program, as an upgrade does",
       "dev restart --dir cluster agent-1",
       {directory, processes},
       run_on_processes<restart_processes>},
      {"dev down",
       "Stop all processes and keep the data",
       "dev down --dir cluster",
       {directory},
       run_down},
  };
}

}  // namespace bulkhead
