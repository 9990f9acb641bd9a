#include "controller/nodes/holder_surveyor.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr Duration kSurveyInterval = std::chrono::seconds(1);
// A node that misses it is found by a later survey.
constexpr Duration kAnswerTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxSurveyedPairCount = 256;

// Also a node that has yet to register with a new leader.
bool may_be_running(const NodeState* node) {
  return node != nullptr && !node->is_presumed_down() && !node->record.is_replaced();
}

}  // namespace

void HolderSurveyor::handle_request(NodeId sender, const pb::HolderRequest& request) {
  for (const VolumeId id : convert_integers<VolumeId>(request.volume_ids())) {
    const auto [entry, is_new] = waiting_searches_.try_emplace(id);
    entry->second.requester_ids.insert(sender);
    if (is_new) waiting_ids_.push_back(id);
  }
  if (!timer_.is_pending()) schedule_survey();
}

void HolderSurveyor::schedule_survey() {
  if (waiting_ids_.empty()) return timer_.stop();
  timer_.start(std::max(next_survey_at_ - runtime_.get_time(), Duration::zero()),
               [this] { start_survey(); });
}

void HolderSurveyor::start_survey() {
  next_survey_at_ = runtime_.get_time() + kSurveyInterval;
  pb::ControllerToNode message;
  pb::HolderSurvey& survey = *message.mutable_holder_survey();
  survey.set_number(++survey_number_);
  for (; !waiting_ids_.empty() && running_searches_.size() < kMaxSurveyedPairCount;
       waiting_ids_.pop_front()) {
    survey.add_volume_ids(waiting_ids_.front());
    running_searches_.insert(waiting_searches_.extract(waiting_ids_.front()));
  }
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (send_(id, message) || may_be_running(&node)) awaited_node_ids_.insert(id);
  }
  timer_.start(kAnswerTimeout, [this] { finish_survey(); });
}

void HolderSurveyor::handle_answer(NodeId sender, const pb::HolderSurvey& answer) {
  if (answer.number() != survey_number_ || awaited_node_ids_.erase(sender) == 0) return;
  for (const VolumeId id : convert_integers<VolumeId>(answer.volume_ids())) {
    if (const auto search = running_searches_.find(id); search != running_searches_.end())
      search->second.holder_ids.insert(sender);
  }
  if (awaited_node_ids_.empty()) finish_survey();
}

void HolderSurveyor::finish_survey() {
  const bool is_complete =
      std::ranges::none_of(std::exchange(awaited_node_ids_, {}),
                           [&](NodeId id) { return may_be_running(zone_.nodes.find(id)); });
  for (const auto& [id, search] : std::exchange(running_searches_, {})) {
    pb::ControllerToNode message;
    message.mutable_holder_list()->set_volume_id(id);
    message.mutable_holder_list()->set_is_complete(is_complete);
    for (const NodeId holder_id : search.holder_ids) {
      if (const NodeState* holder = zone_.nodes.find(holder_id))
        *message.mutable_holder_list()->add_holders() = holder->get_member();
    }
    for (const NodeId requester_id : search.requester_ids) send_(requester_id, message);
  }
  schedule_survey();
}

}  // namespace bulkhead
