#include "sim/system/host.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace bulkhead::sim {

void Host::start() {
  if (process_ || is_disabled_) return;
  spdlog::debug("START {}", get_name());
  is_stopping_ = false;
  started_at_ = world_.get_time();
  process_ = std::make_unique<Process>(world_, identity_);
  process_->set_clock_drift(clock_drift_);
  program_ = create_program(*process_);
}

void Host::kill() {
  if (!process_) return;
  process_->crash();
  program_.reset();
  process_.reset();
}

void Host::power_off() {
  world_.get_fabric().set_powered(world_.get_fabric().get_host(get_name()), false);
  kill();
}

void Host::restart(Duration downtime) {
  if (!process_ || std::exchange(is_stopping_, true)) return;
  process_->post(
      {}, [this, downtime] { program_->stop([this, downtime] { exit_process(downtime); }); });
}

void Host::exit_process(Duration downtime) {
  spdlog::debug("EXIT {}", get_name());
  process_->crash();
  world_.schedule({}, [this] {
    if (process_ && process_->is_crashed()) kill();
  });
  world_.schedule(downtime, [this] { start(); });
}

}  // namespace bulkhead::sim
