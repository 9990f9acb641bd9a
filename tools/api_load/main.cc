// Generates load on the regional API, and prints the results as one JSON object.

#include <CLI/CLI.hpp>
#include <iostream>

#include "common/descriptor_limit.h"
#include "dev/namespaces.h"
#include "workloads.h"

namespace bulkhead::api_load {
namespace {

CLI::App* add_open_loop_command(CLI::App& app, OpenLoopOptions& options) {
  CLI::App* command = app.add_subcommand(
      "rate", "Create, attach, show, detach and delete at a fixed rate; errors count as misses");
  command->add_option("--zones", options.zones)->required()->delimiter(',');
  command->add_option("--rate", options.calls_per_second, "Calls per second")
      ->check(CLI::PositiveNumber);
  command->add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  command->add_option("--size", options.size_bytes)->transform(CLI::AsSizeValue(false));
  command->add_option("--connections", options.connection_count, "Per API instance")
      ->check(CLI::PositiveNumber);
  return command;
}

CLI::App* add_retry_storm_command(CLI::App& app, RetryStormOptions& options) {
  CLI::App* command = app.add_subcommand(
      "retry", "Repeat creates and attaches in one zone, with one connection per caller");
  command->add_option("--zone", options.zone)->required();
  command->add_option("--callers", options.caller_count)->check(CLI::PositiveNumber);
  command->add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  command->add_flag("--ignore-retry-after", options.ignores_retry_after, "Retry at once");
  command->add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  return command;
}

void add_bulk_command(CLI::App& app, BulkOptions& options) {
  CLI::App* command = app.add_subcommand("bulk", "Create many volumes, and optionally attach them");
  command->add_option("--zone", options.zone)->required();
  command->add_option("--count", options.volume_count)->required()->check(CLI::PositiveNumber);
  command->add_option("--size", options.size_bytes)->transform(CLI::AsSizeValue(false));
  command->add_option("--prefix", options.name_prefix, "Names are this and an index from 0");
  command->add_option("--attachments", options.output_path,
                      "Attach the volumes, and write one attachment per line to this file");
  command->add_option("--host", options.host, "The host of the attachments");
  command->add_option("--concurrency", options.concurrency)->check(CLI::PositiveNumber);
}

int run_main(int argument_count, char** arguments) {
  CLI::App app("Generates load on the Bulkhead API. SIGTERM ends a run early, with its results.");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1)->fallthrough();
  std::string config_path;
  app.add_option("--config", config_path, "A client.toml")->envname("BULKHEAD_CONFIG")->required();
  OpenLoopOptions open_loop;
  RetryStormOptions retry_storm;
  BulkOptions bulk;
  const CLI::App* open_loop_command = add_open_loop_command(app, open_loop);
  const CLI::App* retry_storm_command = add_retry_storm_command(app, retry_storm);
  add_bulk_command(app, bulk);
  CLI11_PARSE(app, argument_count, arguments);

  raise_descriptor_limit();
  install_stop_handler();
  const Result<Json> result = [&]() -> Result<Json> {
    BULKHEAD_ASSIGN_OR_RETURN(config, load_client_config(config_path));
    BULKHEAD_ASSIGN_OR_RETURN(tls, TlsContext::load({.ca = config.ca}));
    const auto scope = NamespaceScope::enter(config.network_namespace);
    BULKHEAD_RETURN_IF_ERROR(scope.status());
    const Target target(config, tls);
    if (open_loop_command->parsed()) return run_open_loop(target, open_loop);
    if (retry_storm_command->parsed()) return run_retry_storm(target, retry_storm);
    return run_bulk(target, bulk);
  }();
  if (!result.ok()) {
    std::cerr << "error: " << result.status().message() << '\n';
    return 1;
  }
  std::cout << result->dump() << '\n';
  return 0;
}

}  // namespace
}  // namespace bulkhead::api_load

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for a malformed option definition.
int main(int argument_count, char** arguments) {
  return bulkhead::api_load::run_main(argument_count, arguments);
}
