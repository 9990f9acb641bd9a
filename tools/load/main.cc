// Applies tenant load to volumes and verifies every read. See docs/internals/load-generator.md.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "common/descriptor_limit.h"
#include "common/units.h"
#include "tools/load/load_run.h"

namespace bulkhead::load {
namespace {

enum ExitCode { kPassed = 0, kViolated = 1, kCannotRun = 2, kIncomplete = 3 };

template <typename Target, typename Value>
void add_parsed_option(CLI::App& app, const std::string& name, Target& target,
                       Result<Value> (*parse)(std::string_view), const std::string& description) {
  const auto assign = [name, &target, parse](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value.ok()) throw CLI::ValidationError(name, get_message(value.status()));
    target = *value;
  };
  app.add_option_function<std::string>(name, assign, description);
}

void add_options(CLI::App& app, RunOptions& options) {
  DriverOptions& driver = options.driver;
  Workload& workload = driver.workload;
  app.option_defaults()->always_capture_default();
  app.add_option("--volumes", options.volume_file,
                 "JSON lines: attach replies of the API or the CLI")
      ->required();
  app.add_option("--tls-directory", options.tls_directory, "An agent's three PEM files");
  app.add_flag_callback(
      "--always-encrypt", [&] { options.encryption = Encryption::kAlways; },
      "Encrypt on loopback too");
  app.add_option("--output", options.output_file, "The file for the full JSON report");
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  app.add_option("--seed", options.seed);

  add_parsed_option(app, "--prefill", options.prefill_size, parse_size,
                    "Write this much of each volume first");
  app.add_option("--prefill-request-size", driver.prefill_request_size, "16 are in flight")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(kBlockSize, kMaxIoSize));
  app.add_flag("--prefilled", options.is_prefilled, "An earlier run wrote the --prefill part");
  app.add_flag("--restart-at-mark", options.restarts_at_mark,
               "At each mark, open the volumes as a new writer, as after a power loss");
  add_parsed_option(app, "--working-set", options.working_set_size, parse_size,
                    "The loaded part of each volume (default: --prefill, or else all)");
  add_parsed_option(app, "--duration", options.duration, parse_duration,
                    "Of the load (default: until SIGTERM)");
  app.add_option("--iops", options.requests_per_second, "The total rate of the open loop")
      ->check(CLI::Range(0.0, 1e7));
  app.add_option("--queue-depth", driver.queue_depth, "Run a closed loop of this depth per volume");
  app.add_option("--write-fraction", workload.write_fraction)->check(CLI::Range(0.0, 1.0));
  add_parsed_option(app, "--request-size", workload.request_size, parse_size,
                    "A multiple of 4 KiB (default: 4 to 16 KiB, with a tail to 1 MiB)");
  app.add_flag("--sequential", workload.is_sequential);
  app.add_option("--volume-skew", options.volume_skew, "Zipf exponent")
      ->check(CLI::Range(0.0, 4.0));
  app.add_option("--block-skew", workload.block_skew, "Zipf exponent")
      ->check(CLI::Range(0.0, 0.999));

  add_parsed_option(app, "--interval", driver.sample_interval, parse_duration,
                    "Of the timeline (default: 500ms)");
  add_parsed_option(app, "--stall-threshold", driver.stall_threshold, parse_duration,
                    "The shortest wait that is listed as a stall (default: 250ms)");
  add_parsed_option(app, "--progress-timeout", driver.progress_timeout, parse_duration,
                    "Of the prefill, the drain and the read-back (default: 60s)");
  app.add_flag("--record-writes", driver.records_every_write, "Report the times of every write");
  app.add_flag("--write-at-mark", driver.writes_at_mark,
               "In an open loop, each mark submits one write to every volume that is not idle");
  app.parse_complete_callback([&] {
    if (workload.request_size % kBlockSize != 0) {
      throw CLI::ValidationError("--request-size", "must be a multiple of 4 KiB");
    }
    if (driver.prefill_request_size % kBlockSize != 0) {
      throw CLI::ValidationError("--prefill-request-size", "must be a multiple of 4 KiB");
    }
    if (driver.sample_interval < std::chrono::milliseconds(10)) {
      throw CLI::ValidationError("--interval", "must be at least 10ms");
    }
  });
}

// Each thread has a connection to each server.
ExitCode run_program(int argument_count, char** arguments) {
  CLI::App app("Applies tenant load to volumes, verifies every read and measures stalls.");
  RunOptions options;
  add_options(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kPassed : kCannotRun;
  }
  spdlog::set_default_logger(spdlog::stderr_logger_mt("load"));
  raise_descriptor_limit();
  const Result<Verdict> verdict = run_load(std::move(options));
  if (!verdict.ok()) {
    std::cerr << "error: " << get_message(verdict.status()) << '\n';
    return kCannotRun;
  }
  if (*verdict == Verdict::kPassed) return kPassed;
  return *verdict == Verdict::kViolated ? kViolated : kIncomplete;
}

}  // namespace
}  // namespace bulkhead::load

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception should abort.
int main(int argc, char** argv) { return bulkhead::load::run_program(argc, argv); }
