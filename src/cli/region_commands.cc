#include <set>

#include "agent/daemon.h"
#include "api/daemon.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "controller/daemon.h"
#include "daemon/daemon_config.h"
#include "deployment/config_files.h"
#include "deployment/inventory.h"
#include "deployment/provisioner.h"
#include "encryption/key_file.h"
#include "placement/daemon.h"
#include "server/server_config.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using enum Parameter::Kind;

// All processes without --host.
Result<ProcessList> select_hosts(const RegionSpec& region, const std::vector<std::string>& hosts) {
  ProcessList processes = region.list_all_processes();
  if (hosts.empty()) return processes;
  std::erase_if(processes, [&](const ProcessSpec* process) {
    return std::ranges::find(hosts, process->host) == hosts.end();
  });
  for (const std::string& host : hosts) {
    if (std::ranges::find(processes, host, &ProcessSpec::host) != processes.end()) continue;
    return make_error(StatusCode::kNotFound,
                      "the inventory has no host {:?}\nWrite it as the inventory does.", host);
  }
  return processes;
}

Status write_missing_client_config(const Provisioner& provisioner, const fs::path& directory,
                                   const RegionSpec& region) {
  if (fs::exists(get_client_config_path(directory))) return {};
  const ProcessList agents = region.list_processes(Role::kAgent);
  return provisioner.write_client_config(
      {.agent_socket = agents.empty() ? "" : agents.front()->get_control_socket_path()});
}

// The regional roles must trust a new zone's certificate authorities.
bool has_new_zone(const fs::path& directory, const RegionSpec& region) {
  return std::ranges::any_of(region.list_zones(), [&](const std::string& zone) {
    return std::ranges::none_of(
        region.list_processes(Role::kEtcd, zone),
        [&](const ProcessSpec* member) { return fs::exists(get_config_path(directory, *member)); });
  });
}

// New ones would be trusted by no running process, and would void all tokens.
Status check_secrets_exist(const fs::path& directory) {
  for (const auto& [name, description] :
       {std::pair<std::string_view, std::string_view>{"pki", "certificate authorities"},
        {kTokenKeyFileName, "token key"}}) {
    if (fs::exists(directory / name)) continue;
    return make_error(
        StatusCode::kNotFound,
        "{} has no {}\nGive the --dir of the first `bulkhead region generate`, or restore its {}.",
        directory.string(), description, name);
  }
  return {};
}

// Copying the hosts' files would otherwise start a removed process again.
void remove_unlisted_processes(const fs::path& directory, const RegionSpec& region) {
  std::set<fs::path> listed_paths;
  for (const ProcessSpec& process : region.processes)
    listed_paths.insert(directory / process.config_directory);
  for (const fs::path& host :
       std::vector<fs::path>(fs::directory_iterator(directory / "hosts"), {})) {
    if (!fs::is_directory(host)) continue;
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(host), {})) {
      if (!find_role(path.filename().string()) || listed_paths.contains(path)) continue;
      fs::remove_all(path);
      print_note(fmt::format("note: removed {}, which is not in the inventory", path.string()));
    }
    if (fs::is_empty(host)) fs::remove(host);
  }
}

// A daemon would otherwise refuse a wrong setting only when it is restarted.
Status check_daemon_config(const RegionSpec& region, const ProcessSpec& process) {
  if (process.role == Role::kEtcd) return {};
  BULKHEAD_ASSIGN_OR_RETURN(
      config, ConfigReader::parse(render_config(region, process), get_config_path("", process)));
  if (process.role == Role::kServer) read_server_options(config);
  if (process.role == Role::kController) check_controller_keys(config);
  if (process.role == Role::kPlacement) check_placement_keys(config);
  if (process.role == Role::kApi) check_api_keys(config);
  if (process.role == Role::kAgent) check_agent_keys(config);
  DaemonConfig::read_keys(config);
  const Status status = config.finish();
  if (status.ok()) return {};
  return make_error(
      status.code(),
      "the {} would refuse the generated {}\nCorrect `settings` or `host_settings` in "
      "the inventory.",
      get_role_name(process.role), get_message(status));
}

Status protect_edits(const Arguments& arguments, const fs::path& directory,
                     const GeneratedFiles& files) {
  const EditPolicy policy =
      arguments.has("--replace-edited") ? EditPolicy::kReplace : EditPolicy::kRefuse;
  BULKHEAD_ASSIGN_OR_RETURN(paths, protect_edited_files(directory, files, policy));
  if (paths.empty()) return {};
  print_note(fmt::format("note: {} has the previous content of {} that may have had edits",
                         (directory / kReplacedDirectory).string(),
                         format_count(paths.size(), "file")));
  return {};
}

template <CertificatePolicy kPolicy>
Status generate_files(const Arguments& arguments) {
  const fs::path directory = fs::absolute(arguments.get_text("--dir")).lexically_normal();
  BULKHEAD_ASSIGN_OR_RETURN(region, load_inventory(arguments.get_text("--inventory")));
  BULKHEAD_ASSIGN_OR_RETURN(processes, select_hosts(region, arguments.get_list("--host")));
  if (kPolicy == CertificatePolicy::kReissue || fs::exists(directory / "hosts")) {
    BULKHEAD_RETURN_IF_ERROR(check_secrets_exist(directory));
  }
  for (const ProcessSpec& process : region.processes)
    BULKHEAD_RETURN_IF_ERROR(check_daemon_config(region, process));
  ProcessList reissued_processes;
  if (has_new_zone(directory, region)) {
    reissued_processes = region.list_processes(Role::kApi);
    std::ranges::copy(region.list_processes(Role::kAgent), std::back_inserter(reissued_processes));
  }
  GeneratedFiles files = render_generated_files(region, processes);
  files.merge(render_generated_files(region, reissued_processes));
  BULKHEAD_RETURN_IF_ERROR(protect_edits(arguments, directory, files));

  const bool lacks_wrapping_key = !fs::exists(directory / kKeyFileName);
  BULKHEAD_ASSIGN_OR_RETURN(provisioner, Provisioner::open(directory, region));
  if (lacks_wrapping_key) {
    print_note(
        fmt::format("note: created {}. Back it up. If an API host already has such a file, append "
                    "that file's lines and repeat this command before you copy anything.",
                    (directory / kKeyFileName).string()));
  }
  if (!reissued_processes.empty()) {
    BULKHEAD_RETURN_IF_ERROR(
        provisioner.provision_processes(reissued_processes, CertificatePolicy::kReissue));
  }
  BULKHEAD_RETURN_IF_ERROR(provisioner.provision_processes(processes, kPolicy));
  BULKHEAD_RETURN_IF_ERROR(record_file_digests(directory, files));
  BULKHEAD_RETURN_IF_ERROR(write_missing_client_config(provisioner, directory, region));
  remove_unlisted_processes(directory, region);

  json descriptions = json::array();
  std::set<std::string> hosts;
  for (const ProcessSpec* process : processes) {
    hosts.insert(process->host);
    descriptions.push_back({{"name", process->name},
                            {"role", get_role_name(process->role)},
                            {"host", process->host},
                            {"config_path", get_config_path(directory, *process)}});
  }
  return print_result(
      arguments,
      {{"client_config", get_client_config_path(directory)}, {"processes", descriptions}},
      fmt::format("Wrote the files of {}. Copy the contents of {}/HOST to /etc/bulkhead on each.",
                  format_count(hosts.size(), "host"), (directory / "hosts").string()));
}

}  // namespace

CommandList list_region_commands() {
  const Parameter inventory{"--inventory", kRequired, "FILE", "The list of machines"};
  const Parameter directory{"--dir", kRequired, "DIR", "Holds the region's keys; keep it safe"};
  const Parameter replace{"--replace-edited", kFlag, "",
                          "Replace edited files, and keep them in DIR/replaced"};
  return {
      {"region", "Configure a region of separate machines",
       "region generate --inventory inventory.toml --dir region"},
      {"region generate",
       "Write every host's configuration, and the credentials that are missing",
       "region generate --inventory inventory.toml --dir region",
       {inventory, directory, replace},
       generate_files<CertificatePolicy::kIssueMissing>},
      {"region reissue",
       "Like generate, but replace the hosts' keys and certificates",
       "region reissue --inventory inventory.toml --dir region --host 10.1.1.1",
       {inventory,
        directory,
        replace,
        {"--host", kRepeated, "HOST", "Only this host (default: all)"}},
       generate_files<CertificatePolicy::kReissue>},
  };
}

}  // namespace bulkhead
