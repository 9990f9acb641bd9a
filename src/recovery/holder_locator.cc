#include "recovery/holder_locator.h"

#include "common/injected_bug.h"
#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

constexpr Duration kListLifetime = std::chrono::seconds(10);
constexpr Duration kRequestInterval = std::chrono::seconds(4);
constexpr Duration kSearchLifetime = std::chrono::minutes(1);

}  // namespace

bool HolderLocator::locate_holders(PairId id, Time min_time) {
  if (!handlers_.is_supported_by_zone() || is_bug_injected("skip_holder_search")) return true;
  const Time now = runtime_.get_time();
  Search& search = searches_[id];
  if (search.complete_as_of >= std::max(min_time, now - kListLifetime)) return true;
  if (search.pending_since && now < search.requested_at + kRequestInterval) return false;
  if (!search.pending_since) search.pending_since = now;
  search.requested_at = now;
  unsent_ids_.push_back(id);
  request_timer_.start(Duration::zero(), [this] { send_request(); });
  return false;
}

std::span<const pb::Member> HolderLocator::get_holders(PairId id) const {
  const auto search = searches_.find(id);
  if (search == searches_.end()) return {};
  return search->second.holders;
}

void HolderLocator::send_request() {
  pb::NodeToController message;
  for (const PairId id : std::exchange(unsent_ids_, {}))
    message.mutable_holder_request()->add_volume_ids(id);
  handlers_.send_to_controller(message);
  std::erase_if(searches_, [now = runtime_.get_time()](const auto& entry) {
    return now > entry.second.requested_at + kSearchLifetime;
  });
}

void HolderLocator::handle_message(const pb::ControllerToNode& message) {
  if (message.has_holder_survey()) return answer_survey(message.holder_survey());
  const auto entry = searches_.find(PairId(message.holder_list().volume_id()));
  if (entry == searches_.end()) return;
  Search& search = entry->second;
  const std::optional<Time> requested_at = std::exchange(search.pending_since, std::nullopt);
  if (requested_at && message.holder_list().is_complete()) search.complete_as_of = *requested_at;
  search.holders.clear();
  for (const pb::Member& holder : message.holder_list().holders()) {
    if (holder.node_id() != store_.get_node_id()) search.holders.push_back(holder);
  }
  handlers_.on_holders();
}

void HolderLocator::answer_survey(const pb::HolderSurvey& survey) {
  pb::NodeToController message;
  message.mutable_holder_survey()->set_number(survey.number());
  for (const PairId id : convert_integers<PairId>(survey.volume_ids())) {
    if (!list_images(store_, replicas_, id).empty())
      message.mutable_holder_survey()->add_volume_ids(id);
  }
  handlers_.send_to_controller(message);
}

}  // namespace bulkhead
