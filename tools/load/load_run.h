#pragma once

#include <filesystem>
#include <optional>

#include "io/tcp_network.h"
#include "tools/load/load_driver.h"

namespace bulkhead::load {

struct RunOptions {
  std::filesystem::path volume_file;
  std::filesystem::path output_file;    // Empty for no report.
  std::filesystem::path tls_directory;  // Needed unless every volume has an NBD URI.
  Encryption encryption = Encryption::kBetweenMachines;
  std::size_t thread_count = 4;
  std::uint64_t seed = 1;
  std::optional<Duration> duration;  // Without one, the load runs until SIGTERM or SIGINT.
  double requests_per_second = 1000;
  double volume_skew = 0.9;
  std::uint64_t prefill_size = 0;
  bool is_prefilled = false;           // By an earlier run.
  bool restarts_at_mark = false;       // See RestartableVolume.
  std::uint64_t working_set_size = 0;  // 0 means the prefilled part, or else the whole volume.
  DriverOptions driver;
};

enum class Verdict { kPassed, kViolated, kIncomplete };

// Prefills, loads, drains and reads back the volumes. Prints one JSON line for each event.
Result<Verdict> run_load(RunOptions options);

}  // namespace bulkhead::load
