#include "dev/subprocess.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <sstream>

#include "common/file_descriptor.h"
#include "common/files.h"
#include "common/spawn_options.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

// etcd would take options and a proxy from the environment, and an agent this command's service.
bool is_inherited(std::string_view variable) {
  const std::string name(variable.substr(0, variable.find('=')));
  return !name.starts_with("ETCD") && !absl::EndsWithIgnoreCase(name, "_proxy") &&
         !name.starts_with("LISTEN_") && name != "NOTIFY_SOCKET";
}

Result<pid_t> spawn(std::vector<std::string> arguments, const fs::path& working_directory,
                    const FileDescriptor& input, const FileDescriptor& output,
                    const ServiceContext& service = {}) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (is_inherited(*variable)) environment.push_back(*variable);
  }
  std::string notify_variable = "NOTIFY_SOCKET=" + service.notify_socket.string();
  std::string listen_variable = "LISTEN_FDS=1";
  if (!service.notify_socket.empty()) environment.push_back(notify_variable.data());
  if (service.stored_descriptor.is_open()) environment.push_back(listen_variable.data());
  std::string tunables_variable =
      "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=4096";
  if (service.uses_huge_pages) environment.push_back(tunables_variable.data());
  environment.push_back(nullptr);

  SpawnOptions options(input, output, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);
  posix_spawn_file_actions_adddup2(&options.actions, output.get(), STDERR_FILENO);
  int descriptor_count = STDERR_FILENO + 1;
  if (service.stored_descriptor.is_open()) {
    posix_spawn_file_actions_adddup2(&options.actions, service.stored_descriptor.get(),
                                     descriptor_count++);
  }
  posix_spawn_file_actions_addclosefrom_np(&options.actions, descriptor_count);
  posix_spawn_file_actions_addchdir_np(&options.actions, working_directory.c_str());
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&options.attributes, &signals);

  pid_t pid = 0;
  const int error = posix_spawnp(&pid, argument_pointers.front(), &options.actions,
                                 &options.attributes, argument_pointers.data(), environment.data());
  if (error == ENOENT) {
    return make_error(StatusCode::kNotFound,
                      "the program {} is not in PATH\nA local cluster needs the Debian packages "
                      "etcd-server and, for --netns, iproute2.",
                      arguments.front());
  }
  if (error != 0) return make_system_error(error, "cannot start {}", arguments.front());
  return pid;
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

const std::string& get_boot_id() {
  static const std::string boot_id(
      absl::StripAsciiWhitespace(read_file("/proc/sys/kernel/random/boot_id").value_or("unknown")));
  return boot_id;
}

// The fields of /proc/PID/stat that matter here; see proc(5).
struct ProcessStat {
  std::string start_time;
  bool is_exiting = false;
  bool has_exited = false;
};

std::optional<ProcessStat> read_process_stat(pid_t pid) {
  constexpr std::uint64_t kExitingOrSignaledFlags = 0x4 | 0x400;
  const std::string text = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  // The second field is the program's name in parentheses, which may contain anything.
  const std::size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  const auto get_field = [&](std::size_t number) { return fields.at(number - 3); };
  const bool is_kill_pending = (std::stoull(get_field(31)) & (1U << (SIGKILL - 1))) != 0;
  return ProcessStat{
      .start_time = get_field(22),
      .is_exiting = is_kill_pending || (std::stoull(get_field(9)) & kExitingOrSignaledFlags) != 0,
      .has_exited = get_field(3) == "X" || (get_field(3) == "Z" && std::stoi(get_field(20)) <= 1)};
}

}  // namespace

Result<pid_t> spawn_detached(const std::vector<std::string>& arguments,
                             const fs::path& working_directory, const fs::path& log_path,
                             const ServiceContext& service) {
  const FileDescriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor log(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_open()) return make_system_error(errno, "cannot open {}", log_path.string());
  return spawn(arguments, working_directory, input, log, service);
}

Result<std::string> run_program(const std::vector<std::string>& arguments,
                                const std::string& input) {
  // Unlike pipes, files cannot fill up and block either side.
  const FileDescriptor input_file(memfd_create("input", MFD_CLOEXEC));
  const FileDescriptor output_file(memfd_create("output", MFD_CLOEXEC));
  if (!output_file.is_open() ||
      pwrite(input_file.get(), input.data(), input.size(), 0) != std::ssize(input)) {
    return make_system_error(errno, "cannot prepare the input of {}", arguments.front());
  }
  BULKHEAD_ASSIGN_OR_RETURN(pid, spawn(arguments, "/", input_file, output_file));
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) != pid) {
    return make_system_error(errno, "cannot wait for {}", arguments.front());
  }
  BULKHEAD_ASSIGN_OR_RETURN(output, read_file(get_descriptor_path(output_file)));
  absl::StripTrailingAsciiWhitespace(&output);
  if (wait_status == 0) return output;
  return make_error(StatusCode::kUnknown, "{} failed: {}", arguments.front(), output);
}

Result<ProcessHandle> ProcessHandle::open(pid_t pid) {
  const auto stat = read_process_stat(pid);
  if (!stat) return make_error(StatusCode::kNotFound, "cannot read /proc/{}/stat", pid);
  ProcessHandle handle;
  handle.pid_ = pid;
  handle.start_time_ = stat->start_time;
  handle.boot_id_ = get_boot_id();
  return handle;
}

std::optional<ProcessHandle> ProcessHandle::parse(const std::string& text) {
  ProcessHandle handle;
  if (!(std::istringstream(text) >> handle.pid_ >> handle.start_time_ >> handle.boot_id_)) {
    return std::nullopt;
  }
  return handle;
}

std::string ProcessHandle::serialize() const {
  return fmt::format("{} {} {}\n", pid_, start_time_, boot_id_);
}

bool ProcessHandle::is_running() const {
  const auto stat = read_process_stat(pid_);
  return stat && boot_id_ == get_boot_id() && stat->start_time == start_time_ && !stat->is_exiting;
}

bool ProcessHandle::has_exited() const {
  const auto stat = read_process_stat(pid_);
  return !stat || boot_id_ != get_boot_id() || stat->start_time != start_time_ || stat->has_exited;
}

void ProcessHandle::send_signal(int signal_number) const {
  // The descriptor is opened before the check, so it cannot refer to a later user of the pid.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
  if (process.is_open() && !has_exited()) {
    syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
  }
}

}  // namespace bulkhead
