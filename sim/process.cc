#include "sim/process.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace bulkhead::sim {

using namespace std::chrono_literals;

Process::Process(World& world, Identity identity)
    : world_(world),
      identity_(std::move(identity)),
      host_(world.get_fabric().get_host(identity_.name)),
      random_(world.get_random().draw()),
      group_{.name = identity_.name},
      clock_origin_(random_.draw_duration(1h, 1000h)) {
  world_.get_fabric().set_powered(host_, true);
}

void Process::crash() {
  if (std::exchange(is_crashed_, true)) return;
  world_.get_fabric().close_sockets(*this);
  world_.cancel_group(&group_);
}

void Process::power_off() {
  world_.get_fabric().set_powered(host_, false);
  crash();
}

void Process::set_clock_drift(double drift) {
  const Time now = get_time();
  // The fastest rate divided by the slowest stays just below 1 + kMaxClockDrift.
  clock_error_ = drift * 0.497 * kMaxClockDrift;
  clock_origin_ += now - get_time();
}

Runtime::TimerId Process::post(Duration delay, Callback callback) {
  const TimerId id = world_.schedule(delay, std::move(callback), &group_);
  if (is_crashed_) world_.cancel(id);
  return id;
}

WallTime Process::get_wall_time() {
  constexpr std::chrono::seconds kStartTime(1'800'000'000);
  return WallTime(kStartTime + world_.get_time() + wall_clock_offset_);
}

Runtime::TimerId Process::schedule(Duration delay, Callback callback) {
  if (delay > 0ns && clock_error_ != 0) {
    // The margin covers rounding: a timer never fires early by the process's own clock.
    delay = from_seconds(to_seconds(delay) / (1 + clock_error_)) + 4ns;
  }
  return post(delay, std::move(callback));
}

Result<std::unique_ptr<Listener>> Process::listen(const std::string& address,
                                                  AcceptCallback on_accept) {
  return world_.get_fabric().listen(*this, address, std::move(on_accept));
}

std::unique_ptr<Connection> Process::connect(const ConnectOptions& options) {
  return world_.get_fabric().connect(*this, options);
}

Duration Process::to_local_time(Duration true_time) const {
  return true_time + std::chrono::duration_cast<Duration>(true_time * clock_error_);
}

}  // namespace bulkhead::sim
