#include <future>
#include <list>

#include "workloads.h"

namespace bulkhead::api_load {
namespace {

// After a call that needs no retry, so that a healthy zone is not flooded.
constexpr Duration kThinkTime = std::chrono::seconds(2);
constexpr Duration kStopCheckInterval = std::chrono::milliseconds(100);

struct StormStatistics {
  CallStatistics all_calls;
  // Calls on a connection that was already open, whose latency is the API's and no handshake's.
  CallStatistics established_calls;
  // From each caller's start, with its handshake and any failed attempts.
  CallStatistics first_answers;
};

class Caller {
 public:
  Caller(EventLoop& loop, const Target& target, const RetryStormOptions& options,
         const std::string& run_id, std::size_t index, StormStatistics& statistics)
      : loop_(loop),
        options_(options),
        statistics_(statistics),
        client_(target.create_client(loop, index, 1)),
        timer_(loop) {
    const std::string name = fmt::format("storm-{}-{}", run_id, index);
    const std::string collection = make_collection_path(options.zone);
    requests_ = {
        target.make_request("POST", collection, {{"name", name}, {"size_bytes", kBlockSize}}, name),
        target.make_request("POST", fmt::format("{}/{}/attach", collection, name),
                            {{"host", run_id}, {"agent_id", run_id}})};
    sent_count_ = index;
    send_call();
  }

 private:
  void send_call() {
    client_->send(requests_[sent_count_++ % requests_.size()], kRequestTimeout,
                  [this, sent_at = loop_.get_time()](const Result<HttpResponse>& response) {
                    record_call(response, loop_.get_time() - sent_at);
                    timer_.start(choose_delay(response), [this] { send_call(); });
                  });
  }

  void record_call(const Result<HttpResponse>& response, Duration latency) {
    statistics_.all_calls.record_call(response, latency);
    if (is_connected_) statistics_.established_calls.record_call(response, latency);
    is_connected_ = response.ok();
    if (is_connected_ && !std::exchange(was_answered_, true)) {
      statistics_.first_answers.record_call(response, loop_.get_time() - started_at_);
    }
  }

  [[nodiscard]] Duration choose_delay(const Result<HttpResponse>& response) const {
    const std::optional<Duration> delay = get_retry_delay(response);
    if (delay && response.ok() && options_.ignores_retry_after) return Duration::zero();
    return delay.value_or(kThinkTime);
  }

  EventLoop& loop_;
  const RetryStormOptions& options_;
  StormStatistics& statistics_;
  std::unique_ptr<HttpClient> client_;
  std::vector<HttpRequest> requests_;
  Timer timer_;
  Time started_at_ = loop_.get_time();
  std::size_t sent_count_ = 0;
  bool is_connected_ = false;
  bool was_answered_ = false;
};

void stop_loop_at(EventLoop& loop, Timer& timer, Time deadline) {
  if (loop.get_time() >= deadline || is_stop_requested()) return loop.stop();
  timer.start(kStopCheckInterval,
              [&loop, &timer, deadline] { stop_loop_at(loop, timer, deadline); });
}

Result<StormStatistics> run_callers(const Target& target, const RetryStormOptions& options,
                                    const std::string& run_id, std::size_t thread_index) {
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create({.busy_poll_limit = Duration::zero()}));
  StormStatistics statistics;
  std::list<Caller> callers;
  for (std::size_t index = thread_index * options.caller_count / options.thread_count;
       index < (thread_index + 1) * options.caller_count / options.thread_count; ++index) {
    callers.emplace_back(*loop, target, options, run_id, index, statistics);
  }
  Timer stop_timer(*loop);
  stop_loop_at(*loop, stop_timer, loop->get_time() + from_seconds(options.duration_seconds));
  loop->run();
  return statistics;
}

}  // namespace

Result<Json> run_retry_storm(const Target& target, const RetryStormOptions& options) {
  const std::string run_id = generate_run_id();
  std::vector<std::future<Result<StormStatistics>>> threads;
  threads.reserve(options.thread_count);
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    threads.push_back(std::async(
        std::launch::async, [&, index] { return run_callers(target, options, run_id, index); }));
  }
  StormStatistics total;
  for (auto& thread : threads) {
    BULKHEAD_ASSIGN_OR_RETURN(statistics, thread.get());
    total.all_calls.merge(statistics.all_calls);
    total.established_calls.merge(statistics.established_calls);
    total.first_answers.merge(statistics.first_answers);
  }
  Json result = total.all_calls.summarize(false);
  result["caller_count"] = options.caller_count;
  result["first"] = total.first_answers.summarize(false);
  result["answered_caller_count"] = result["first"]["call_count"];
  result["established"] = total.established_calls.summarize(false);
  return result;
}

}  // namespace bulkhead::api_load
