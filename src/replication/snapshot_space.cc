#include "replication/snapshot_space.h"

namespace bulkhead {
namespace {

constexpr Duration kSpaceRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kSpaceRefusalLifetime = 5 * kSpaceRetryInterval;
// A mirror grants this much more than is needed, but only a small part of its free space.
constexpr std::uint64_t kMaxExtraGrant = 32 * kMiB;
constexpr std::uint64_t kExtraGrantDivisor = 256;
// Percentages of the capacity that are unreserved. As they are passed, the node asks for a move,
// refuses new snapshots, and delays the writes that would pin. The rest is left to re-mirrors.
constexpr std::uint64_t kLowSpacePercent = 4;
constexpr std::uint64_t kSnapshotRefusalPercent = 3;
constexpr std::uint64_t kPinningFloorPercent = 2;

}  // namespace

bool SnapshotSpace::can_write(Replica& replica, ByteRange range) {
  const std::uint64_t needed_bytes = store_.compute_newly_pinned_bytes(replica.get_id(), range);
  if (needed_bytes == 0) return true;
  Account& account = get_account(replica);
  if (!make_room_for_pinning(needed_bytes)) {
    schedule_retry(replica, account);
    return false;
  }
  if (account.granted_bytes < needed_bytes + account.low_watermark) {
    pb::SpaceRequest request;
    request.set_needed_bytes(needed_bytes - std::min(needed_bytes, account.granted_bytes));
    send_request(replica, account, request);
  }
  return account.granted_bytes >= needed_bytes;
}

std::optional<pb::SnapshotRefusal> SnapshotSpace::check_revert(Replica& replica,
                                                               const pb::SnapshotRecord& record) {
  if (const auto refusal = check_own_revert(replica, record); refusal != pb::SNAPSHOT_NOT_REFUSED) {
    return refusal;
  }
  Account& account = get_account(replica);
  if (account.last_grant.revert_number() == record.revert_number())
    return account.last_grant.revert_refusal();
  pb::SpaceRequest request;
  *request.mutable_revert() = record;
  send_request(replica, account, request);
  return std::nullopt;
}

// A revert would turn a block that only a former member's snapshot has into one that no repair of
// the head can find.
pb::SnapshotRefusal SnapshotSpace::check_own_revert(const Replica& replica,
                                                    const pb::SnapshotRecord& record) {
  const pb::HeldSnapshot* held =
      replicas_.get_snapshots().find_snapshot({replica.get_id(), SnapshotId(record.snapshot_id())});
  if (held != nullptr && held->is_damaged()) return pb::SNAPSHOT_NOT_HELD;
  return replicas_.check_revert(replica, record);
}

void SnapshotSpace::consume_grant(const Replica& replica, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  Account& account = get_account(replica);
  byte_count = std::min(byte_count, account.granted_bytes);
  account.granted_bytes -= byte_count;
  if (account.is_mirror) set_aside_bytes_ -= byte_count;
}

std::uint64_t SnapshotSpace::compute_unreserved_bytes() const {
  const std::uint64_t used_bytes = replicas_.compute_reserved_bytes() + set_aside_bytes_;
  return store_.get_capacity() - std::min(store_.get_capacity(), used_bytes);
}

bool SnapshotSpace::make_room_for_pinning(std::uint64_t byte_count) {
  const std::uint64_t needed_bytes =
      byte_count + store_.get_capacity() / 100 * kPinningFloorPercent;
  if (store_.get_free_bytes() >= needed_bytes + set_aside_bytes_) return true;
  if (compute_unreserved_bytes() >= needed_bytes)
    return replicas_.make_room(byte_count + set_aside_bytes_);
  // A request for a grant ahead of need delays no write.
  if (byte_count > 0) {
    refused_bytes_ = needed_bytes;
    refused_at_ = runtime_.get_time();
  }
  return false;
}

std::uint64_t SnapshotSpace::get_needed_bytes(std::uint64_t percent) const {
  const bool is_refusing = refused_at_ > runtime_.get_time() - kSpaceRefusalLifetime;
  return std::max(store_.get_capacity() / 100 * percent, is_refusing ? refused_bytes_ : 0);
}

bool SnapshotSpace::admits_snapshot() const {
  return compute_unreserved_bytes() >= get_needed_bytes(kSnapshotRefusalPercent);
}

bool SnapshotSpace::is_low() const {
  const std::uint64_t needed_bytes = get_needed_bytes(kLowSpacePercent);
  std::uint64_t available_bytes = compute_unreserved_bytes();
  if (available_bytes >= needed_bytes) return false;
  bool has_snapshots = !accounts_.empty();  // Also a deleted one that has clones.
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    // Its space returns once the new member has fetched the snapshots.
    if (replica.is_former_member())
      available_bytes += replica.get_stored().size + store_.get_pinned_bytes(id);
    has_snapshots |= replica.is_member() && !replicas_.get_snapshots().get_snapshots(id).empty();
  }
  return has_snapshots && available_bytes < needed_bytes;
}

bool SnapshotSpace::is_waiting_for_space(PairId id) const {
  const auto found = accounts_.find(id);
  return found != accounts_.end() && found->second.refused_at &&
         runtime_.get_time() - *found->second.refused_at < kSpaceRefusalLifetime;
}

void SnapshotSpace::handle_message(Replica& replica, const pb::PeerMessage& message) {
  if (message.has_space_request()) return handle_request(replica, message.space_request());
  const pb::SpaceGrant& grant = message.space_grant();
  Account& account = get_account(replica);
  account.is_request_pending = false;
  account.granted_bytes += grant.granted_bytes();
  account.low_watermark = std::min(grant.granted_bytes(), kMaxExtraGrant) / 2;
  account.last_grant = grant;
  if (grant.granted_bytes() == 0 && grant.revert_number() == 0)
    return schedule_retry(replica, account);
  replicas_.notify_change(replica.get_id());
}

void SnapshotSpace::handle_request(Replica& replica, const pb::SpaceRequest& request) {
  pb::PeerMessage reply = make_peer_message(replica.get_id(), replica.get_pairing_id());
  pb::SpaceGrant& grant = *reply.mutable_space_grant();
  if (request.has_revert()) {
    grant.set_revert_number(request.revert().revert_number());
    grant.set_revert_refusal(check_own_revert(replica, request.revert()));
    // See Replica::adopt_config(): the config must not share a log batch with the revert.
    return store_.flush([this, reply] {
      if (Replica* flushed = replicas_.find_pairing(PairId(reply.volume_id()), reply.exchange_id()))
        send_to_peer_(*flushed, reply);
    });
  }
  Account& account = get_account(replica);
  const std::uint64_t total_bytes = request.needed_bytes() + set_aside_bytes_;
  if (make_room_for_pinning(request.needed_bytes())) {
    const std::uint64_t extra_bytes = (store_.get_free_bytes() - total_bytes) / kExtraGrantDivisor;
    grant.set_granted_bytes(request.needed_bytes() +
                            round_down(std::min(extra_bytes, kMaxExtraGrant), kChunkSize));
    account.granted_bytes += grant.granted_bytes();
    set_aside_bytes_ += grant.granted_bytes();
  }
  send_to_peer_(replica, reply);
}

void SnapshotSpace::update_replica(PairId id) {
  const auto found = accounts_.find(id);
  if (found == accounts_.end() || replicas_.find_pairing(id, found->second.pairing_id) != nullptr)
    return;
  if (found->second.is_mirror) set_aside_bytes_ -= found->second.granted_bytes;
  accounts_.erase(found);
}

SnapshotSpace::Account& SnapshotSpace::get_account(const Replica& replica) {
  update_replica(replica.get_id());
  Account& account = accounts_[replica.get_id()];
  account.pairing_id = replica.get_pairing_id();
  account.is_mirror = !replica.is_primary();
  return account;
}

void SnapshotSpace::send_request(Replica& replica, Account& account,
                                 const pb::SpaceRequest& request) {
  if (account.is_retry_pending || std::exchange(account.is_request_pending, true)) return;
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  *message.mutable_space_request() = request;
  send_to_peer_(replica, message);
}

// Space becomes free in the background, without an event.
void SnapshotSpace::schedule_retry(const Replica& replica, Account& account) {
  account.refused_at = runtime_.get_time();
  if (std::exchange(account.is_retry_pending, true)) return;
  runtime_.schedule(kSpaceRetryInterval, scope_.wrap([this, id = replica.get_id()] {
    if (const auto found = accounts_.find(id); found != accounts_.end())
      found->second.is_retry_pending = false;
    replicas_.notify_change(id);
  }));
}

}  // namespace bulkhead
