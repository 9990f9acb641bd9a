#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/callback_scope.h"
#include "common/status.h"
#include "io/etcd.h"
#include "io/runtime.h"
#include "protocol/feature_level.h"

namespace bulkhead {

// The form of a level in etcd.
std::string format_feature_level(FeatureLevel level);
std::optional<FeatureLevel> parse_feature_level(std::string_view text);
// Fails unless this program can serve a zone of `level`.
Status check_zone_level(FeatureLevel level);

// Follows the zone's feature level in a controller or placement service, leader or standby. While
// this program supports a higher one, it keeps rewriting `support_key` with that level. A key that
// has stopped changing proves nothing, because its process may have been downgraded.
class FeatureLevelMonitor {
 public:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(500);

  // `on_level` runs after every successful poll, with the oldest level if etcd states none.
  FeatureLevelMonitor(Runtime& runtime, Etcd& etcd, std::string support_key,
                      absl::AnyInvocable<void(FeatureLevel)> on_level);

 private:
  void poll_level();
  void handle_level(FeatureLevel level);

  Etcd& etcd_;
  const std::string support_key_;
  absl::AnyInvocable<void(FeatureLevel)> on_level_;
  std::optional<FeatureLevel> level_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
