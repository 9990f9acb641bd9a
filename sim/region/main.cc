#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "sim/region/scenario.h"

namespace bulkhead::region {
namespace {

template <typename Value>
void add_seconds_option(CLI::App& app, const std::string& name, Value& value,
                        const std::string& description) {
  const std::optional<Duration> default_value = value;
  app.add_option_function<double>(
         name, [&value](double seconds) { value = from_seconds(seconds); }, description)
      ->check(CLI::Range(0.0, 1e6))
      ->default_str(default_value ? fmt::format("{}", to_seconds(*default_value)) : "");
}

int run_program(int argument_count, char** arguments) {
  ScenarioOptions options;
  placement::Policy& policy = options.zone.policy;
  placement::Settings& settings = options.zone.settings;
  CLI::App app("Runs the recovery scheduler against a fluid model of one zone, and prints JSON.");
  app.footer("Example: bulkhead-region mass-loss --servers 6000 --volumes 1400000");
  app.option_defaults()->always_capture_default()->take_last();
  const CLI::Range fraction(0.001, 1.0);
  app.add_option("scenario", options.name)->required()->check(CLI::IsMember(list_scenario_names()));
  app.add_option("--seed", options.zone.seed);
  app.add_option("--servers", options.zone.server_count)->check(CLI::Range(41, 100'000));
  app.add_option("--bandwidth", options.zone.server_bandwidth, "Per server, in bytes per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--hardware-rate", options.zone.hardware_rate,
                 "What the median server can copy, in bytes per second; 0 is its bandwidth")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--hardware-sigma", options.zone.hardware_sigma)->check(CLI::Range(0.0, 3.0));
  add_seconds_option(app, "--copy-setup-time", options.zone.copy_setup_time, "In seconds");
  app.add_option("--volumes", options.volume_count)->check(CLI::Range(100, 100'000'000));
  app.add_option("--mean-size", options.mean_volume_bytes, "In bytes")->check(CLI::PositiveNumber);
  app.add_option("--size-sigma", options.size_sigma)->check(CLI::Range(0.0, 3.0));
  app.add_option("--fill", options.fill_fraction)->check(fraction);
  app.add_option("--rack-size", options.zone.servers_per_rack)->check(CLI::Range(1, 20));
  app.add_option("--domains", options.zone.domain_count,
                 "Failure domains; 3 in the domain scenarios")
      ->check(CLI::Range(0, 100));
  app.add_option("--commit-rate", options.zone.commits_per_second,
                 "Of the controller, per second; 0 is no limit; 40000 in the domain scenarios")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--written", options.written_fraction, "Fraction of each volume")->check(fraction);
  const CLI::AsSizeValue size(false);
  app.add_option("--segment-size", options.segment_bytes, "Of all larger volumes")
      ->transform(size)
      ->check(CLI::Range(kGiB, kMaxVolumeSize));
  app.add_option("--large-volume", options.large_volume_bytes, "The size of the only busy volume")
      ->transform(size)
      ->check(CLI::Range(kGiB, kMaxVolumeSize));
  app.add_option("--largest-volumes", options.largest_volume_count,
                 "How many of the volumes have 1 TB and are busy; a single failure hits one");
  app.add_flag("--reserved-standby", options.has_reserved_standby, "For the large volume");
  app.add_flag("--instant-warm-up", options.is_warm_up_instant,
               "Copies before the fault take no time");
  app.add_option("--standby-threshold", settings.standby_threshold_bytes)->transform(size);
  app.add_option("--writers", options.writer_fraction, "Fraction of volumes")->check(fraction);
  app.add_option("--writer-skew", options.writer_skew, "Zipf exponent")
      ->check(CLI::Range(0.0, 3.0));
  app.add_option("--write-rate", options.writes_per_second_per_volume, "Mean, per volume")
      ->check(CLI::PositiveNumber);
  app.add_option("--stored", options.stored_bytes, "Bytes in each volume; 0 for its size");
  app.add_option("--affected-writer-stored", options.affected_writer_stored_bytes);
  app.add_option("--budget", settings.budget.value, "Fraction of bandwidth")->check(fraction);
  app.add_option_function<double>(
         "--budget-bytes",
         [&](double rate) {
           settings.budget = {false, rate};
         },
         "Per second")
      ->check(CLI::PositiveNumber)
      ->excludes("--budget");
  app.add_option("--server-cap", settings.server_cap)->check(fraction);
  app.add_option("--failures", options.failure_count, "Of server-failures, each on its own");
  app.add_option("--jobs", options.job_count, "Failures that run at once")
      ->check(CLI::Range(1, 256));
  app.add_option("--standby", settings.is_standby_enabled);
  app.add_option("--thin", options.zone.is_thin, "Otherwise members reserve their size");
  app.add_option("--relay-possible", options.zone.is_relay_possible);
  app.add_option("--shortest-first", policy.is_shortest_first);
  app.add_option("--writer-first", policy.is_writer_first);
  app.add_option("--tenant-weight", policy.tenant_weight)->check(CLI::Range(0.0, 1.0));
  app.add_option("--peer-limit", policy.peer_limit);
  add_seconds_option(app, "--aging-time", policy.aging_time, "In seconds");
  add_seconds_option(app, "--isolated-hold-down", policy.isolated_hold_down, "In seconds");
  add_seconds_option(app, "--correlated-hold-down", policy.correlated_hold_down, "In seconds");
  add_seconds_option(app, "--warm-up", options.warm_up, "Seconds before the fault");
  add_seconds_option(app, "--outage", options.outage, "Seconds until the fault ends");
  add_seconds_option(app, "--restoration-time", options.restoration_time,
                     "Seconds after a domain's return; with 0, the run ends with the stalls");
  add_seconds_option(app, "--expansion-delay", options.expansion_delay,
                     "Seconds until mass-loss adds servers");
  add_seconds_option(app, "--cut-duration", options.cut_duration,
                     "Seconds, at each end of link-flap");
  add_seconds_option(app, "--max-flap-period", options.max_flap_period, "In seconds");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.name.starts_with("domain-") || options.name == "random-loss") {
    if (app.count("--domains") == 0) options.zone.domain_count = 3;
    // The real controller and placement commit about this many (journal/cutover-rate.md).
    if (app.count("--commit-rate") == 0) options.zone.commits_per_second = 40'000;
  }

  const Result<ScenarioResult> result = run_scenario(options);
  if (!result.ok()) {
    std::cerr << get_message(result.status()) << '\n';
    return 2;
  }
  nlohmann::json output = result->figures;
  output["violations"] = result->violations;
  std::cout << output.dump(2) << '\n';
  return result->violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace bulkhead::region

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_st("region"));  // Standard output is JSON.
  return bulkhead::region::run_program(argument_count, arguments);
}
