#pragma once

#include <memory>
#include <string>

#include "io/network.h"
#include "io/runtime.h"
#include "sim/world.h"

namespace bulkhead::sim {

// One run of a program, on the host named `identity.name`. A restart is a new Process.
class Process final : public Runtime, public Network {
 public:
  Process(World& world, Identity identity);
  ~Process() override { crash(); }

  // SIGKILL: no callback runs again, and peers see their connections close.
  void crash();
  // Like crash(), but the host is silent until its next process starts. See Medium::lose_power.
  void power_off();
  // SIGSTOP and SIGCONT. The clock keeps running.
  void pause() { group_.is_suspended = true; }
  // Like pause(), for a virtual machine: the monotonic clock stands still until resume().
  void freeze() {
    world_.freeze_group(group_);
    frozen_time_ = get_time();
  }
  void resume() { world_.resume_group(group_); }
  // From -1, the slowest clock that kMaxClockDrift allows, to 1, the fastest. Timers keep the
  // rate that they started with, so call this first.
  void set_clock_drift(double drift);
  void step_wall_clock(Duration step) { wall_clock_offset_ += step; }

  [[nodiscard]] World& get_world() const { return world_; }
  [[nodiscard]] const Identity& get_identity() const { return identity_; }
  [[nodiscard]] HostId get_host() const { return host_; }
  [[nodiscard]] bool is_crashed() const { return is_crashed_; }
  [[nodiscard]] bool is_paused() const { return group_.is_suspended; }
  // What its clock showed throughout the last freeze().
  [[nodiscard]] Time get_frozen_time() const { return frozen_time_; }

  // Attributes the rest of the current event to this process.
  void enter() { world_.set_running_group(&group_); }
  // Like schedule(), with `delay` in true time.
  TimerId post(Duration delay, Callback callback);

  Time get_time() override { return clock_origin_ + to_local_time(world_.get_group_time(&group_)); }
  WallTime get_wall_time() override;
  std::uint64_t get_random() override { return random_.draw(); }
  TimerId schedule(Duration delay, Callback callback) override;
  void cancel(TimerId id) override { world_.cancel(id); }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override;
  std::unique_ptr<Connection> connect(const ConnectOptions& options) override;
  [[nodiscard]] bool is_retransmission_prompt() const override { return true; }

 private:
  [[nodiscard]] Duration to_local_time(Duration true_time) const;

  World& world_;
  Identity identity_;
  HostId host_;
  Random random_;
  Scheduler::Group group_;
  Time clock_origin_;
  Time frozen_time_ = Time::min();
  double clock_error_ = 0;
  Duration wall_clock_offset_{};
  bool is_crashed_ = false;
};

}  // namespace bulkhead::sim
