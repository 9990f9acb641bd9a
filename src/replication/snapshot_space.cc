#include "replication/snapshot_space.h"

#include "common/saturating.h"
#include "protocol/segment_layout.h"
#include "protocol/snapshot_space_limits.h"

namespace bulkhead {
namespace {

constexpr Duration kSpaceRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kSpaceRefusalLifetime = 5 * kSpaceRetryInterval;
// How long a write waits for the release of former members before further volumes move away.
constexpr Duration kMaxReleaseWait = std::chrono::seconds(10);
// A mirror grants this much more than is needed, but only a small part of its free space, and
// only while all of its grants stay below a percentage of its capacity.
constexpr std::uint64_t kMaxExtraGrant = 32 * kMiB;
constexpr std::uint64_t kExtraGrantDivisor = 256;
constexpr std::uint64_t kExtraGrantPercent = 1;
constexpr std::uint64_t kExtraPinCreditDivisor = 32;
constexpr Duration kIdleGrantInterval = std::chrono::milliseconds(500);
// A withdrawal renews the requests of the other reverts that were checked within this time.
constexpr Duration kRevertRequestLifetime = std::chrono::seconds(5);
// Longer than the controller's longest delay before it repeats a revert.
constexpr Duration kRefusedRevertLifetime = std::chrono::seconds(20);

}  // namespace

void SnapshotSpace::adjust_pin_credit(Replica& replica, const pb::CreditRequest& request) {
  PinLedger& pins = replicas_.get_space().get_pins();
  const std::uint64_t credit_bytes = pins.get_credit(replica.get_id());
  const std::uint64_t target_bytes = round_down(request.target_bytes(), kChunkSize);
  if (request.may_shrink()) return pins.set_credit(replica, std::min(credit_bytes, target_bytes));
  get_account(replica);  // For is_low().
  pins.fill_restored_credits();
  const std::uint64_t needed_bytes =
      subtract_saturating(round_up(request.needed_bytes(), kChunkSize), credit_bytes);
  SpaceManager& space = replicas_.get_space();
  if (!store_.may_pin_rows(replica.get_id()) || !make_room_for_pinning(needed_bytes) ||
      !space.make_room_for_rows(needed_bytes)) {
    return;
  }
  const std::uint64_t limit = store_.get_nominal_capacity() / 100 * kExtraGrantPercent;
  const std::uint64_t extra_bytes =
      std::min({subtract_saturating(target_bytes, credit_bytes + needed_bytes),
                subtract_saturating(limit, store_.get_pin_credit() + needed_bytes) / 2,
                (store_.get_free_bytes() - needed_bytes) / kExtraPinCreditDivisor});
  const std::uint64_t added_bytes = needed_bytes + round_down(extra_bytes, kChunkSize);
  pins.set_credit(replica,
                  credit_bytes + (space.has_unused_rows(added_bytes) ? added_bytes : needed_bytes));
}

void SnapshotSpace::announce_sharing(PairId id) {
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->is_paired() || replica->is_primary() ||
      !replicas_.get_space().has_credits()) {
    return;
  }
  pb::PeerMessage message = make_peer_message(id, replica->get_pairing_id());
  message.mutable_credit_reply()->set_is_sharing_hint(true);
  store_.flush(scope_.wrap([this, id, message] {
    if (Replica* flushed = replicas_.find_pairing(id, message.exchange_id()))
      send_to_peer_(*flushed, message);
  }));
}

// A mirror that cannot store a write leaves the pair, and only a pair can make the repairs that
// release the mirror's retained image. Until those are done, any chunk may be shared with that
// image, except one with an inherited mark (see CopyTarget::unshare_marked_block()).
std::uint64_t SnapshotSpace::compute_debit_bytes(const Replica& replica, ByteRange range) const {
  if (replicas_.get_space().has_credits()) return 0;
  const std::uint64_t own_bytes = store_.compute_newly_pinned_bytes(replica.get_id(), range);
  if (!replica.has_inherited_marks() ||
      std::ranges::count(replica.get_former_members(), replica.get_peer().node_id(),
                         &pb::Member::node_id) == 0) {
    return own_bytes;
  }
  std::uint64_t shared_bytes = 0;
  for (std::uint64_t offset = round_down(range.offset, kChunkSize); offset < range.get_end();
       offset += kChunkSize) {
    const bool has_mark = std::ranges::any_of(
        store_.list_bad_blocks(replica.get_id(), {offset, kChunkSize}, kChunkSize / kBlockSize),
        [&](const BadBlock& block) {
          return block.origin.cutover_epoch < replica.get_record().cutover_epoch();
        });
    if (!has_mark) shared_bytes += kChunkSize;
  }
  return std::max(own_bytes, shared_bytes);
}

bool SnapshotSpace::can_write(Replica& replica, ByteRange range) {
  const std::uint64_t needed_bytes = compute_debit_bytes(replica, range);
  if (needed_bytes == 0) return true;
  Account& account = get_account(replica);
  const std::uint64_t own_bytes = store_.compute_newly_pinned_bytes(replica.get_id(), range);
  if (own_bytes != 0 && !make_room_for_pinning(own_bytes)) {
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
  const std::optional<pb::SnapshotRefusal> refusal = check_own_revert(replica, record);
  Account& account = get_account(replica);
  if (!refusal) schedule_retry(replica, account);
  // Purges help only if they make room on both members, so the mirror must report its lack too.
  if (!refusal || *refusal == pb::SNAPSHOT_NOT_HELD) return refusal;
  if (account.last_grant.revert_number() == record.revert_number()) {
    const pb::SnapshotRefusal mirror_refusal = account.last_grant.revert_refusal();
    return mirror_refusal != pb::SNAPSHOT_NOT_REFUSED ? mirror_refusal : refusal;
  }
  pb::SpaceRequest request;
  *request.mutable_revert() = record;
  send_request(replica, account, request);
  return std::nullopt;
}

// A revert would turn a block that only a former member's snapshot has into one that no repair of
// the head can find.
std::optional<pb::SnapshotRefusal> SnapshotSpace::check_own_revert(
    const Replica& replica, const pb::SnapshotRecord& record) {
  const pb::HeldSnapshot* held =
      replicas_.get_snapshots().find_snapshot({replica.get_id(), SnapshotId(record.snapshot_id())});
  if (held != nullptr && held->is_damaged()) return pb::SNAPSHOT_NOT_HELD;
  Account& account = get_account(replica);  // First, because it may withdraw an earlier request.
  const pb::SnapshotRefusal refusal = replicas_.check_revert(replica, record);
  account.revert_lacking_bytes = 0;
  if (refusal == pb::SNAPSHOT_NOT_HELD) return refusal;
  const std::uint64_t own_bytes = replicas_.compute_revert_bytes(replica, record);
  std::uint64_t other_bytes = 0;
  if (record.refusal() == pb::SNAPSHOT_CHECK_PASSED) {
    account.checked_volume_id = get_owner_id(replica.get_config());
    other_bytes =
        store_.publish_demand(*account.checked_volume_id, {record.revert_number(), own_bytes});
  }
  account.revert_request = {record.revert_number(), own_bytes, runtime_.get_time()};
  if (refusal != pb::SNAPSHOT_NO_SPACE && other_bytes == 0) return refusal;
  const std::uint64_t unreserved_bytes = replicas_.get_space().compute_unreserved_bytes();
  if (own_bytes + other_bytes > unreserved_bytes) {
    account.revert_lacking_bytes = own_bytes + other_bytes - unreserved_bytes;
    std::erase_if(refused_reverts_, [this](const auto& entry) {
      return runtime_.get_time() - entry.second.requested_at >= kRefusedRevertLifetime;
    });
    refused_reverts_[get_owner_id(replica.get_config())] = *account.revert_request;
    return pb::SNAPSHOT_NO_SPACE;
  }
  // A revert keeps its space while it waits for its peer. To wait for space that another shard
  // keeps could therefore deadlock with a revert that has the opposite order on the peer's disk.
  // That space may never be used, so it is not reported as lacking, which would cause a purge.
  if (refusal == pb::SNAPSHOT_NO_SPACE &&
      own_bytes + store_.get_disk_space().other_granted_bytes > unreserved_bytes) {
    return refusal;
  }
  if (refusal == pb::SNAPSHOT_NO_SPACE && is_awaiting_space()) return std::nullopt;
  return refusal;
}

// A segment whose check has passed learns of another's refusal only from its config.
void SnapshotSpace::withdraw_ended_revert(const Replica& replica, Account& account) {
  const pb::SnapshotProgress& progress = replica.get_record().snapshot_progress();
  if (!account.revert_request ||
      progress.last_revert_number() < account.revert_request->revert_number) {
    return;
  }
  const auto is_running_revert = [](const pb::VolumeOperation& operation) {
    return operation.has_revert() && !operation.revert().is_refused();
  };
  if (progress.revert_refusal() == pb::SNAPSHOT_CHECK_PASSED &&
      std::ranges::any_of(replica.get_config().operations(), is_running_revert)) {
    return;
  }
  account.revert_request.reset();
  if (progress.revert_refusal() == pb::SNAPSHOT_NOT_REFUSED) {  // It has used the space.
    refused_reverts_.erase(get_owner_id(replica.get_config()));
    return;
  }
  withdraw_requests();
}

void SnapshotSpace::withdraw_requests() {
  store_.withdraw_space_requests();
  // The space of a running revert may have been promised to a peer.
  for (const auto& [id, other] : accounts_) {
    if (other.revert_request &&
        runtime_.get_time() - other.revert_request->requested_at < kRevertRequestLifetime) {
      store_.request_free_bytes(other.revert_request->byte_count);
    }
  }
}

std::uint64_t SnapshotSpace::get_revert_lacking_bytes(PairId id) const {
  const auto found = accounts_.find(id);
  return found != accounts_.end() ? found->second.revert_lacking_bytes : 0;
}

std::uint64_t SnapshotSpace::compute_awaited_revert_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [id, request] : refused_reverts_) {
    if (runtime_.get_time() - request.requested_at < kRefusedRevertLifetime)
      byte_count += request.byte_count;
  }
  return byte_count;
}

void SnapshotSpace::consume_grant(const Replica& replica, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  Account& account = get_account(replica);
  account.is_grant_active = true;
  release_grant(account, byte_count);
}

void SnapshotSpace::release_grant(Account& account, std::uint64_t byte_count) {
  byte_count = std::min(byte_count, account.granted_bytes);
  account.granted_bytes -= byte_count;
  if (account.is_mirror) store_.set_aside_bytes(set_aside_bytes_ -= byte_count);
}

std::uint64_t SnapshotSpace::get_capacity_part(std::uint64_t percent) const {
  return store_.get_disk_space().capacity_bytes / 100 * percent;
}

std::uint64_t SnapshotSpace::compute_needed_bytes(std::uint64_t byte_count) const {
  return byte_count + get_capacity_part(kPinningFloorPercent) + set_aside_bytes_ +
         store_.get_disk_space().other_set_aside_bytes;
}

bool SnapshotSpace::make_room_for_pinning(std::uint64_t byte_count) {
  const std::uint64_t needed_bytes = compute_needed_bytes(byte_count);
  if (store_.get_free_bytes() >= needed_bytes) return true;
  if (replicas_.get_space().compute_unreserved_bytes() >= needed_bytes)
    return make_room(byte_count);
  // A request for a grant ahead of need delays no write.
  if (byte_count > 0) {
    const Time now = runtime_.get_time();
    std::erase_if(refusal_times_,
                  [&](const auto& entry) { return now - entry.second >= kSpaceRefusalLifetime; });
    if (refusal_times_.empty()) refusing_since_ = now;
    refusal_times_[byte_count] = now;
  }
  return false;
}

std::vector<std::uint64_t> SnapshotSpace::list_refused_sizes() const {
  std::vector<std::uint64_t> sizes;
  for (const auto& [size, time] : refusal_times_) {
    if (runtime_.get_time() - time < kSpaceRefusalLifetime) sizes.push_back(size);
  }
  return sizes;
}

std::uint64_t SnapshotSpace::compute_lacking_bytes() const {
  const std::vector<std::uint64_t> sizes = list_refused_sizes();
  if (sizes.empty()) return replicas_.get_space().compute_lacking_bytes();
  const std::uint64_t needed_bytes = compute_needed_bytes(sizes.front());
  return needed_bytes - std::min(needed_bytes, replicas_.get_space().compute_unreserved_bytes());
}

bool SnapshotSpace::admits_snapshot() const {
  return replicas_.get_space().compute_unreserved_bytes() >=
         get_capacity_part(kSnapshotRefusalPercent);
}

void SnapshotSpace::set_fetch_blocked(PairId id, bool is_blocked) {
  blocked_fetch_ids_.erase(id);
  if (is_blocked) blocked_fetch_ids_.insert(id);
}

bool SnapshotSpace::is_low() const {
  if (!blocked_fetch_ids_.empty()) return true;
  const std::vector<std::uint64_t> sizes = list_refused_sizes();
  const std::uint64_t needed_bytes = std::max(
      get_capacity_part(kLowSpacePercent), sizes.empty() ? 0 : compute_needed_bytes(sizes.back()));
  std::uint64_t available_bytes = replicas_.get_space().compute_unreserved_bytes();
  if (available_bytes >= needed_bytes) return false;
  const bool awaits_releases =
      sizes.empty() || runtime_.get_time() - refusing_since_ < kMaxReleaseWait;
  bool has_snapshots = !accounts_.empty();  // Also a deleted one that has clones.
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    // Its space returns once the new member has fetched the snapshots, unless it needs an operator.
    if (awaits_releases && replica.is_former_member() &&
        replica.decide_release() < Disposal::kKeepLaterWrites) {
      const StoredReplica& stored = replica.get_stored();
      available_bytes +=
          store_.get_pinned_bytes(id) + (replicas_.get_space().is_provisioning_limited()
                                             ? stored.get_provisioned_bytes()
                                             : stored.get_committed_bytes());
    }
    has_snapshots |= replica.is_member() && !replicas_.get_snapshots().get_snapshots(id).empty();
  }
  return has_snapshots && available_bytes < needed_bytes;
}

std::vector<PairId> SnapshotSpace::list_waiting_ids() const {
  std::vector<PairId> ids;
  for (const auto& [id, account] : accounts_) {
    if (is_waiting_for_space(id)) ids.push_back(id);
  }
  return ids;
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
  const pb::SpaceRequest request =
      std::exchange(account.pending_request, std::nullopt).value_or(pb::SpaceRequest());
  account.granted_bytes += grant.granted_bytes();
  account.low_watermark = std::min(grant.granted_bytes(), kMaxExtraGrant) / 2;
  account.is_grant_active = true;
  account.last_grant = grant;
  if (grant.granted_bytes() < request.needed_bytes() ||
      (request.has_revert() && grant.revert_number() == 0)) {
    account.refused_bytes = request.needed_bytes();
    schedule_retry(replica, account);
  }
  if (!return_timer_.is_pending())
    return_timer_.start(kIdleGrantInterval, [this] { return_idle_grants(); });
  ++generation_;
  replicas_.notify_change(replica.get_id());
}

void SnapshotSpace::return_idle_grants() {
  bool has_grants = false;
  for (auto& [id, account] : accounts_) {
    if (account.is_mirror || account.granted_bytes == 0 || !account.last_grant.accepts_returns())
      continue;
    Replica* replica = replicas_.find_pairing(id, account.pairing_id);
    // A pending request has counted on these bytes.
    if (std::exchange(account.is_grant_active, false) || account.pending_request ||
        replica == nullptr || !replica->is_paired()) {
      has_grants = true;
      continue;
    }
    pb::PeerMessage message = make_peer_message(id, account.pairing_id);
    message.mutable_space_request()->set_returned_bytes(std::exchange(account.granted_bytes, 0));
    account.low_watermark = 0;
    send_to_peer_(*replica, message);
  }
  if (has_grants) return_timer_.start(kIdleGrantInterval, [this] { return_idle_grants(); });
}

std::uint64_t SnapshotSpace::compute_extra_grant(const Replica& replica,
                                                 std::uint64_t needed_bytes) const {
  const std::uint64_t total_bytes = needed_bytes + set_aside_bytes_;
  const std::uint64_t limit = store_.get_nominal_capacity() / 100 * kExtraGrantPercent;
  const std::uint64_t free_bytes = std::max(store_.get_free_bytes(), total_bytes) - total_bytes;
  return round_down(std::min({free_bytes / kExtraGrantDivisor, limit - std::min(limit, total_bytes),
                              replica.get_stored().size, kMaxExtraGrant}),
                    kChunkSize);
}

void SnapshotSpace::handle_request(Replica& replica, const pb::SpaceRequest& request) {
  if (request.returned_bytes() > 0)
    return release_grant(get_account(replica), request.returned_bytes());
  pb::PeerMessage reply = make_peer_message(replica.get_id(), replica.get_pairing_id());
  pb::SpaceGrant& grant = *reply.mutable_space_grant();
  grant.set_accepts_returns(true);
  if (request.has_revert()) {
    if (const auto refusal = check_own_revert(replica, request.revert())) {
      grant.set_revert_number(request.revert().revert_number());
      grant.set_revert_refusal(*refusal);
    }
    // See Replica::adopt_config(): the config must not share a log batch with the revert.
    return store_.flush([this, reply] {
      if (Replica* flushed = replicas_.find_pairing(PairId(reply.volume_id()), reply.exchange_id()))
        send_to_peer_(*flushed, reply);
    });
  }
  Account& account = get_account(replica);
  if (make_room_for_pinning(request.needed_bytes())) {
    grant.set_granted_bytes(request.needed_bytes() +
                            compute_extra_grant(replica, request.needed_bytes()));
    account.granted_bytes += grant.granted_bytes();
    store_.set_aside_bytes(set_aside_bytes_ += grant.granted_bytes());
  }
  send_to_peer_(replica, reply);
}

void SnapshotSpace::update_replica(PairId id) {
  if (store_.has_abandoned_request()) withdraw_requests();
  const auto found = accounts_.find(id);
  if (found == accounts_.end()) return;
  if (const Replica* replica = replicas_.find_pairing(id, found->second.pairing_id))
    return withdraw_ended_revert(*replica, found->second);
  release_grant(found->second, found->second.granted_bytes);
  if (const auto volume_id = found->second.checked_volume_id) store_.publish_demand(*volume_id, {});
  accounts_.erase(found);
  ++generation_;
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
  if (account.pending_request ||
      request.needed_bytes() >= account.refused_bytes.value_or(UINT64_MAX))
    return;
  account.pending_request = request;
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  *message.mutable_space_request() = request;
  send_to_peer_(replica, message);
}

// Space becomes free in the background, without an event.
void SnapshotSpace::schedule_retry(const Replica& replica, Account& account) {
  account.refused_at = runtime_.get_time();
  if (std::exchange(account.is_retry_pending, true)) return;
  runtime_.schedule(kSpaceRetryInterval, scope_.wrap([this, id = replica.get_id()] {
    if (const auto found = accounts_.find(id); found != accounts_.end()) {
      found->second.is_retry_pending = false;
      found->second.refused_bytes.reset();
    }
    ++generation_;
    replicas_.notify_change(id);
  }));
}

}  // namespace bulkhead
