#include "replication/pair_history.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {
namespace {

bool is_recorded(const pb::Cutover& cutover) { return cutover.source_node_id() != 0; }

bool is_same_cutover(const pb::Cutover& left, const pb::Cutover& right) {
  return left.epoch() == right.epoch() && (left.source_node_id() == right.source_node_id() ||
                                           !is_recorded(left) || !is_recorded(right));
}

template <typename Source, typename Target>
void copy_list(const Source& source, Target& target) {
  target.set_history_id(source.history_id());
  *target.mutable_cutovers() = source.cutovers();
  target.set_is_truncated(source.is_truncated());
}

template <typename List>
void keep_last_cutovers(List& list, int count) {
  if (list.cutovers_size() <= count) return;
  list.mutable_cutovers()->DeleteSubrange(0, list.cutovers_size() - count);
  list.set_is_truncated(true);
}

}  // namespace

PairHistory::PairHistory(pb::CutoverList list, Epoch cutover_epoch) : PairHistory(std::move(list)) {
  if (get_cutover_epoch() == cutover_epoch) return;
  // One entry stands for all cutovers so far.
  list_.clear_cutovers();
  list_.clear_is_truncated();
  if (cutover_epoch != 0) list_.add_cutovers()->set_epoch(cutover_epoch);
}

PairHistory PairHistory::create_promoted(std::uint64_t history_id, NodeId node_id,
                                         Sequence sequence, const PairHistory& ancestry) {
  PairHistory history;
  history.list_.set_history_id(history_id);
  pb::Cutover& cutover = *history.list_.add_cutovers();
  cutover.set_epoch(history_id);
  cutover.set_source_node_id(node_id);
  cutover.set_last_sequence(sequence);
  cutover.set_is_promotion(true);
  // It also stands for the first cutover, if that has the same epoch.
  cutover.set_has_copied_all_marks(true);
  copy_list(ancestry.include_ancestry().list_, *history.list_.mutable_ancestry());
  history.truncate_list();
  return history;
}

void PairHistory::append_cutover(const pb::Cutover& cutover) {
  BULKHEAD_CHECK(cutover.epoch() >= get_cutover_epoch() && is_recorded(cutover),
                 "a cutover of epoch={} cannot follow one of epoch={}", cutover.epoch(),
                 get_cutover_epoch());
  *list_.add_cutovers() = cutover;
  truncate_list();
}

void PairHistory::truncate_list() {
  keep_last_cutovers(list_, kMaxCutoverCount);
  const int ancestry_limit = kMaxCutoverCount - list_.cutovers_size();
  if (ancestry_limit == 0 || list_.ancestry().cutovers().empty()) return list_.clear_ancestry();
  keep_last_cutovers(*list_.mutable_ancestry(), ancestry_limit);
}

PairHistory PairHistory::include_ancestry() const {
  if (!list_.has_ancestry() || list_.cutovers().empty() || !list_.cutovers(0).is_promotion())
    return *this;
  pb::CutoverList list;
  copy_list(list_.ancestry(), list);
  list.mutable_cutovers()->MergeFrom(list_.cutovers());
  return PairHistory(std::move(list));
}

// The promoted copy may be stale, so only a cutover fixes what its sequence numbers mean.
std::optional<PairHistory::Descent> PairHistory::find_block_descent(
    const PairHistory& earlier) const {
  if (earlier.get_id() == get_id()) return find_descent(earlier);
  const PairHistory whole = include_ancestry();
  const std::optional<Descent> descent = whole.find_descent(earlier.include_ancestry());
  const auto& cutovers = whole.list_.cutovers();
  if (!descent || descent->cutover_count == 0 ||
      cutovers[cutovers.size() - descent->cutover_count].is_promotion()) {
    return std::nullopt;
  }
  return descent;
}

bool PairHistory::prove_cutovers(const WriterReport& report) {
  if (report.writer_number == 0) return false;
  bool is_changed = false;
  for (pb::Cutover& cutover : *list_.mutable_cutovers()) {
    // A statement from before the source's restart could miss the write that it has lost.
    const bool is_recent =
        report.epoch > cutover.epoch() || report.node_id == cutover.source_node_id();
    if (cutover.has_proof() || !is_recent || cutover.writer_number() != report.writer_number ||
        cutover.last_sequence() < report.acknowledged_sequence) {
      continue;
    }
    cutover.set_has_proof(true);
    is_changed = true;
  }
  return is_changed;
}

Epoch PairHistory::get_cutover_epoch() const {
  return list_.cutovers().empty() ? Epoch() : Epoch(list_.cutovers().rbegin()->epoch());
}

Epoch PairHistory::find_cutover_epoch_before(Sequence sequence) const {
  const auto& cutovers = list_.cutovers();
  const auto found =
      std::find_if(cutovers.rbegin(), cutovers.rend(),
                   [&](const pb::Cutover& cutover) { return cutover.last_sequence() < sequence; });
  return found == cutovers.rend() ? Epoch() : Epoch(found->epoch());
}

std::optional<int> PairHistory::find_first_later_index(const PairHistory& earlier) const {
  if (earlier.get_id() != get_id()) return std::nullopt;
  const auto& cutovers = list_.cutovers();
  if (earlier.list_.cutovers().empty()) {
    return list_.is_truncated() ? std::nullopt : std::optional(0);
  }
  const pb::Cutover& last = *earlier.list_.cutovers().rbegin();
  for (int index = cutovers.size(); index > 0; --index) {
    if (is_same_cutover(cutovers[index - 1], last)) return index;
  }
  if (!cutovers.empty() && !is_recorded(cutovers[0]) && last.epoch() < cutovers[0].epoch())
    return 0;
  return std::nullopt;
}

std::optional<PairHistory::Descent> PairHistory::find_descent(const PairHistory& earlier) const {
  const std::optional<int> first_index = find_first_later_index(earlier);
  if (!first_index) return std::nullopt;
  Descent descent{.cutover_count = list_.cutovers_size() - *first_index};
  for (int index = *first_index; index < list_.cutovers_size(); ++index) {
    const pb::Cutover& cutover = list_.cutovers(index);
    if (!is_recorded(cutover)) {
      descent.is_recorded = false;
      continue;
    }
    const Sequence sequence(cutover.last_sequence());
    descent.shared_sequence = std::min(sequence, descent.shared_sequence.value_or(sequence));
    if (index == *first_index) {
      descent.has_proof = cutover.has_proof();
      descent.writer_number = cutover.writer_number();
    }
    descent.has_proof_throughout &= cutover.has_proof();
  }
  return descent;
}

// A writer's proof covers only what it was acknowledged. That excludes a write whose reply was
// lost, a snapshot record and a repair, although both members have committed them.
bool PairHistory::may_drop_acknowledged_write(const PairHistory& earlier, Sequence sequence,
                                              std::uint64_t writer_number) const {
  const auto descent = find_descent(earlier);
  if (!descent || !descent->is_recorded) return false;
  for (int index = list_.cutovers_size() - descent->cutover_count; index < list_.cutovers_size();
       ++index) {
    const pb::Cutover& cutover = list_.cutovers(index);
    if (cutover.last_sequence() >= sequence) continue;
    if (!cutover.has_proof() || cutover.writer_number() < writer_number) return true;
    sequence = Sequence(cutover.last_sequence());
  }
  return false;
}

bool ReplicaPosition::lacks_writes_of(const ReplicaPosition& peer) const {
  // A peer that lacks the last cutover may count writes that this pair never had.
  return std::pair(history.get_cutover_epoch(), last_sequence) <
         std::pair(peer.history.get_cutover_epoch(), peer.committed_sequence);
}

bool ReplicaPosition::lacks_writes_of_ancestor(const ReplicaPosition& former,
                                               std::uint64_t writer_number) const {
  // The ids of histories are epochs. A rebuild of etcd has missed the former member's promotion.
  if (former.history.get_id() > history.get_id()) return true;
  return history.may_drop_acknowledged_write(former.history, former.committed_sequence,
                                             writer_number);
}

bool ReplicaPosition::covers_peer(const ReplicaPosition& peer) const {
  return std::pair(history.get_cutover_epoch(), last_sequence) >=
         std::pair(peer.history.get_cutover_epoch(), peer.last_sequence);
}

}  // namespace bulkhead
