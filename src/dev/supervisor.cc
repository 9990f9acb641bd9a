#include "dev/supervisor.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "common/files.h"
#include "common/units.h"
#include "deployment/provisioner.h"
#include "dev/descriptor_keeper.h"
#include "dev/namespaces.h"
#include "dev/polling.h"
#include "dev/socket_probe.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

constexpr Duration kExitTimeout = std::chrono::seconds(30);
constexpr Duration kPortReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kListenTimeout = std::chrono::seconds(120);
constexpr std::size_t kQuotedLineCount = 5;

std::string read_log_tail(const fs::path& path) {
  std::ifstream stream(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kQuotedLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

// The directory may be under /tmp, where another user could have created it first.
Status create_socket_directory(const fs::path& path) {
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(path));
  struct stat metadata {};
  if (lstat(path.c_str(), &metadata) == 0 && metadata.st_uid == geteuid()) return {};
  return make_error(StatusCode::kPermissionDenied,
                    "the socket directory {} belongs to another user\nRun the command as that "
                    "user, or remove the directory.",
                    path.string());
}

fs::path get_notify_socket_path(const ProcessSpec& process) {
  return process.role == Role::kAgent ? fs::path(process.socket_directory) / "notify" : fs::path();
}

}  // namespace

Status Supervisor::relaunch_agent(const ProcessSpec& agent, Duration grace_period) const {
  BULKHEAD_ASSIGN_OR_RETURN(keeper, DescriptorKeeper::listen(get_notify_socket_path(agent)));
  BULKHEAD_RETURN_IF_ERROR(stop_processes({&agent}, grace_period));
  return launch_process(agent, keeper.take_descriptor());
}

Status Supervisor::launch_process(const ProcessSpec& process,
                                  FileDescriptor stored_descriptor) const {
  const auto scope = NamespaceScope::enter(layout_.get_namespace(process));
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  BULKHEAD_RETURN_IF_ERROR(wait_for_previous_instance(process));
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(get_data_directory(process)));
  if (process.role == Role::kAgent) {
    BULKHEAD_RETURN_IF_ERROR(create_socket_directory(process.socket_directory));
  }
  const fs::path config_path = get_config_path(directory_, process);
  std::vector<std::string> arguments{"etcd", "--config-file", config_path};
  if (process.role != Role::kEtcd) {
    arguments = {fs::read_symlink("/proc/self/exe"), std::string(get_role_name(process.role)),
                 "--config", config_path};
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      pid, spawn_detached(arguments, config_path.parent_path(), get_log_path(process),
                          {get_notify_socket_path(process), std::move(stored_descriptor),
                           process.role == Role::kController || process.role == Role::kPlacement}));
  BULKHEAD_ASSIGN_OR_RETURN(handle, ProcessHandle::open(pid));
  // The file means nothing after a reboot, so it needs no fsync.
  const fs::path pid_path = get_run_path(process, "pid");
  if (std::ofstream(pid_path) << handle.serialize() << std::flush) return {};
  Status error = make_system_error(errno, "cannot write {}", pid_path.string());
  handle.send_signal(SIGKILL);
  return error;
}

// The kernel releases the sockets of an io_uring shortly after its process has exited.
Status Supervisor::wait_for_previous_instance(const ProcessSpec& process) const {
  const auto handle = find_handle(process);
  if (handle && !wait_until(kExitTimeout, [&] { return handle->has_exited(); })) {
    return make_error(StatusCode::kFailedPrecondition, "{} is still running with pid {}",
                      process.name, handle->get_pid());
  }
  for (const std::uint16_t port : {process.port, process.secondary_port, process.metrics_port}) {
    const auto is_free = [&] { return is_port_free(process.host, port); };
    if (port == 0 || wait_until(kPortReleaseTimeout, is_free)) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot start {}: {}:{} is in use\nStop the program that listens there, "
                      "which may be a copy of this cluster; `ss -ltnp` names it.",
                      process.name, process.host, port);
  }
  if (process.role != Role::kAgent) return {};
  const fs::path path = process.get_control_socket_path();
  if (wait_until(kPortReleaseTimeout, [&] { return !is_unix_socket_listening(path); })) return {};
  return make_error(
      StatusCode::kFailedPrecondition,
      "cannot start {}: {} is in use\nStop the program that listens there; `ss -lxp` names it.",
      process.name, path.string());
}

Status Supervisor::wait_until_listening(const ProcessSpec& process) const {
  const auto scope = NamespaceScope::enter(layout_.get_namespace(process));
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  const auto has_settled = [&] {
    if (!find_pid(process)) return true;
    // A server runs as long as one of its disks does.
    for (int index = 1; process.role == Role::kServer && index < layout_.options.disk_count;
         ++index) {
      if (is_port_listening(process.host, process.port + index * layout_.options.shard_count))
        return true;
    }
    if (process.role != Role::kAgent) return is_port_listening(process.host, process.port);
    return is_unix_socket_listening(process.get_control_socket_path());
  };
  if (wait_until(kListenTimeout, has_settled)) return check_running(process);
  return make_error(StatusCode::kDeadlineExceeded, "{} is not listening after {}\nSee {}.",
                    process.name, format_duration(kListenTimeout), get_log_path(process).string());
}

Status Supervisor::stop_processes(const ProcessList& processes, Duration grace_period) const {
  std::vector<ProcessHandle> handles;
  for (const ProcessSpec* process : processes) {
    if (auto handle = find_handle(*process)) handles.push_back(std::move(*handle));
  }
  const auto have_all_exited = [&] {
    std::erase_if(handles, [](const ProcessHandle& handle) { return handle.has_exited(); });
    return handles.empty();
  };
  if (grace_period > Duration::zero()) {
    for (const ProcessHandle& handle : handles) {
      handle.send_signal(SIGTERM);
      handle.send_signal(SIGCONT);
    }
    wait_until(grace_period, have_all_exited);
  }
  for (const ProcessHandle& handle : handles) handle.send_signal(SIGKILL);
  if (wait_until(kExitTimeout, have_all_exited)) return {};
  return make_error(StatusCode::kDeadlineExceeded,
                    "pid {} has not exited after SIGKILL\nRun the command as the user who started "
                    "the cluster, and check that its disk responds.",
                    handles.front().get_pid());
}

std::optional<ProcessHandle> Supervisor::find_handle(const ProcessSpec& process) const {
  return ProcessHandle::parse(read_file(get_run_path(process, "pid")).value_or(""));
}

std::optional<pid_t> Supervisor::find_pid(const ProcessSpec& process) const {
  const auto handle = find_handle(process);
  if (!handle || !handle->is_running()) return std::nullopt;
  return handle->get_pid();
}

Status Supervisor::check_running(const ProcessSpec& process) const {
  if (find_pid(process)) return {};
  return make_error(StatusCode::kAborted, "{} has exited. The end of its log:\n{}", process.name,
                    read_log_tail(get_log_path(process)));
}

fs::path Supervisor::get_data_directory(const ProcessSpec& process) const {
  return directory_ / "data" / process.name;
}

fs::path Supervisor::get_log_path(const ProcessSpec& process) const {
  return directory_ / "logs" / (process.name + ".log");
}

fs::path Supervisor::get_run_path(const ProcessSpec& process, std::string_view extension) const {
  return directory_ / "run" / fmt::format("{}.{}", process.name, extension);
}

}  // namespace bulkhead
