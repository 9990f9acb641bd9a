#include "controller/status/volume_queries.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "controller/status/zone_views.h"
#include "controller/volumes/label_matching.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

constexpr int kDefaultPageSize = 100;
constexpr std::uint32_t kMaxPageSize = 1000;
// A page also ends once it has this many segments, or has examined this many pairs.
constexpr int kMaxPageSegmentCount = 4096;
constexpr std::size_t kMaxExaminedPairCount = 10'000;

class VolumeMatcher {
 public:
  VolumeMatcher(const ZoneState& zone, const pb::VolumeFilter& filter)
      : zone_(zone),
        filter_(filter),
        search_(absl::AsciiStrToLower(filter.search())),
        node_ids_(list_named_nodes(zone, filter.server_name())) {}

  static std::vector<NodeId> list_named_nodes(const ZoneState& zone, const std::string& name) {
    std::vector<NodeId> ids;
    if (name.empty()) return ids;
    for (const auto& [id, node] : zone.nodes.get_nodes()) {
      if (node.get_member().server_name() == name) ids.push_back(id);
    }
    return ids;
  }

  bool matches(const pb::VolumeRecord& volume) {
    const std::vector<const pb::VolumeRecord*> pairs = list_pairs(zone_.volumes, volume);
    examined_count_ += pairs.size();
    const auto holds_for_a_pair = [&](auto predicate) {
      return std::ranges::any_of(pairs,
                                 [&](const auto* pair) { return (this->*predicate)(*pair); });
    };
    const bool lacks_pair = volume.has_layout() && pairs.size() < count_segments(volume.layout());
    return (search_.empty() || contains_search(volume.name()) || contains_search(volume.tenant()) ||
            contains_search(volume.attached_host())) &&
           (filter_.label().empty() || matches_label(volume)) &&
           (filter_.host().empty() || holds_for_a_pair(&VolumeMatcher::is_on_host)) &&
           (filter_.server_name().empty() || holds_for_a_pair(&VolumeMatcher::is_on_server)) &&
           (!filter_.is_unhealthy() || lacks_pair ||
            find_unconfirmed_pair(zone_.volumes, volume) != nullptr ||
            holds_for_a_pair(&VolumeMatcher::is_unhealthy));
  }
  [[nodiscard]] std::size_t get_examined_count() const { return examined_count_; }

 private:
  [[nodiscard]] bool contains_search(const std::string& text) const {
    return absl::AsciiStrToLower(text).find(search_) != std::string::npos;
  }
  [[nodiscard]] bool matches_label(const pb::VolumeRecord& volume) const {
    const std::string_view text = filter_.label();
    const std::size_t separator = text.find('=');
    if (separator == std::string_view::npos) return has_label(volume, text, std::nullopt);
    return has_label(volume, text.substr(0, separator), text.substr(separator + 1));
  }
  // Both hosts of a migration have the volume, each until the fence of its detach holds.
  [[nodiscard]] bool is_on_host(const pb::VolumeRecord& pair) const {
    const pb::VolumeOperation* fence = find_operation(pair, pb::VolumeOperation::kFence);
    const pb::Attachment& attachment = pair.attachment();
    return pair.attached_host() == filter_.host() ||
           (attachment.number() == pair.attachment_number() &&
            attachment.peer().host() == filter_.host()) ||
           (fence != nullptr && fence->fence().host() == filter_.host());
  }
  [[nodiscard]] bool is_on_server(const pb::VolumeRecord& pair) const {
    return std::ranges::any_of(node_ids_, [&](NodeId id) { return is_member(pair, id); });
  }
  [[nodiscard]] bool is_unhealthy(const pb::VolumeRecord& pair) const {
    return !are_members_healthy(zone_, pair) ||
           zone_.stalls.find_stall(pair, /*are_members_healthy=*/true) != nullptr;
  }

  const ZoneState& zone_;
  const pb::VolumeFilter& filter_;
  const std::string search_;
  const std::vector<NodeId> node_ids_;
  std::size_t examined_count_ = 0;
};

// A volume's name before any rename, and its id. It does not change between two pages.
using ListingKey = std::pair<std::string, VolumeId>;

// `text` is "<name> <id>".
ListingKey parse_listing_key(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, ' ');
  std::uint64_t id = 0;
  return {parts.first, VolumeId(absl::SimpleAtoi(parts.second, &id) ? id : 0)};
}

// The first key that is not below `key`. A renamed volume also occurs under its present name.
std::optional<ListingKey> find_listing_key(const VolumeTable::TenantUsage& usage,
                                           const ListingKey& key) {
  std::optional<ListingKey> first;
  for (const auto* keys : {&usage.names_and_ids, &usage.renamed_volumes}) {
    const auto entry = keys->lower_bound(key);
    if (entry != keys->end() && (!first || *entry < *first)) first = *entry;
  }
  return first;
}

using Scores = absl::flat_hash_map<VolumeId, double>;

Scores score_volumes(const ZoneState& zone, const pb::ListTopVolumes& request) {
  Scores scores;
  const auto add_rates = [&](const ActivityTable::ActivePair& pair) {
    scores[pair.volume_id] +=
        request.order() == pb::ListTopVolumes::IOPS
            ? pair.rates.read_iops() + pair.rates.write_iops()
            : pair.rates.read_bytes_per_second() + pair.rates.write_bytes_per_second();
  };
  const auto add_wait = [&](VolumeId id) {
    const pb::VolumeRecord* pair = zone.volumes.find(id);
    if (pair == nullptr || pair->is_deleted()) return;
    if (const auto* stall = zone.stalls.find_stall(*pair, are_members_healthy(zone, *pair))) {
      double& score = scores[get_owner_id(*pair)];
      score = std::max(score, to_seconds(zone.stalls.get_wait(*stall)));
    }
  };
  const bool is_by_wait = request.order() == pb::ListTopVolumes::WAIT;
  if (request.server_name().empty()) {
    if (!is_by_wait) zone.activity.visit_active_pairs(add_rates);
    if (is_by_wait) std::ranges::for_each(zone.stalls.list_reported_volumes(), add_wait);
  }
  for (const NodeId node_id : VolumeMatcher::list_named_nodes(zone, request.server_name())) {
    for (const VolumeId id : zone.volumes.get_node_usage(node_id).volume_ids) {
      if (is_by_wait) {
        add_wait(id);
      } else if (const auto* pair = zone.activity.find_active_pair(id)) {
        add_rates(*pair);
      }
    }
  }
  return scores;
}

}  // namespace

pb::VolumePage list_volumes(const ZoneState& zone, const pb::ControllerRequest& request) {
  const pb::ListVolumes& list = request.list_volumes();
  const int page_size = list.page_size() == 0
                            ? kDefaultPageSize
                            : static_cast<int>(std::min(list.page_size(), kMaxPageSize));
  // The token is "<key>:<tenant>" of the next volume; a key has no colon.
  const std::size_t colon = list.page_token().find(':');
  const ListingKey first_key = parse_listing_key(list.page_token().substr(0, colon));
  std::string first_tenant = colon == std::string::npos ? "" : list.page_token().substr(colon + 1);
  const bool is_one_tenant = !request.is_operator() || !list.filter().tenant().empty();
  if (is_one_tenant)
    first_tenant = request.is_operator() ? list.filter().tenant() : request.tenant();

  pb::VolumePage page;
  page.set_is_filtered(true);
  page.set_is_incomplete(zone.may_lack_volumes());
  VolumeMatcher matcher(zone, list.filter());
  int segment_count = 0;
  std::size_t skipped_count = 0;
  const auto& tenants = zone.volumes.get_tenants();
  for (auto tenant = tenants.lower_bound(first_tenant); tenant != tenants.end(); ++tenant) {
    const bool is_first = tenant->first == first_tenant;
    if (!is_first && is_one_tenant) break;
    for (std::optional<ListingKey> key =
             find_listing_key(tenant->second, is_first ? first_key : ListingKey());
         key; key = find_listing_key(tenant->second, {key->first, key->second + 1})) {
      if (page.volumes_size() == page_size || segment_count >= kMaxPageSegmentCount ||
          matcher.get_examined_count() + skipped_count >= kMaxExaminedPairCount) {
        page.set_next_page_token(fmt::format("{} {}:{}", key->first, key->second, tenant->first));
        return page;
      }
      const pb::VolumeRecord& record = *zone.volumes.find(key->second);
      if (!record.listing_name().empty() && record.listing_name() != key->first) {
        ++skipped_count;
        continue;
      }
      if (!matcher.matches(record)) continue;
      *page.add_volumes() = describe_volume(zone, record, ClientRole::kNone);
      segment_count += page.volumes().rbegin()->segments_size();
    }
  }
  return page;
}

pb::VolumePage list_top_volumes(const ZoneState& zone, const pb::ListTopVolumes& request) {
  const Scores scores = score_volumes(zone, request);
  std::vector<std::pair<VolumeId, double>> top(
      std::min<std::size_t>({scores.size(), request.limit(), kMaxPageSize}));
  std::ranges::partial_sort_copy(scores, top, [](const auto& left, const auto& right) {
    return std::tie(left.second, left.first) > std::tie(right.second, right.first);
  });
  pb::VolumePage page;
  for (const auto& [id, score] : top) {
    const pb::VolumeRecord* record = zone.volumes.find(id);
    if (record == nullptr || record->is_deleted()) continue;
    *page.add_volumes() = describe_volume(zone, *record, ClientRole::kNone);
  }
  return page;
}

pb::UsagePage list_usage(const ZoneState& zone, const pb::ControllerRequest& request) {
  pb::UsagePage page;
  const auto add_entry = [&](const std::string& tenant) {
    const VolumeTable::TenantUsage& usage = zone.volumes.get_tenant_usage(tenant);
    const ActivityTable::TenantTotals totals = zone.activity.get_tenant_totals(tenant);
    pb::UsagePage::Entry& entry = *page.add_entries();
    entry.set_tenant(tenant);
    entry.set_volume_count(usage.names_and_ids.size());
    entry.set_size_bytes(usage.provisioned_bytes);
    entry.set_snapshot_bytes(zone.snapshot_usages.get_tenant_bytes(tenant));
    entry.set_charged_bytes(usage.size_bytes + entry.snapshot_bytes());
    entry.set_used_bytes(totals.stored_bytes);
    entry.set_unmeasured_pair_count(usage.pair_count - totals.pair_count);
  };
  const std::string& selected =
      request.is_operator() ? request.list_usage().tenant() : request.tenant();
  if (!request.is_operator() || !selected.empty()) {
    add_entry(selected);
    return page;
  }
  const auto& tenants = zone.volumes.get_tenants();
  auto tenant = tenants.lower_bound(request.list_usage().page_token());
  for (; tenant != tenants.end() && std::cmp_less(page.entries_size(), kMaxPageSize); ++tenant) {
    add_entry(tenant->first);
  }
  if (tenant != tenants.end()) page.set_next_page_token(tenant->first);
  return page;
}

Result<pb::EventPage> list_events(const ZoneState& zone, VolumeId volume_id,
                                  const pb::ListEvents& request) {
  BULKHEAD_ASSIGN_OR_RETURN(page, zone.events.list_events(volume_id, request));
  for (pb::EventPage::Entry& entry : *page.mutable_entries()) {
    entry.set_server_name(zone.nodes.get_server_name(NodeId(entry.event().node_id())));
    entry.set_other_server_name(zone.nodes.get_server_name(NodeId(entry.event().other_node_id())));
    if (const pb::VolumeRecord* record = zone.volumes.find(VolumeId(entry.event().volume_id()))) {
      entry.set_volume_name(record->name());
      entry.set_tenant(record->tenant());
    }
  }
  return std::move(page);
}

}  // namespace bulkhead
