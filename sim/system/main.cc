#include <malloc.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "common/injected_bug.h"
#include "sim/system/fault_injector.h"
#include "sim/system/seed_runner.h"

namespace bulkhead::sim {
namespace {

int replay_seed(std::uint64_t seed, SimulationOptions options, bool has_frames) {
  options.log_level = has_frames ? spdlog::level::trace : spdlog::level::debug;
  const SimulationResult result = run_simulation(seed, options);
  fmt::print("seed {}: {} (digest {:016x})\n", seed,
             result.violation ? result.violation->check : "passed", result.digest);
  return result.violation ? 1 : 0;
}

int run_and_summarize(const RunnerOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto [seed_count, failure_count, total] = run_seeds(options);
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
  fmt::print("{} seeds, {} failed, in {:.1f} s ({:.0f} seeds/s with {} jobs)\n", seed_count,
             failure_count, seconds, static_cast<double>(seed_count) / seconds, options.job_count);
  fmt::print(
      "{} simulated seconds, {} events, {} faults, {} reads, {} writes, {} failovers, {} cutovers, "
      "{} reverts, {} clones, {} group snapshots, {} group reverts, {} disk audits, {} chunks of "
      "standbys compared, "
      "{} standbys promoted "
      "by an operator, {} restores of etcd, "
      "{} runs with an overcommitted "
      "disk, {} with a full one\n",
      total.simulated_milliseconds / 1000, total.event_count, total.fault_count, total.read_count,
      total.write_count, total.failover_count, total.cutover_count, total.revert_count,
      total.clone_count, total.group_count, total.group_revert_count, total.audit_count,
      total.standby_chunk_count, total.standby_promotion_count, total.restore_count,
      total.overcommitted_run_count, total.full_disk_run_count);
  return failure_count > 0 ? 1 : 0;
}

int run_command(int argc, char** argv) {
  RunnerOptions options{.job_count = std::max(1U, std::thread::hardware_concurrency())};
  std::optional<std::uint64_t> replayed_seed;
  bool has_frames = false;
  std::string bugs;
  CLI::App app("Runs a whole zone under random faults in simulated time, and checks its promises.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--first-seed", options.first_seed, "The first seed");
  app.add_option("--jobs", options.job_count, "Seeds to run at once")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--bugs", bugs, "Comma-separated bugs to inject");
  auto* faults = app.add_option("--faults", options.simulation.fault_kinds,
                                "Inject only these kinds of faults")
                     ->delimiter(',')
                     ->check(CLI::IsMember(FaultInjector::list_kind_names()));
  app.add_flag("--in-order", options.simulation.is_scripted,
               "Inject each of --faults once, in order")
      ->needs(faults);
  app.add_option("--scale", options.simulation.scale_name,
                 "Use only these sizes of servers and volumes")
      ->check(CLI::IsMember(list_scale_names()));
  app.add_option("--gray-disk-ms", options.simulation.gray_disk_milliseconds,
                 "End with a gray failure in which every disk has this latency")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--only-check", options.simulation.only_check,
                 "Ignore the failures of all other checks");
  auto* replay = app.add_option("--replay", replayed_seed, "Run one seed and print its trace");
  app.add_flag("--frames", has_frames, "Also trace every frame")->needs(replay);
  CLI11_PARSE(app, argc, argv);

  // Otherwise every run returns its large buffers to the kernel and faults them in again.
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 256 * kMiB);
  set_injected_bugs(bugs);
  return replayed_seed ? replay_seed(*replayed_seed, options.simulation, has_frames)
                       : run_and_summarize(options);
}

}  // namespace
}  // namespace bulkhead::sim

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return bulkhead::sim::run_command(argc, argv); }
