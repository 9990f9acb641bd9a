#include <functional>

#include "common/files.h"
#include "workloads.h"

namespace bulkhead::api_load {
namespace {

constexpr int kMaxAttemptCount = 20;

class Bulk {
 public:
  Bulk(EventLoop& loop, const Target& target, const BulkOptions& options)
      : loop_(loop),
        target_(target),
        options_(options),
        client_(target.create_client(loop, 0, options.concurrency)) {}

  Result<Json> run() {
    const Time started_at = loop_.get_time();
    for (std::size_t index = 0; index < options_.concurrency; ++index) create_next_volume();
    loop_.run();
    BULKHEAD_RETURN_IF_ERROR(error_);
    Json result = statistics_.summarize(false);
    result["volume_count"] = options_.volume_count;
    result["seconds"] = to_seconds(loop_.get_time() - started_at);
    if (!options_.output_path.empty()) {
      std::string lines;
      for (const auto& [index, attachment] : attachments_) lines += attachment.dump() + "\n";
      BULKHEAD_RETURN_IF_ERROR(write_file_atomically(options_.output_path, lines));
    }
    return result;
  }

 private:
  using ReplyCallback = std::function<void(const HttpResponse&)>;

  void create_next_volume() {
    if (started_count_ == options_.volume_count) return;
    const std::size_t index = started_count_++;
    const std::string name = options_.name_prefix + std::to_string(index);
    send_call(target_.make_request("POST", make_collection_path(options_.zone),
                                   {{"name", name}, {"size_bytes", options_.size_bytes}},
                                   fmt::format("{}-{}", run_id_, index)),
              [this, index, name](const HttpResponse&) {
                options_.output_path.empty() ? finish_volume() : attach_volume(index, name);
              });
  }

  void attach_volume(std::size_t index, const std::string& name) {
    const std::string path = fmt::format("{}/{}/attach", make_collection_path(options_.zone), name);
    send_call(target_.make_request("POST", path, {{"host", options_.host}}),
              [this, index](const HttpResponse& response) {
                attachments_.emplace(index, Json::parse(response.body));
                finish_volume();
              });
  }

  void finish_volume() {
    ++finished_count_ == options_.volume_count ? loop_.stop() : create_next_volume();
  }

  void send_call(const HttpRequest& request, const ReplyCallback& on_success, int attempt = 1) {
    client_->send(request, kRequestTimeout,
                  [=, this, sent_at = loop_.get_time()](const Result<HttpResponse>& response) {
                    statistics_.record_call(response, loop_.get_time() - sent_at);
                    if (is_stop_requested()) return stop_with_error("interrupted by a signal");
                    if (is_success(response)) return on_success(*response);
                    const std::optional<Duration> delay = get_retry_delay(response);
                    if (!delay || attempt == kMaxAttemptCount) {
                      return stop_with_error(describe_error(response));
                    }
                    loop_.schedule(*delay,
                                   [=, this] { send_call(request, on_success, attempt + 1); });
                  });
  }

  void stop_with_error(const std::string& cause) {
    error_.Update(
        make_error(StatusCode::kAborted, "stopped after {} volumes: {}", finished_count_, cause));
    loop_.stop();
  }

  EventLoop& loop_;
  const Target& target_;
  const BulkOptions& options_;
  const std::string run_id_ = generate_run_id();
  std::unique_ptr<HttpClient> client_;
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  std::map<std::size_t, Json> attachments_;
  CallStatistics statistics_;
  Status error_;
};

}  // namespace

Result<Json> run_bulk(const Target& target, const BulkOptions& options) {
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  return Bulk(*loop, target, options).run();
}

}  // namespace bulkhead::api_load
