#include "daemon/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>

#include <array>
#include <mutex>
#include <string_view>
#include <utility>

#include "common/token_bucket.h"

namespace bulkhead {
namespace {

constexpr double kLinesPerSecond = 100;
constexpr double kBurstLineCount = 2000;
constexpr std::size_t kMaxMessageLength = 4096;

class StructuredSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit StructuredSink(std::shared_ptr<BackgroundWriter> writer) : writer_(std::move(writer)) {
    // A bucket starts empty, so it is dated far enough back to be full.
    const Time start = std::chrono::steady_clock::now() - std::chrono::hours(1);
    for (Limit& limit : limits_) limit.bucket.set_rate(kLinesPerSecond, kBurstLineCount, start);
  }

 private:
  struct Limit {
    TokenBucket bucket;
    std::uint64_t dropped_count = 0;
  };

  void sink_it_(const spdlog::details::log_msg& event) override {
    Limit& limit = limits_.at(event.level);
    // Whoever turns on debug output wants all of it.
    if (event.level > spdlog::level::debug) {
      const Time now = std::chrono::steady_clock::now();
      if (limit.bucket.get_delay(now) > Duration::zero()) {
        ++limit.dropped_count;
        return;
      }
      limit.bucket.consume(1, now);
    }
    const std::string_view message(event.payload.data(), event.payload.size());
    std::string fields = fmt::format("message={:?}", message.substr(0, kMaxMessageLength));
    if (limit.dropped_count > 0) {
      fields += fmt::format(" dropped_lines={}", limit.dropped_count);
    }
    spdlog::details::log_msg line = event;
    line.payload = fields;
    limit.dropped_count = writer_->try_write(line) ? 0 : limit.dropped_count + 1;
  }

  void flush_() override { writer_->flush(); }

  std::shared_ptr<BackgroundWriter> writer_;
  std::array<Limit, spdlog::level::n_levels> limits_;
};

}  // namespace

spdlog::sink_ptr apply_log_format(spdlog::sink_ptr sink) {
  sink->set_formatter(std::make_unique<spdlog::pattern_formatter>(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l process=%n %v", spdlog::pattern_time_type::utc));
  return sink;
}

std::shared_ptr<spdlog::logger> create_logger(const std::string& process_name,
                                              std::shared_ptr<BackgroundWriter> writer) {
  return std::make_shared<spdlog::logger>(process_name,
                                          std::make_shared<StructuredSink>(std::move(writer)));
}

}  // namespace bulkhead
