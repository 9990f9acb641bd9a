#include "recovery/copy_manager.h"

#include <absl/container/btree_set.h>

namespace bulkhead {
namespace {

constexpr Duration kProposalInterval = std::chrono::milliseconds(500);
// After this long, a seal whose cutover has not committed is given up, so that the pair may rejoin.
constexpr Duration kCutoverTimeout = std::chrono::seconds(10);
constexpr int kMaxTimeoutDoublingCount = 3;

// A slow target keeps its copy only if there is no other, and would miss every equal timeout.
Duration get_cutover_timeout(const CopySource& copy) {
  return kCutoverTimeout *
         (1 << std::clamp(copy.get_seal_count() - 1, 0, kMaxTimeoutDoublingCount));
}

}  // namespace

CopyManager::CopyManager(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                         const Lease& lease, IoScheduler& scheduler, BandwidthAccount& account,
                         DelayProber& prober, ChecksumReader& checksum_reader,
                         ComparisonPacer& comparison_pacer, std::uint64_t mtu, Handlers handlers)
    : context_{.runtime = runtime,
               .store = store,
               .replicas = replicas,
               .links = links,
               .lease = lease,
               .account = account,
               .prober = prober,
               .checksum_reader = checksum_reader,
               .comparison_pacer = comparison_pacer,
               .mtu = mtu,
               .limit_writes = std::move(handlers.limit_writes),
               .on_state_change =
                   [this](PairId id) {
                     context_.replicas.notify_change(id);
                     handlers_.on_report_change();
                   },
               .can_stream = std::move(handlers.can_stream),
               .can_compare_standbys = std::move(handlers.can_compare_standbys),
               .read_queues = {scheduler, IoKind::kRead},
               .streams = {runtime, account, mtu}},
      handlers_(std::move(handlers)),
      proposal_timer_(runtime) {}

void CopyManager::apply_grants(const pb::Grants& grants, Time expires_at) {
  absl::btree_set<PairId> granted_ids;
  for (const pb::CopyGrant& grant : grants.copies()) {
    const Replica* replica = context_.replicas.find_replica(PairId(grant.volume_id()));
    const NodeId target(grant.target().node_id());
    if (replica == nullptr || !replica->has_peer(NodeId(grant.replaced_node_id())) ||
        (replica->has_peer(target) && grant.purpose() != pb::CopyGrant::REMIRROR) ||
        target == context_.replicas.get_node_id()) {
      continue;
    }
    auto copy = copies_.find(replica->get_id());
    if (copy != copies_.end() && copy->second.get_target_node_id() != target) {
      if (copy->second.is_cutting_over()) continue;
      copies_.erase(copy);
    }
    copy = copies_.try_emplace(replica->get_id(), context_, *replica, grant).first;
    copy->second.renew_grant(grant, expires_at);
    if (!copy->second.is_obsolete()) granted_ids.insert(replica->get_id());
  }
  for (auto copy = copies_.begin(); copy != copies_.end();) {
    if (!granted_ids.contains(copy->first)) {
      if (!copy->second.is_cutting_over()) {
        copy = copies_.erase(copy);
        continue;
      }
      copy->second.revoke_grant();
    }
    ++copy;
  }
}

void CopyManager::update_replica(PairId id) {
  if (const auto copy = copies_.find(id); copy != copies_.end()) {
    if (copy->second.is_obsolete()) {
      copies_.erase(copy);
      handlers_.on_report_change();
    } else {
      copy->second.schedule_step();
    }
  }
  update_seal(id);
  update_retained_node(id);
}

// A config need not retain a former member that asks the members what they hold, because that one
// decides by itself.
void CopyManager::update_retained_node(PairId id) {
  const Replica* replica = context_.replicas.find_replica(id);
  if (replica == nullptr || !replica->is_primary() ||
      std::ranges::count(replica->get_former_members(), replica->get_config().retained_node_id(),
                         &pb::Member::node_id) == 0 ||
      !releasing_ids_.insert(id).second) {
    return;
  }
  pb::Proposal proposal;
  proposal.set_kind(pb::Proposal::RELEASE_RETAINED);
  proposal.set_volume_id(id);
  proposal.set_epoch(replica->get_epoch());
  handlers_.send_proposal(proposal);
  schedule_repetition();
}

void CopyManager::schedule_repetition() {
  if (proposal_timer_.is_pending()) return;
  proposal_timer_.start(kProposalInterval, [this] { repeat_proposals(); });
}

// A replica applies a promotion only in the promotion's own epoch. If a crash undid it after the
// next epoch had begun, the replica would be stale.
void CopyManager::flush_promotion(PairId id, Seal& seal) {
  seal.is_flushing_promotion = true;
  context_.store.flush(scope_.wrap([this, id, epoch = seal.epoch] {
    const auto found = seals_.find(id);
    if (found == seals_.end() || found->second.epoch != epoch) return;
    found->second.is_flushing_promotion = false;
    context_.replicas.notify_change(id);
  }));
}

void CopyManager::update_seal(PairId id) {
  const Replica* replica = context_.replicas.find_replica(id);
  if (replica == nullptr || !replica->is_member() || !replica->is_sealed()) {
    seals_.erase(id);
    return;
  }
  const Time now = context_.runtime.get_time();
  Seal& seal = seals_[id];
  if (seal.epoch != replica->get_epoch()) {
    seal = {.epoch = replica->get_epoch(), .progressed_at = now};
    if (seal.epoch == replica->get_config().history_id()) flush_promotion(id, seal);
  }
  schedule_repetition();

  std::optional<pb::Proposal> proposal;
  const auto copy = copies_.find(id);
  // A rejoin would wait for the same disk, so giving up the seal for it gains nothing.
  if (copy != copies_.end() && copy->second.is_flushing()) seal.progressed_at = now;
  if (copy != copies_.end() && copy->second.is_cutting_over() &&
      now - seal.progressed_at < get_cutover_timeout(copy->second)) {
    proposal = copy->second.get_proposal();
  } else if (!seal.is_flushing_promotion) {
    proposal.emplace();
    proposal->set_kind(pb::Proposal::UNSEAL);
    proposal->set_volume_id(id);
    proposal->set_epoch(seal.epoch);
  }
  if (proposal && seal.proposed_kind != proposal->kind()) {
    seal.proposed_kind = proposal->kind();
    handlers_.send_proposal(*proposal);
  }
}

void CopyManager::repeat_proposals() {
  for (const PairId id : std::exchange(releasing_ids_, {})) context_.replicas.notify_change(id);
  for (auto& [id, seal] : seals_) {
    seal.proposed_kind.reset();
    context_.replicas.notify_change(id);
  }
}

void CopyManager::handle_message(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const auto copy = copies_.find(PairId(message.volume_id()));
  if (copy != copies_.end() && copy->second.get_target_node_id() == sender &&
      copy->second.get_copy_id() == message.exchange_id()) {
    copy->second.handle_message(message, std::move(payload));
  } else if (message.has_probe_copy()) {
    pb::PeerMessage reply = make_peer_message(PairId(message.volume_id()), message.exchange_id());
    reply.set_end_copy(true);
    context_.links.send(sender, reply);
  }
}

void CopyManager::handle_link_change(const PeerLink& link) {
  for (auto& [id, copy] : copies_) copy.handle_link_change(link);
}

Pacer* CopyManager::find_remirror_pacer(PairId id) {
  const auto copy = copies_.find(id);
  return copy != copies_.end() ? copy->second.find_remirror_pacer() : nullptr;
}

std::optional<pb::CopyReport> CopyManager::describe_copy(PairId id) const {
  const auto copy = copies_.find(id);
  if (copy == copies_.end() || copy->second.is_obsolete()) return std::nullopt;
  return copy->second.get_report();
}

std::uint64_t CopyManager::sum_granted_rates() const {
  std::uint64_t rate = 0;
  for (const auto& [id, copy] : copies_) {
    if (!copy.is_obsolete()) rate += copy.get_report().bytes_per_second();
  }
  return rate;
}

}  // namespace bulkhead
