#pragma once

#include "sim/system/zone.h"

namespace bulkhead::sim {

// Sends the default logger to standard output, with the simulated time and the running process,
// and logs every committed record. At the trace level it also logs every frame.
class Tracer {
 public:
  Tracer(World& world, Zone& zone, spdlog::level::level_enum level);
  Tracer(const Tracer&) = delete;
  Tracer& operator=(const Tracer&) = delete;
  ~Tracer() { spdlog::set_default_logger(previous_logger_); }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

}  // namespace bulkhead::sim
