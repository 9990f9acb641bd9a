#include "controller/nodes/feature_level_raiser.h"

#include <spdlog/spdlog.h>

#include "coordination/feature_level_monitor.h"
#include "coordination/prefix_reader.h"
#include "coordination/shared_keys.h"

namespace bulkhead {
namespace {

constexpr char kUpgradeSubject[] = "feature level";

}  // namespace

FeatureLevelRaiser::FeatureLevelRaiser(Runtime& runtime, Etcd& etcd, ZoneState& zone,
                                       std::size_t placement_count, Callback on_raised)
    : etcd_(etcd),
      zone_(zone),
      placement_count_(placement_count),
      on_raised_(std::move(on_raised)),
      timer_(runtime) {
  if (zone_.feature_level < kNewestFeatureLevel) read_announcements();
}

void FeatureLevelRaiser::read_announcements() {
  etcd_.read_range({kSupportPrefix, get_prefix_end(kSupportPrefix)}, kCheckInterval,
                   scope_.wrap([this](const Result<Etcd::RangeReply>& reply) {
                     timer_.start(kCheckInterval, [this] { read_announcements(); });
                     if (reply.ok() && previous_revision_ != 0) handle_announcements(*reply);
                     previous_revision_ = reply.ok() ? reply->revision : 0;
                   }));
}

void FeatureLevelRaiser::handle_announcements(const Etcd::RangeReply& reply) {
  if (const std::string blocker = describe_blocker(reply); !blocker.empty()) {
    return zone_.notices.post_notice(
        kUpgradeSubject,
        fmt::format("feature level {} waits for {}", to_number(kNewestFeatureLevel), blocker));
  }
  timer_.stop();
  zone_.notices.withdraw_notice(kUpgradeSubject);
  zone_.required_feature_level = kNewestFeatureLevel;
  zone_.writer.write(RecordWriter::Priority::kRequest,
                     {kFormatKey, format_feature_level(kNewestFeatureLevel)}, [this] {
                       spdlog::info("the feature level is now {}", to_number(kNewestFeatureLevel));
                       zone_.feature_level = kNewestFeatureLevel;
                       on_raised_();
                     });
}

std::size_t FeatureLevelRaiser::count_supporters(const Etcd::RangeReply& reply,
                                                 std::string_view prefix) const {
  return std::ranges::count_if(reply.entries, [&](const Etcd::Entry& entry) {
    return entry.key.starts_with(prefix) && entry.mod_revision > previous_revision_ &&
           parse_feature_level(entry.value) >= kNewestFeatureLevel;
  });
}

std::string FeatureLevelRaiser::describe_blocker(const Etcd::RangeReply& reply) const {
  // Only the servers' configurations list the controllers.
  std::size_t controller_count = 0;
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (!zone_.nodes.is_in_service(id)) continue;
    const pb::NodeDescription& description = node.record.description();
    if (to_feature_level(description.supported_feature_level()) < kNewestFeatureLevel) {
      return fmt::format("server {}: upgrade it, or remove it", description.member().server_name());
    }
    controller_count = std::max<std::size_t>(controller_count, description.controller_count());
  }
  if (controller_count == 0) return "the first server: start one";
  if (zone_.may_lack_volumes()) return "the servers that the rebuild may lack";
  if (count_supporters(reply, kControllerSupportPrefix) < controller_count) {
    return fmt::format("a controller: upgrade and start all {}", controller_count);
  }
  if (count_supporters(reply, kPlacementSupportPrefix) < placement_count_) {
    return fmt::format("a placement service: upgrade and start all {}", placement_count_);
  }
  return "";
}

}  // namespace bulkhead
