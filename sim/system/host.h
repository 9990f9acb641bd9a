#pragma once

#include <functional>
#include <memory>

#include "sim/process.h"

namespace bulkhead::sim {

// A running daemon. Its process has crashed by the time it is destroyed.
class Program {
 public:
  virtual ~Program() = default;
  // SIGTERM.
  virtual void stop(Callback on_stopped) = 0;
};

// A machine that runs one program, any number of times.
class Host {
 public:
  Host(World& world, Identity identity) : world_(world), identity_(std::move(identity)) {}
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  virtual ~Host() { kill(); }

  // Does nothing if the host is running.
  void start();
  void kill();
  virtual void power_off();
  // Stops the program cleanly, and starts it again `downtime` after it has exited.
  void restart(Duration downtime);

  [[nodiscard]] const std::string& get_name() const { return identity_.name; }
  // Null while the host is down.
  [[nodiscard]] Process* get_process() const { return process_.get(); }
  [[nodiscard]] Duration get_start_time() const { return started_at_; }
  // A disabled host ignores start().
  void set_disabled(bool is_disabled) { is_disabled_ = is_disabled; }
  [[nodiscard]] bool is_disabled() const { return is_disabled_; }
  // From the next start on; see Process::set_clock_drift.
  void set_clock_drift(double drift) { clock_drift_ = drift; }

 protected:
  virtual std::unique_ptr<Program> create_program(Process& process) = 0;
  // For the program's own callbacks. A supervisor starts it again after `downtime`.
  void exit_process(Duration downtime);

  [[nodiscard]] World& get_world() const { return world_; }
  [[nodiscard]] Program* get_program() const { return program_.get(); }

 private:
  World& world_;
  Identity identity_;
  std::unique_ptr<Process> process_;
  std::unique_ptr<Program> program_;
  Duration started_at_{};
  double clock_drift_ = 0;
  bool is_disabled_ = false;
  bool is_stopping_ = false;
};

}  // namespace bulkhead::sim
