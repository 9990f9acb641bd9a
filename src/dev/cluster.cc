#include "dev/cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <random>
#include <set>

#include "backup/directory_store.h"
#include "common/files.h"
#include "common/parallel.h"
#include "common/units.h"
#include "deployment/provisioner.h"
#include "dev/etcd_members.h"
#include "dev/namespaces.h"
#include "dev/readiness.h"
#include "dev/socket_probe.h"
#include "server/server_config.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLayoutFileName = "cluster.json";
constexpr std::array kGeneratedNames{"client.toml", "config",     "data",
                                     "logs",        "monitoring", "pki",
                                     "run",         "token.key",  "wrapping.key"};
constexpr Duration kGracePeriod = std::chrono::seconds(10);
// Formatting is mostly waiting for fsync, which concurrent calls share.
constexpr std::size_t kFormatThreadCount = 16;

// Waits for the lock. `operation` is LOCK_EX or LOCK_SH.
Result<FileDescriptor> lock_path(const fs::path& path, int operation) {
  const int creation_flag = fs::is_directory(path) ? 0 : O_CREAT;
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | creation_flag, 0600));
  if (file.is_open() && flock(file.get(), operation) == 0) return file;
  return make_system_error(errno, "cannot lock {}", path.string());
}

Result<ClusterLayout> load_layout(const fs::path& directory) {
  const fs::path path = directory / kLayoutFileName;
  const auto text = read_file(path);
  if (text.status().code() == StatusCode::kNotFound) {
    return make_error(StatusCode::kNotFound,
                      "there is no cluster in {}\nCheck --dir, or run `bulkhead dev up`.",
                      directory.string());
  }
  BULKHEAD_RETURN_IF_ERROR(text.status());
  auto layout = parse_layout(*text);
  if (layout.ok()) return layout;
  return make_error(layout.status().code(), "cannot read {}: {}\nUse another --dir.", path.string(),
                    get_message(layout.status()));
}

Status check_no_file_is_overwritten(const fs::path& directory) {
  for (const char* name : kGeneratedNames) {
    if (!fs::exists(directory / name)) continue;
    return make_error(StatusCode::kAlreadyExists,
                      "{} contains {} but is not a cluster's directory\nUse a new or empty --dir.",
                      directory.string(), name);
  }
  return {};
}

Status check_options_are_compatible(const ClusterOptions& current, const ClusterOptions& next) {
  const auto have_same_budget = [&] {
    const Budget left = parse_stored_budget(current.recovery_budget).value_or(Budget());
    const Budget right = parse_stored_budget(next.recovery_budget).value_or(Budget());
    return left.is_fraction == right.is_fraction && left.value == right.value;
  };
  for (const auto& [option, is_compatible] : {
           std::pair{"--zones", current.server_counts.size() == next.server_counts.size()},
           {"--servers-per-zone",
            std::ranges::equal(current.server_counts, next.server_counts, std::less_equal())},
           {"--server-capacity", current.server_capacity == next.server_capacity},
           {"--server-bandwidth", current.server_bandwidth == next.server_bandwidth},
           {"--recovery-budget", have_same_budget()},
           {"--disks", current.disk_count == next.disk_count},
           {"--shards", current.shard_count == next.shard_count},
           {"--domains", current.domain_count == next.domain_count},
           {"--apis", current.api_count == next.api_count},
           {"--agents", current.agent_count <= next.agent_count},
           {"--netns", current.has_namespaces == next.has_namespaces},
           {"--metrics", current.has_metrics == next.has_metrics},
           {"--set or --encryption", current.settings == next.settings},
       }) {
    if (is_compatible) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "the cluster exists with another value of {}\nLeave the option out to reopen "
                      "the cluster, or use another --dir.",
                      option);
  }
  return {};
}

Result<ClusterLayout> update_layout(const fs::path& directory, const OptionsEditor& edit_options) {
  ClusterLayout layout{.id = std::random_device()()};
  if (fs::exists(directory / kLayoutFileName)) {
    BULKHEAD_ASSIGN_OR_RETURN(current, load_layout(directory));
    layout = current;
    BULKHEAD_RETURN_IF_ERROR(edit_options(layout.options));
    BULKHEAD_RETURN_IF_ERROR(check_options_are_compatible(current.options, layout.options));
  } else {
    BULKHEAD_RETURN_IF_ERROR(edit_options(layout.options));
    BULKHEAD_RETURN_IF_ERROR(check_no_file_is_overwritten(directory));
  }
  if (layout.options.has_namespaces && geteuid() != 0) {
    return make_error(StatusCode::kPermissionDenied,
                      "--netns needs root\nRun the command with sudo, or without --netns.");
  }
  BULKHEAD_RETURN_IF_ERROR(add_missing_processes(layout, directory, is_port_free));
  BULKHEAD_RETURN_IF_ERROR(
      write_file_atomically(directory / kLayoutFileName, serialize_layout(layout)));
  return layout;
}

// The API makes no store's directory.
Status create_store_directories(const ProcessSpec& process) {
  for (const auto& [key, value] : process.settings) {
    if (!key.starts_with("backup_stores.") || !key.ends_with(".url")) continue;
    // The API reports an invalid URL.
    const auto location =
        backup::parse_store_url(value.starts_with('"') ? value.substr(1, value.size() - 2) : value);
    if (!location.ok() || !location->bucket.empty()) continue;
    BULKHEAD_RETURN_IF_ERROR(
        backup::open_directory_store(location->path, backup::MissingDirectory::kCreate).status());
  }
  return {};
}

// Leaves existing files as they are, so that an edited configuration survives a restart.
Status create_missing_files(const fs::path& directory, const ClusterLayout& layout) {
  for (const char* name : {"data", "logs", "run"}) {
    BULKHEAD_RETURN_IF_ERROR(create_private_directory(directory / name));
  }
  BULKHEAD_ASSIGN_OR_RETURN(provisioner, Provisioner::open(directory, layout.region));
  ProcessList new_processes;
  for (const ProcessSpec& process : layout.region.processes) {
    if (!fs::exists(get_config_path(directory, process))) new_processes.push_back(&process);
  }
  for (const ProcessSpec* process : new_processes)
    BULKHEAD_RETURN_IF_ERROR(create_store_directories(*process));
  BULKHEAD_RETURN_IF_ERROR(
      provisioner.provision_processes(new_processes, CertificatePolicy::kIssueMissing));
  if (fs::exists(get_client_config_path(directory))) return {};
  return provisioner.write_client_config(
      {.agent_socket =
           layout.region.list_processes(Role::kAgent).front()->get_control_socket_path(),
       .network_namespace = layout.get_router_namespace()});
}

ProcessList select_roles(ProcessList processes, const std::set<Role>& roles) {
  std::erase_if(processes,
                [&](const ProcessSpec* process) { return !roles.contains(process->role); });
  return processes;
}

ProcessList select_stopped(const Supervisor& supervisor, ProcessList processes) {
  std::erase_if(processes, [&](const ProcessSpec* process) {
    return supervisor.find_pid(*process).has_value();
  });
  return processes;
}

// Sorted by name and without duplicates, which is the order for locking.
Result<ProcessList> find_processes(const Supervisor& supervisor,
                                   const std::vector<std::string>& names) {
  ProcessList processes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    processes.push_back(supervisor.get_layout().region.find_process(name));
    if (processes.back() != nullptr) continue;
    return make_error(StatusCode::kNotFound,
                      "the cluster has no process {:?}\n`bulkhead dev status` lists the names.",
                      name);
  }
  return processes;
}

// Commands for different processes may run at the same time, but not beside `up` or `down`.
Result<std::vector<FileDescriptor>> lock_processes(const Supervisor& supervisor,
                                                   const ProcessList& processes) {
  std::vector<FileDescriptor> locks;
  BULKHEAD_ASSIGN_OR_RETURN(cluster_lock, lock_path(supervisor.get_directory(), LOCK_SH));
  locks.push_back(std::move(cluster_lock));
  for (const ProcessSpec* process : processes) {
    BULKHEAD_ASSIGN_OR_RETURN(lock, lock_path(supervisor.get_run_path(*process, "lock"), LOCK_EX));
    locks.push_back(std::move(lock));
  }
  return locks;
}

// A server without a data directory gets blank disks. An empty directory could be a mount point.
Status provide_blank_disks(const Supervisor& supervisor, const ProcessSpec& server) {
  const fs::path directory = supervisor.get_data_directory(server);
  if (fs::exists(fs::symlink_status(directory))) return {};
  BULKHEAD_ASSIGN_OR_RETURN(specs,
                            load_disk_specs(get_config_path(supervisor.get_directory(), server)));
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(directory));
  Status status;
  for (const DiskSpec& spec : specs) {
    // A configuration that was edited to name another disk is not for `dev` to format.
    if (fs::weakly_canonical(spec.path).parent_path() != fs::canonical(directory)) continue;
    status.Update(format_disk(spec).status());
  }
  if (!status.ok()) fs::remove_all(directory);
  return status;
}

enum class Migration { kSkip, kRun };

Status launch_processes(const Supervisor& supervisor, const ProcessList& processes,
                        Migration migration = Migration::kSkip) {
  BULKHEAD_RETURN_IF_ERROR(visit_in_parallel(
      select_roles(processes, {Role::kServer}), kFormatThreadCount,
      [&](const ProcessSpec* server) { return provide_blank_disks(supervisor, *server); }));
  BULKHEAD_RETURN_IF_ERROR(launch_etcd_members(supervisor, select_roles(processes, {Role::kEtcd})));
  if (migration == Migration::kRun) BULKHEAD_RETURN_IF_ERROR(migrate_zones(supervisor));
  for (const ProcessSpec* process : processes) {
    if (process->role != Role::kEtcd) BULKHEAD_RETURN_IF_ERROR(supervisor.launch_process(*process));
  }
  for (const ProcessSpec* process : processes) {
    BULKHEAD_RETURN_IF_ERROR(supervisor.wait_until_listening(*process));
  }
  return {};
}

// Placement stops before the servers, so that it starts no recovery, and the controllers after
// them, to record their clean stop. etcd is crash-safe, and on SIGTERM it would spend seconds
// handing its leadership to members that are stopping too.
Status stop_in_order(const Supervisor& supervisor, const ProcessList& processes) {
  Status status;
  for (const std::set<Role>& roles : {std::set{Role::kApi, Role::kAgent, Role::kPlacement},
                                      std::set{Role::kServer}, std::set{Role::kController}}) {
    status.Update(supervisor.stop_processes(select_roles(processes, roles), kGracePeriod));
  }
  status.Update(supervisor.stop_processes(select_roles(processes, {Role::kEtcd}), {}));
  return status;
}

Status release_host_resources(const ClusterLayout& layout) {
  for (const ProcessSpec* agent : layout.region.list_processes(Role::kAgent)) {
    std::error_code ignored;
    fs::remove_all(agent->socket_directory, ignored);
  }
  return delete_namespaces(layout);
}

Status start_stopped_processes(const Supervisor& supervisor, Migration migration) {
  const ClusterLayout& layout = supervisor.get_layout();
  BULKHEAD_RETURN_IF_ERROR(create_missing_files(supervisor.get_directory(), layout));
  const ProcessList stopped =
      select_stopped(supervisor, supervisor.get_layout().region.list_all_processes());
  const bool was_down = stopped.size() == layout.region.processes.size();
  // An interrupted start may have left namespaces without their links.
  Status status = was_down ? delete_namespaces(layout) : Status();
  if (status.ok()) status = create_namespaces(layout);
  if (status.ok()) status = launch_processes(supervisor, stopped, migration);
  if (status.ok()) status = wait_until_ready(supervisor);
  if (status.ok()) return {};
  status.Update(stop_in_order(supervisor, stopped));
  if (was_down) status.Update(release_host_resources(layout));
  return status;
}

}  // namespace

Result<Supervisor> start_cluster(const fs::path& directory, const OptionsEditor& edit_options) {
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(directory));
  const auto lock = lock_path(directory, LOCK_EX);
  BULKHEAD_RETURN_IF_ERROR(lock.status());
  const bool is_new = !fs::exists(directory / kLayoutFileName);
  BULKHEAD_ASSIGN_OR_RETURN(layout, update_layout(directory, edit_options));
  Supervisor supervisor(directory, layout);
  Status status = start_stopped_processes(supervisor, is_new ? Migration::kSkip : Migration::kRun);
  if (status.ok()) return supervisor;
  // A cluster that never ran has no data, and would refuse the corrected options. After a timeout
  // its logs are the only evidence, so it stays.
  if (is_new && status.code() != StatusCode::kDeadlineExceeded) {
    for (const char* name : kGeneratedNames) fs::remove_all(directory / name);
    fs::remove(directory / kLayoutFileName);
  }
  return status;
}

Status stop_cluster(const Supervisor& supervisor) {
  const auto lock = lock_path(supervisor.get_directory(), LOCK_EX);
  BULKHEAD_RETURN_IF_ERROR(lock.status());
  BULKHEAD_RETURN_IF_ERROR(
      stop_in_order(supervisor, supervisor.get_layout().region.list_all_processes()));
  return release_host_resources(supervisor.get_layout());
}

Result<Supervisor> open_cluster(const fs::path& directory) {
  BULKHEAD_ASSIGN_OR_RETURN(layout, load_layout(directory));
  return Supervisor(directory, std::move(layout));
}

Status start_processes(const Supervisor& supervisor, const std::vector<std::string>& names) {
  BULKHEAD_ASSIGN_OR_RETURN(processes, find_processes(supervisor, names));
  const auto locks = lock_processes(supervisor, processes);
  BULKHEAD_RETURN_IF_ERROR(locks.status());
  return launch_processes(supervisor, select_stopped(supervisor, processes));
}

Status stop_processes(const Supervisor& supervisor, const std::vector<std::string>& names) {
  BULKHEAD_ASSIGN_OR_RETURN(processes, find_processes(supervisor, names));
  const auto locks = lock_processes(supervisor, processes);
  BULKHEAD_RETURN_IF_ERROR(locks.status());
  return stop_in_order(supervisor, processes);
}

Status restart_processes(const Supervisor& supervisor, const std::vector<std::string>& names) {
  BULKHEAD_ASSIGN_OR_RETURN(processes, find_processes(supervisor, names));
  const auto locks = lock_processes(supervisor, processes);
  BULKHEAD_RETURN_IF_ERROR(locks.status());
  for (const ProcessSpec* process : processes) {
    if (process->role == Role::kAgent && supervisor.find_pid(*process)) {
      BULKHEAD_RETURN_IF_ERROR(supervisor.relaunch_agent(*process, kGracePeriod));
      BULKHEAD_RETURN_IF_ERROR(supervisor.wait_until_listening(*process));
    } else {
      BULKHEAD_RETURN_IF_ERROR(stop_in_order(supervisor, {process}));
      BULKHEAD_RETURN_IF_ERROR(launch_processes(supervisor, {process}));
    }
  }
  return {};
}

}  // namespace bulkhead
