#pragma once

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api_client/client_config.h"
#include "http/client.h"

namespace bulkhead::api_load {

using Json = nlohmann::ordered_json;

// Longer than the API's own default, so that its error arrives first.
inline constexpr Duration kRequestTimeout = std::chrono::seconds(15);

// The API that a client.toml names.
class Target {
 public:
  Target(ClientConfig config, std::shared_ptr<TlsContext> tls)
      : config_(std::move(config)), tls_(std::move(tls)) {}

  // `index` spreads clients over the API's instances.
  [[nodiscard]] std::unique_ptr<HttpClient> create_client(EventLoop& loop, std::size_t index,
                                                          std::size_t connection_count) const;
  [[nodiscard]] HttpRequest make_request(std::string method, std::string path,
                                         const Json& body = nullptr,
                                         const std::string& idempotency_key = "") const;
  [[nodiscard]] std::size_t get_instance_count() const { return config_.api_addresses.size(); }

 private:
  ClientConfig config_;
  std::shared_ptr<TlsContext> tls_;
};

// The outcomes and latencies of calls.
class CallStatistics {
 public:
  void record_call(const Result<HttpResponse>& response, Duration latency);
  void merge(const CallStatistics& other);
  // With `errors_are_misses`, a call that did not succeed has an infinite latency, and a percentile
  // that falls on one is null.
  [[nodiscard]] Json summarize(bool errors_are_misses) const;

 private:
  std::vector<Duration> success_latencies_;
  std::vector<Duration> error_latencies_;
  std::map<std::string, std::uint64_t> count_by_status_;
  std::uint64_t missing_retry_after_count_ = 0;
  std::string first_error_;
};

bool is_success(const Result<HttpResponse>& response);
// Empty if the call succeeded or must not be repeated.
std::optional<Duration> get_retry_delay(const Result<HttpResponse>& response);
std::string describe_error(const Result<HttpResponse>& response);

std::string make_collection_path(const std::string& zone);
// Unique to one run, for names and idempotency keys.
std::string generate_run_id();

// SIGTERM or SIGINT then ends a run early, with its results.
void install_stop_handler();
bool is_stop_requested();

}  // namespace bulkhead::api_load
