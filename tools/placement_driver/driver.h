#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "io/tcp_network.h"

namespace bulkhead::placement_driver {

// `tls_directory` holds a daemon's ca.pem, certificate.pem and key.pem.
Result<std::shared_ptr<TlsContext>> load_tls(const std::filesystem::path& tls_directory);
Result<std::unique_ptr<Network>> create_network(EventLoop& loop,
                                                const std::filesystem::path& tls_directory);

struct BacklogOptions {
  std::string zone;
  std::vector<std::string> addresses;
  std::filesystem::path tls_directory;  // A controller's.
  // One JSON line for each stopped server: {"tls_directory": ..., "report": a NodeReport}.
  std::filesystem::path report_file;
  std::size_t request_count = 200'000;
};

// Waits for a placement leader, then sends it all requests at once: half are repeats of the
// reports, half are creates, of which a quarter have expired and the rest come three times each.
Result<nlohmann::json> run_backlog(EventLoop& loop, const BacklogOptions& options);

struct RaceOptions {
  std::string zone;
  std::vector<std::string> etcd_addresses;
  std::string address;
  std::filesystem::path tls_directory;  // A placement's.
  std::size_t server_count = 0;
  std::size_t race_count = 10'000;
  std::uint64_t bytes_per_second = 0;  // Of all copies together.
};

// Stands in for two placement leaders that disagree. For each volume it has both members copy to
// different targets at the same time, each in order to replace the other.
Result<nlohmann::json> run_races(EventLoop& loop, const RaceOptions& options);

}  // namespace bulkhead::placement_driver
