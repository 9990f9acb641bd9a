#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "dev/layout.h"
#include "dev/subprocess.h"

namespace bulkhead {

// Starts and stops the processes of a local cluster. It keeps its state in DIR/run, and restarts
// nothing by itself.
class Supervisor {
 public:
  Supervisor(std::filesystem::path directory, ClusterLayout layout)
      : directory_(std::move(directory)), layout_(std::move(layout)) {}

  // Returns once the program is executing.
  [[nodiscard]] Status launch_process(const ProcessSpec& process,
                                      FileDescriptor stored_descriptor = FileDescriptor()) const;
  // Stops a running agent, and launches one that takes over its NBD connections.
  [[nodiscard]] Status relaunch_agent(const ProcessSpec& agent, Duration grace_period) const;
  [[nodiscard]] Status wait_until_listening(const ProcessSpec& process) const;
  // Sends SIGTERM, then SIGKILL after `grace_period`, and returns once all have exited.
  [[nodiscard]] Status stop_processes(const ProcessList& processes, Duration grace_period) const;

  // Returns nothing for a stopped process.
  [[nodiscard]] std::optional<pid_t> find_pid(const ProcessSpec& process) const;
  // The error for a stopped process quotes the end of its log.
  [[nodiscard]] Status check_running(const ProcessSpec& process) const;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const ClusterLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::filesystem::path get_data_directory(const ProcessSpec& process) const;
  [[nodiscard]] std::filesystem::path get_log_path(const ProcessSpec& process) const;
  // DIR/run/NAME.EXTENSION
  [[nodiscard]] std::filesystem::path get_run_path(const ProcessSpec& process,
                                                   std::string_view extension) const;

 private:
  [[nodiscard]] std::optional<ProcessHandle> find_handle(const ProcessSpec& process) const;
  [[nodiscard]] Status wait_for_previous_instance(const ProcessSpec& process) const;

  std::filesystem::path directory_;
  ClusterLayout layout_;
};

}  // namespace bulkhead
