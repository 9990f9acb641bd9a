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
                     if (!reply.ok() || reply->entries.empty()) return;
                     if (const auto level = parse_feature_level(reply->entries[0].value)) {
                       handle_level(*level);
                     }
                   }));
}

void FeatureLevelMonitor::handle_level(FeatureLevel level) {
  if (std::exchange(level_, level) != level && level > kNewestFeatureLevel) {
    spdlog::error("the zone has feature level {} and this program supports level {}: upgrade it",
                  to_number(level), to_number(kNewestFeatureLevel));
  }
  if (level < kNewestFeatureLevel) {
    etcd_.commit({.operations = {{support_key_, format_feature_level(kNewestFeatureLevel)}}},
                 kMonitorTimeout, [](const Result<Etcd::TransactionReply>&) {});
  }
  on_level_(level);
}

}  // namespace bulkhead
