#include "coordination/feature_level_monitor.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "coordination/shared_keys.h"

namespace bulkhead {
namespace {

constexpr Duration kMonitorTimeout = std::chrono::seconds(3);

}  // namespace

std::string format_feature_level(FeatureLevel level) { return std::to_string(to_number(level)); }

std::optional<FeatureLevel> parse_feature_level(std::string_view text) {
  std::uint32_t number = 0;
  if (!absl::SimpleAtoi(std::string(text), &number) || number == 0) return std::nullopt;
  return to_feature_level(number);
}

Status check_zone_level(FeatureLevel level) {
  if (level < kOldestFeatureLevel) {
    return make_error(StatusCode::kFailedPrecondition, "the zone has feature level {}: {}",
                      to_number(level), kUpgradeAdvice);
  }
  if (level <= kNewestFeatureLevel) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the zone has feature level {} and this program supports level {}: upgrade it",
                    to_number(level), to_number(kNewestFeatureLevel));
}

FeatureLevelMonitor::FeatureLevelMonitor(Runtime& runtime, Etcd& etcd, std::string support_key,
                                         absl::AnyInvocable<void(FeatureLevel)> on_level)
    : etcd_(etcd),
      support_key_(std::move(support_key)),
      on_level_(std::move(on_level)),
      timer_(runtime) {
  timer_.start(Duration::zero(), [this] { poll_level(); });
}

void FeatureLevelMonitor::poll_level() {
  etcd_.read_range({.start_key = kFormatKey}, kMonitorTimeout,
                   scope_.wrap([this](const Result<Etcd::RangeReply>& reply) {
                     timer_.start(kPollInterval, [this] { poll_level(); });
                     if (!reply.ok()) return;
                     const std::optional<FeatureLevel> level =
                         reply->entries.empty() ? std::nullopt
                                                : parse_feature_level(reply->entries[0].value);
                     level ? handle_level(*level) : on_level_(kOldestFeatureLevel);
                   }));
}

void FeatureLevelMonitor::handle_level(FeatureLevel level) {
  if (const Status status = check_zone_level(level);
      std::exchange(level_, level) != level && !status.ok()) {
    spdlog::error("{}", get_message(status));
  }
  if (level < kNewestFeatureLevel) {
    etcd_.commit({.operations = {{support_key_, format_feature_level(kNewestFeatureLevel)}}},
                 kMonitorTimeout, [](const Result<Etcd::TransactionReply>&) {});
  }
  on_level_(level);
}

}  // namespace bulkhead
