#include "placement/grant_encoder.h"

namespace bulkhead::placement {

void GrantEncoder::begin_session(NodeIndex node) {
  if (node < sessions_.size()) sessions_[node] = {};
}

void GrantEncoder::encode_grants(NodeIndex node, bool takes_changes, pb::Grants& grants) {
  if (node >= sessions_.size()) sessions_.resize(node + 1);
  Session& session = sessions_[node];
  if (!takes_changes) session = {};
  if (session.number != 0) grants.mutable_changes()->set_base_number(session.number);
  if (session.number == 0 || session.ledger_version != ledger_.get_version(node) ||
      session.member_version != zone_.get_member_version()) {
    const std::vector<SentCopy> previous = std::exchange(session.copies, {});
    read_ledger(node, session);
    auto sent = previous.begin();
    for (const SentCopy& copy : session.copies) {
      for (; sent != previous.end() && sent->pair_id < copy.pair_id; ++sent) {
        grants.mutable_changes()->add_removed_volume_ids(sent->pair_id);
      }
      const bool was_sent = sent != previous.end() && sent->pair_id == copy.pair_id;
      if (!was_sent || *sent != copy) add_copy(copy, grants);
      if (was_sent) ++sent;
    }
    for (; sent != previous.end(); ++sent) {
      grants.mutable_changes()->add_removed_volume_ids(sent->pair_id);
    }
  }
  session.number = grants.number();
  grants.set_granted_rejoin_rate(session.rejoin_rate);
  grants.set_granted_snapshot_rate(session.snapshot_rate);
}

void GrantEncoder::read_ledger(NodeIndex node, Session& session) const {
  session.ledger_version = ledger_.get_version(node);
  session.member_version = zone_.get_member_version();
  session.rejoin_rate = session.snapshot_rate = 0;
  session.copies.reserve(ledger_.get_entries(node).size());
  for (const GrantLedger::Entry& entry : ledger_.get_entries(node)) {
    const Grant& grant = entry.grant;
    if (grant.is_for_rejoin) {
      (grant.is_for_snapshots ? session.snapshot_rate : session.rejoin_rate) = grant.rate;
      continue;
    }
    // A node makes one copy of a pair. Until the next complete pass, the ledger may also hold the
    // earlier grant of the pair's standby.
    if (!session.copies.empty() && session.copies.back().pair_id == grant.pair_id) {
      session.copies.pop_back();
    }
    session.copies.push_back({grant.pair_id, grant.rate, grant.target, grant.replaced,
                              grant.purpose, grant.may_overcommit,
                              zone_.get_member_version(grant.target)});
  }
}

void GrantEncoder::add_copy(const SentCopy& copy, pb::Grants& grants) const {
  pb::CopyGrant& grant = *grants.add_copies();
  grant.set_volume_id(copy.pair_id);
  grant.set_replaced_node_id(zone_.get_node(copy.replaced).id);
  *grant.mutable_target() = zone_.get_node(copy.target).description.member();
  grant.set_bytes_per_second(copy.rate);
  grant.set_purpose(copy.purpose);
  grant.set_may_overcommit(copy.may_overcommit);
}

}  // namespace bulkhead::placement
