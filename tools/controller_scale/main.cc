// Drives one zone's real controller, placement service and etcd with synthetic servers.
#include <absl/cleanup/cleanup.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "common/descriptor_limit.h"
#include "dev/cluster.h"
#include "tools/controller_scale/experiment.h"

namespace bulkhead {
namespace {

Status run_experiment(const ExperimentOptions& options) {
  BULKHEAD_RETURN_IF_ERROR(
      run_program({options.program, "dev", "up", "--dir", options.directory, "--zones", "1",
                   "--servers-per-zone", "2", "--server-capacity", "1GiB"})
          .status());
  BULKHEAD_ASSIGN_OR_RETURN(cluster, open_cluster(options.directory));
  const absl::Cleanup stop = [&] { stop_cluster(cluster).IgnoreError(); };
  const RegionSpec& region = cluster.get_layout().region;
  BULKHEAD_RETURN_IF_ERROR(
      cluster.stop_processes(region.list_processes(Role::kServer), std::chrono::seconds(5)));

  BULKHEAD_ASSIGN_OR_RETURN(fleet,
                            Fleet::create(cluster, options.server_count, options.thread_count));
  BULKHEAD_ASSIGN_OR_RETURN(
      api, BorrowedIdentity::open(cluster, *region.list_processes(Role::kApi).front()));
  return Experiment(options, cluster, *fleet, std::move(api)).run();
}

}  // namespace
}  // namespace bulkhead

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  bulkhead::ExperimentOptions options;
  options.program = std::filesystem::canonical("/proc/self/exe").replace_filename("bulkhead");
  CLI::App app("Measures a zone's control plane under synthetic servers");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options.directory, "A new directory for the cluster and its logs")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--servers", options.server_count)->check(CLI::Range(40, 9000));
  app.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  app.add_option("--segments", options.segment_count, "Of every hundredth volume")
      ->check(CLI::Range(1, 1024));
  app.add_option("--creates", options.create_count)->check(CLI::PositiveNumber);
  app.add_option("--failovers", options.failover_count)->check(CLI::PositiveNumber);
  app.add_option("--start-rate", options.start_rate, "Servers started per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 32));
  app.add_option("--stages", options.stages, "What to measure once the servers are connected")
      ->delimiter(',')
      ->check(CLI::IsMember(bulkhead::Experiment::list_stage_names()));
  app.add_option("--program", options.program, "The bulkhead program of the zone")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);

  bulkhead::raise_descriptor_limit();
  const bulkhead::Status status = bulkhead::run_experiment(options);
  if (!status.ok()) std::cerr << "error: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
