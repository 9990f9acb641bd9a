#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "common/status.h"

namespace bulkhead {

// What a service manager gives a process; see sd_notify(3) and sd_listen_fds(3). Each is optional.
struct ServiceContext {
  std::filesystem::path notify_socket;
  FileDescriptor stored_descriptor = FileDescriptor();
  bool uses_huge_pages = false;  // As in deploy/systemd/bulkhead@controller.service.d.
};

// Starts `arguments` in a session of its own, with its output appended to `log_path`.
Result<pid_t> spawn_detached(const std::vector<std::string>& arguments,
                             const std::filesystem::path& working_directory,
                             const std::filesystem::path& log_path,
                             const ServiceContext& service = {});
// Returns the program's output, or an error that quotes it if the exit status is not 0.
Result<std::string> run_program(const std::vector<std::string>& arguments,
                                const std::string& input = {});

// Names one process, also after its pid was reused or the machine has rebooted.
class ProcessHandle {
 public:
  static Result<ProcessHandle> open(pid_t pid);
  // Returns nothing for text that serialize() did not produce.
  static std::optional<ProcessHandle> parse(const std::string& text);
  [[nodiscard]] std::string serialize() const;

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // False as soon as the process has been sent SIGKILL.
  [[nodiscard]] bool is_running() const;
  // True once all its threads have ended.
  [[nodiscard]] bool has_exited() const;
  // Does nothing if the process has exited.
  void send_signal(int signal_number) const;

 private:
  pid_t pid_ = 0;
  std::string start_time_;
  std::string boot_id_;
};

}  // namespace bulkhead
