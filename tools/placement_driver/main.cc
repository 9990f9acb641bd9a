// Drives the placement-outage scenario, and prints the results as one JSON object.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "tools/placement_driver/driver.h"

namespace bulkhead::placement_driver {

Result<std::shared_ptr<TlsContext>> load_tls(const std::filesystem::path& tls_directory) {
  return TlsContext::load(
      {tls_directory / "ca.pem", tls_directory / "certificate.pem", tls_directory / "key.pem"});
}

Result<std::unique_ptr<Network>> create_network(EventLoop& loop,
                                                const std::filesystem::path& tls_directory) {
  BULKHEAD_ASSIGN_OR_RETURN(tls, load_tls(tls_directory));
  return create_tcp_network(loop, tls, Encryption::kBetweenMachines);
}

namespace {

int run_main(int argument_count, char** arguments) {
  CLI::App app("Drives the placement-outage scenario on a test cluster.");
  app.require_subcommand(1);

  BacklogOptions backlog;
  CLI::App* backlog_command =
      app.add_subcommand("backlog", "Meet a starting placement service with queued requests");
  backlog_command->add_option("--zone", backlog.zone)->required();
  backlog_command->add_option("--addresses", backlog.addresses)->required()->delimiter(',');
  backlog_command->add_option("--tls-directory", backlog.tls_directory)->required();
  backlog_command->add_option("--reports", backlog.report_file)->required();
  backlog_command->add_option("--count", backlog.request_count);

  RaceOptions race;
  CLI::App* race_command =
      app.add_subcommand("race", "Grant conflicting copies, in place of a stopped placement");
  race_command->add_option("--zone", race.zone)->required();
  race_command->add_option("--etcd", race.etcd_addresses)->required()->delimiter(',');
  race_command->add_option("--address", race.address)->required();
  race_command->add_option("--tls-directory", race.tls_directory)->required();
  race_command->add_option("--servers", race.server_count)->required();
  race_command->add_option("--bytes-per-second", race.bytes_per_second)->required();
  race_command->add_option("--count", race.race_count);
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);  // Standard output is for the result.

  const auto result = [&]() -> Result<nlohmann::json> {
    BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
    return backlog_command->parsed() ? run_backlog(*loop, backlog) : run_races(*loop, race);
  }();
  if (!result.ok()) {
    std::cerr << "error: " << result.status().message() << '\n';
    return 1;
  }
  std::cout << *result << '\n';
  return 0;
}

}  // namespace
}  // namespace bulkhead::placement_driver

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception should abort.
int main(int argument_count, char** arguments) {
  return bulkhead::placement_driver::run_main(argument_count, arguments);
}
