#include "support.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <csignal>

#include "security/crypto.h"

namespace bulkhead::api_load {
namespace {

std::atomic<bool> has_stop_signal = false;

bool is_retryable(const HttpResponse& response) {
  return response.status == 429 || response.status == 503;
}

}  // namespace

std::unique_ptr<HttpClient> Target::create_client(EventLoop& loop, std::size_t index,
                                                  std::size_t connection_count) const {
  return std::make_unique<HttpClient>(
      loop,
      HttpClientOptions{.connect = {.address = config_.api_addresses[index % get_instance_count()],
                                    .tls = tls_,
                                    .role = Role::kApi},
                        .max_connection_count = connection_count});
}

HttpRequest Target::make_request(std::string method, std::string path, const Json& body,
                                 const std::string& idempotency_key) const {
  HttpRequest request{
      std::move(method), std::move(path), {{"Authorization", "Bearer " + config_.token}}};
  if (!body.is_null()) request.body = body.dump();
  if (!idempotency_key.empty()) request.headers.emplace_back("Idempotency-Key", idempotency_key);
  return request;
}

void CallStatistics::record_call(const Result<HttpResponse>& response, Duration latency) {
  ++count_by_status_[response.ok() ? std::to_string(response->status) : "no_response"];
  if (is_success(response)) return success_latencies_.push_back(latency);
  error_latencies_.push_back(latency);
  if (first_error_.empty()) first_error_ = describe_error(response);
  if (response.ok() && is_retryable(*response) && !find_header(response->headers, "Retry-After")) {
    ++missing_retry_after_count_;
  }
}

void CallStatistics::merge(const CallStatistics& other) {
  std::ranges::copy(other.success_latencies_, std::back_inserter(success_latencies_));
  std::ranges::copy(other.error_latencies_, std::back_inserter(error_latencies_));
  for (const auto& [status, count] : other.count_by_status_) count_by_status_[status] += count;
  missing_retry_after_count_ += other.missing_retry_after_count_;
  if (first_error_.empty()) first_error_ = other.first_error_;
}

Json CallStatistics::summarize(bool errors_are_misses) const {
  std::vector<Duration> latencies = success_latencies_;
  if (!errors_are_misses) std::ranges::copy(error_latencies_, std::back_inserter(latencies));
  std::ranges::sort(latencies);
  const std::size_t call_count = success_latencies_.size() + error_latencies_.size();
  const auto get_percentile = [&](double fraction) -> Json {
    const auto rank =
        static_cast<std::size_t>(std::ceil(fraction * static_cast<double>(call_count)));
    if (rank == 0 || rank > latencies.size()) return nullptr;
    return to_seconds(latencies[rank - 1]) * 1000;
  };
  return {{"call_count", call_count},
          {"error_count", error_latencies_.size()},
          {"p50_ms", get_percentile(0.5)},
          {"p99_ms", get_percentile(0.99)},
          {"max_ms", get_percentile(1)},
          {"count_by_status", count_by_status_},
          {"missing_retry_after_count", missing_retry_after_count_},
          {"first_error", first_error_}};
}

bool is_success(const Result<HttpResponse>& response) {
  return response.ok() && response->status < 300;
}

std::optional<Duration> get_retry_delay(const Result<HttpResponse>& response) {
  if (response.ok() && !is_retryable(*response)) return std::nullopt;
  const std::string header(
      response.ok() ? find_header(response->headers, "Retry-After").value_or("") : "");
  int seconds = 0;
  return std::chrono::seconds(absl::SimpleAtoi(header, &seconds) ? seconds : 1);
}

std::string describe_error(const Result<HttpResponse>& response) {
  return response.ok() ? fmt::format("{} {}", response->status, response->body)
                       : get_message(response.status());
}

std::string make_collection_path(const std::string& zone) {
  return fmt::format("/v1/zones/{}/volumes", encode_url_component(zone));
}

std::string generate_run_id() { return absl::BytesToHexString(generate_random_bytes(6)); }

void install_stop_handler() {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { has_stop_signal = true; });
  }
}

bool is_stop_requested() { return has_stop_signal; }

}  // namespace bulkhead::api_load
