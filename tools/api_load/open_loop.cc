#include <array>
#include <deque>

#include "workloads.h"

namespace bulkhead::api_load {
namespace {

enum Step : std::size_t { kCreate, kAttach, kShow, kDetach, kDelete, kStepCount };
constexpr std::array<const char*, kStepCount> kStepNames = {"create", "attach", "show", "detach",
                                                            "delete"};
constexpr Duration kCleanupTimeout = std::chrono::seconds(10);

class OpenLoop {
 public:
  OpenLoop(EventLoop& loop, const Target& target, const OpenLoopOptions& options)
      : loop_(loop), target_(target), options_(options), timer_(loop) {
    for (std::size_t index = 0; index < target.get_instance_count(); ++index) {
      clients_.push_back(target.create_client(loop, index, options.connection_count));
    }
  }

  Result<Json> run() {
    BULKHEAD_RETURN_IF_ERROR(open_connections());
    const WallTime started_at = loop_.get_wall_time();
    start_time_ = loop_.get_time();
    send_due_calls();
    loop_.run();
    const std::size_t abandoned_count = ready_volumes_.size();

    CallStatistics total;
    Json operations;
    for (std::size_t step = 0; step < kStepCount; ++step) {
      total.merge(statistics_by_step_[step]);
      operations[kStepNames[step]] = statistics_by_step_[step].summarize(true);
    }
    Json result = total.summarize(true);
    result["calls_per_second"] = options_.calls_per_second;
    result["start_unix_seconds"] = to_seconds(started_at.time_since_epoch());
    result["abandoned_volume_count"] = abandoned_count;
    result["operations"] = operations;
    result["timeline"] = Json::array();
    for (const auto& [second, statistics] : statistics_by_second_) {
      result["timeline"].push_back(statistics.summarize(true));
      result["timeline"].back()["second"] = second;
    }
    return result;
  }

 private:
  struct Volume {
    std::uint64_t index = 0;
    std::size_t next_step = kCreate;
  };

  // The callers are established ones: their handshakes precede the measurement.
  Status open_connections() {
    Status status;
    std::size_t pending_count = clients_.size() * options_.connection_count;
    for (std::size_t index = 0; index < pending_count; ++index) {
      clients_[index % clients_.size()]->send(target_.make_request("GET", "/healthz"),
                                              kRequestTimeout,
                                              [&](const Result<HttpResponse>& response) {
                                                status.Update(response.status());
                                                if (--pending_count == 0) loop_.stop();
                                              });
    }
    loop_.run();
    return status;
  }

  void send_due_calls() {
    while (true) {
      const double offset_seconds = static_cast<double>(sent_count_) / options_.calls_per_second;
      if (offset_seconds >= options_.duration_seconds || is_stop_requested()) break;
      const Time scheduled_at = start_time_ + from_seconds(offset_seconds);
      const Time now = loop_.get_time();
      if (scheduled_at > now) return timer_.start(scheduled_at - now, [this] { send_due_calls(); });
      ++sent_count_;
      if (ready_volumes_.empty()) ready_volumes_.push_back({volume_count_++});
      send_next_call(scheduled_at);
    }
    clean_up(loop_.get_time() + kCleanupTimeout);
  }

  // Finishes the volumes that remain, unmeasured.
  void clean_up(Time deadline) {
    const bool has_time = loop_.get_time() < deadline;
    if (in_flight_count_ == 0 && (ready_volumes_.empty() || !has_time)) return loop_.stop();
    while (has_time && !ready_volumes_.empty() && in_flight_count_ < options_.connection_count) {
      send_next_call(std::nullopt);
    }
    timer_.start(std::chrono::milliseconds(10), [this, deadline] { clean_up(deadline); });
  }

  void send_next_call(std::optional<Time> scheduled_at) {
    Volume volume = ready_volumes_.front();
    ready_volumes_.pop_front();
    ++in_flight_count_;
    clients_[sent_count_ % clients_.size()]->send(
        make_step_request(volume), kRequestTimeout,
        [this, volume, scheduled_at](const Result<HttpResponse>& response) mutable {
          --in_flight_count_;
          if (scheduled_at) record_call(volume.next_step, *scheduled_at, response);
          if (is_success(response) ? ++volume.next_step < kStepCount
                                   : get_retry_delay(response).has_value()) {
            ready_volumes_.push_back(volume);
          }
        });
  }

  void record_call(std::size_t step, Time scheduled_at, const Result<HttpResponse>& response) {
    const Duration latency = loop_.get_time() - scheduled_at;
    statistics_by_step_[step].record_call(response, latency);
    statistics_by_second_[to_milliseconds(scheduled_at - start_time_) / 1000].record_call(response,
                                                                                          latency);
  }

  [[nodiscard]] HttpRequest make_step_request(const Volume& volume) const {
    const std::string name = fmt::format("rate-{}-{}", run_id_, volume.index);
    const std::string key = fmt::format("{}-{}", name, kStepNames[volume.next_step]);
    const std::string collection =
        make_collection_path(options_.zones[volume.index % options_.zones.size()]);
    const std::string path = collection + "/" + name;
    switch (volume.next_step) {
      case kCreate:
        return target_.make_request("POST", collection,
                                    {{"name", name}, {"size_bytes", options_.size_bytes}}, key);
      case kAttach:
        return target_.make_request("POST", path + "/attach", {{"host", run_id_}}, key);
      case kShow:
        return target_.make_request("GET", path);
      case kDetach:
        return target_.make_request("POST", path + "/detach", {{"host", run_id_}}, key);
      default:
        return target_.make_request("DELETE", path + "?purge=true", nullptr, key);
    }
  }

  EventLoop& loop_;
  const Target& target_;
  const OpenLoopOptions& options_;
  const std::string run_id_ = generate_run_id();
  std::vector<std::unique_ptr<HttpClient>> clients_;
  Timer timer_;
  Time start_time_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t volume_count_ = 0;
  std::size_t in_flight_count_ = 0;
  std::deque<Volume> ready_volumes_;  // Those with no call in flight.
  std::array<CallStatistics, kStepCount> statistics_by_step_;
  std::map<std::int64_t, CallStatistics> statistics_by_second_;
};

}  // namespace

Result<Json> run_open_loop(const Target& target, const OpenLoopOptions& options) {
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  return OpenLoop(*loop, target, options).run();
}

}  // namespace bulkhead::api_load
