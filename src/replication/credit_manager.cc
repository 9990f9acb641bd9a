#include "replication/credit_manager.h"

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "protocol/credit_limits.h"

namespace bulkhead {
namespace {

// The target doubles while requests follow each other faster than this, up to the limit.
constexpr Duration kMinRequestInterval = std::chrono::milliseconds(100);
constexpr std::uint64_t kMaxTargetBytes = 256 * kMiB;
constexpr std::uint64_t kMaxPinTargetBytes = 32 * kMiB;
// After each of these, it is half of what the writes in it were debited.
constexpr Duration kReviewInterval = std::chrono::seconds(1);
// Space becomes free in the background, without an event.
constexpr Duration kCreditRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kCreditRefusalLifetime = 5 * kCreditRetryInterval;
// A standby that lacks a trim whose row is gone is copied again, so a pass begins this late.
constexpr Duration kReclaimDelay = std::chrono::seconds(1);
// Between two steps, a waiting write can ask for credit.
constexpr Duration kReclaimStepDelay = std::chrono::milliseconds(1);
// Without a new trim, a row can become free by the end of a snapshot or of a copy.
constexpr Duration kReclaimRepeatInterval = std::chrono::seconds(20);

std::uint64_t get_target_bytes(const Replica& replica, const PairCredits::Member& member) {
  if (member.is_for_pins) return std::min(member.target_bytes, kMaxPinTargetBytes);
  return std::max(member.target_bytes, get_credit_floor(replica.get_config().size_bytes()));
}

void forget_unshared_rows(PairCredits& credits, Sequence sequence) {
  PairCredits::Member& mirror = credits.get_member(/*is_mirror=*/true, /*is_for_pins=*/true);
  mirror.account.begin_limit(sequence);
  if (!is_bug_injected("keep_unshared_rows")) mirror.known_rows = {};
}

std::uint64_t compute_missing_row_bytes(const Store& store, PairId id, ByteRange range) {
  std::uint64_t byte_count =
      round_up(range.get_end(), kChunkSize) - round_down(range.offset, kChunkSize);
  store.visit_head_rows(id, range, [&](std::uint64_t) { byte_count -= kChunkSize; });
  return byte_count;
}

// The snapshot sizes count the rows with data, except those that only deleted snapshots keep.
bool may_have_empty_rows(const Store& store, PairId id) {
  const SnapshotSizes sizes = store.compute_snapshot_sizes(id);
  return store.get_head_row_bytes(id) + store.get_pinned_bytes(id) >
         sizes.held_bytes + sizes.unshared_bytes;
}

// Only a pair frees rows, and a member keeps a credit of them.
std::uint64_t compute_reclaimable_bytes(const Store& store, const Replica& replica) {
  if (!replica.is_paired() || replica.is_being_listed()) return 0;
  return subtract_saturating(store.compute_trimmed_bytes(replica.get_id()),
                             get_credit_floor(replica.get_config().size_bytes()));
}

}  // namespace

// A trim creates rows only to hide the data of a clone's origin.
std::uint64_t CreditManager::compute_debit(const Replica& replica, const Member& member,
                                           ByteRange range, bool is_trim) const {
  const PairId id = replica.get_id();
  if (member.is_for_pins) {
    if (!member.account.is_thin() || !replicas_.get_space().has_credits()) return 0;
    return member.is_mirror && !is_bug_injected("debit_by_primary_pins")
               ? member.known_rows.count_unknown_chunks(range) * kChunkSize
               : store_.compute_newly_pinned_bytes(id, range);
  }
  if (is_trim) {
    if (!replica.get_config().has_origin()) return 0;
    if (member.is_mirror) return member.trimmable_chunks.count_unknown_chunks(range) * kChunkSize;
    std::uint64_t byte_count = 0;
    store_.visit_origin_chunks(id, range, [&](std::uint64_t) { byte_count += kChunkSize; });
    return byte_count;
  }
  if (member.is_mirror && !is_bug_injected("debit_by_primary_rows"))
    return member.known_rows.count_unknown_chunks(range) * kChunkSize;
  return member.account.is_thin() ? compute_missing_row_bytes(store_, id, range) : 0;
}

bool CreditManager::can_write(Replica& replica, ByteRange range, bool is_trim) {
  PairCredits& credits = replica.get_progress().credits;
  // A crash would bring a freed row back, and if that is shared, the write would need a pin credit.
  if (credits.get_member(/*is_mirror=*/false).is_freeing_rows &&
      store_.may_pin_rows(replica.get_id()) && !is_bug_injected("write_before_freed_rows_flush") &&
      compute_missing_row_bytes(store_, replica.get_id(), range) > 0) {
    return false;
  }
  bool has_credits = true;
  for (Member& member : credits.members) {
    const std::uint64_t usable_bytes = member.account.get_usable_bytes();
    if (range.length + 2 * kChunkSize <= usable_bytes) continue;
    std::uint64_t needed_bytes = compute_debit(replica, member, range, is_trim);
    if (needed_bytes <= usable_bytes) continue;
    has_credits = false;
    if (runtime_.get_time() >= member.retry_at && std::exchange(member.repeats_queries, false))
      member.known_rows.reopen_queries();
    const auto first_index =
        member.is_mirror ? member.known_rows.find_open_query(range) : std::nullopt;
    // A need that the answer will refute must take no standby's space and cause no purge.
    if (first_index) {
      needed_bytes = compute_debit(
          replica, credits.get_member(/*is_mirror=*/false, member.is_for_pins), range, is_trim);
    }
    request_credit(replica, member, needed_bytes, first_index);
  }
  return has_credits;
}

void CreditManager::debit_write(Replica& replica, Sequence sequence, ByteRange range,
                                bool is_trim) {
  PairCredits& credits = replica.get_progress().credits;
  if (is_trim) credits.last_trim_sequence = sequence;
  for (Member& member : credits.members) {
    const std::uint64_t byte_count = compute_debit(replica, member, range, is_trim);
    if (byte_count == 0) continue;
    member.account.add_debit(sequence, byte_count);
    member.recent_debit_bytes += byte_count;
    if (member.is_mirror && !is_trim) member.known_rows.add_range(range);
    if (member.is_mirror && !member.is_for_pins && replica.get_config().has_origin())
      member.trimmable_chunks.add_range(range);
    if (!member.is_mirror && member.is_for_pins)
      replicas_.get_space().get_pins().use_credit(replica.get_id(), byte_count);
  }
}

void CreditManager::request_ahead(Replica& replica) {
  for (Member& member : replica.get_progress().credits.members) {
    if (member.recent_debit_bytes > 0 &&
        member.account.get_usable_bytes() <= get_target_bytes(replica, member) / 2) {
      request_credit(replica, member, /*needed_bytes=*/0, std::nullopt);
    }
  }
}

void CreditManager::begin_snapshot_record(Replica& replica, const pb::SnapshotRecord& record) {
  PairCredits& credits = replica.get_progress().credits;
  const Sequence sequence(record.sequence());
  forget_unshared_rows(credits, sequence);
  if (record.revert_number() == 0) return;
  for (const bool is_mirror : {false, true}) {
    credits.get_member(is_mirror).account.begin_revert(sequence);
    credits.get_member(is_mirror).known_rows = {};
    credits.get_member(is_mirror).trimmable_chunks = {};
  }
}

void CreditManager::request_credit(Replica& replica, Member& member, std::uint64_t needed_bytes,
                                   std::optional<std::uint64_t> first_index) {
  if (member.account.is_request_pending()) return;
  const Time now = runtime_.get_time();
  if (now < member.retry_at && !first_index) {
    if (needed_bytes == 0) return;
    if (needed_bytes >= member.refused_bytes)
      return member.is_for_pins ? snapshot_space_.schedule_retry(replica) : schedule_retry(replica);
  }
  const bool is_frequent = now < std::exchange(member.requested_at, now) + kMinRequestInterval;
  const std::uint64_t factor = is_frequent ? 2 : 1;
  member.target_bytes = std::min(
      (needed_bytes > 0 ? 4 : factor) * std::max(get_target_bytes(replica, member), needed_bytes),
      kMaxTargetBytes);
  member.shrink_target_bytes.reset();
  pb::CreditRequest request;
  request.set_needed_bytes(needed_bytes);
  if (first_index) request.set_first_index(*first_index);
  send_request(replica, member, request);
  schedule_review(replica.get_id());
}

void CreditManager::send_request(Replica& replica, Member& member, pb::CreditRequest request) {
  request.set_target_bytes(get_target_bytes(replica, member));
  member.account.begin_request(request.may_shrink() ? std::optional(request.target_bytes())
                                                    : std::nullopt);
  member.needed_bytes = request.needed_bytes();
  member.is_freeing_rows = request.freed_trim_sequence() != 0;
  request.set_is_for_pins(member.is_for_pins);
  if (!member.is_mirror) {
    if (replica.get_progress().forwarded_writes.empty() ||
        is_bug_injected("shrink_before_forwarded_write")) {
      return serve_request(replica, request);
    }
    member.deferred_request = std::move(request);
    return;
  }
  ++request_count_;
  if (request.needed_bytes() > 0) ++awaited_request_count_;
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  *message.mutable_credit_request() = std::move(request);
  send_to_peer_(replica, message);
}

void CreditManager::serve_deferred_requests(Replica& replica) {
  for (Member& member : replica.get_progress().credits.members) {
    if (member.deferred_request)
      serve_request(replica, *std::exchange(member.deferred_request, std::nullopt));
  }
}

void CreditManager::handle_message(Replica& replica, const pb::PeerMessage& message) {
  if (message.has_credit_request()) return serve_request(replica, message.credit_request());
  const pb::CreditReply& reply = message.credit_reply();
  PairCredits& credits = replica.get_progress().credits;
  Member& mirror = credits.get_member(/*is_mirror=*/true, reply.is_for_pins());
  if (reply.is_reclaim_hint()) return begin_reclaim(replica, mirror);
  // It follows all statements from before the fetch.
  if (reply.is_sharing_hint()) return forget_unshared_rows(credits, Sequence());
  handle_reply(replica, mirror, reply);
}

void CreditManager::list_free_chunks(const Replica& replica, const pb::CreditRequest& request,
                                     pb::CreditReply& reply) const {
  constexpr int kMaskCount = KnownRows::kQueryChunkCount / KnownRows::kChunksPerMask;
  const PairId id = replica.get_id();
  const ByteRange range{request.first_index() * kChunkSize,
                        KnownRows::kQueryChunkCount * kChunkSize};
  const auto flip_bit = [&](auto& masks, std::uint64_t index) {
    const std::uint64_t bit = index - request.first_index();
    masks[static_cast<int>(bit / KnownRows::kChunksPerMask)] ^= std::uint64_t{1}
                                                                << bit % KnownRows::kChunksPerMask;
  };
  reply.set_first_index(request.first_index());
  reply.mutable_row_masks()->Resize(kMaskCount, request.is_for_pins() ? UINT64_MAX : 0);
  store_.visit_head_rows(id, range, [&](std::uint64_t index) {
    if (!request.is_for_pins() ||
        store_.compute_newly_pinned_bytes(id, {index * kChunkSize, kChunkSize}) != 0) {
      flip_bit(*reply.mutable_row_masks(), index);
    }
  });
  if (request.is_for_pins() || !replica.get_config().has_origin()) return;
  reply.mutable_trim_masks()->Resize(kMaskCount, UINT64_MAX);
  store_.visit_origin_chunks(
      id, range, [&](std::uint64_t index) { flip_bit(*reply.mutable_trim_masks(), index); });
}

void CreditManager::serve_request(Replica& replica, const pb::CreditRequest& request) {
  const PairId id = replica.get_id();
  const StoredReplica& stored = replica.get_stored();
  if (request.freed_trim_sequence() != 0 && request.first_index() < stored.size / kChunkSize &&
      !replica.is_being_listed()) {
    const std::uint64_t offset = request.first_index() * kChunkSize;
    const std::uint64_t old_bytes = compute_reclaimable_bytes(store_, replica);
    store_.free_trimmed_rows(
        id, {offset, std::min(KnownRows::kQueryChunkCount * kChunkSize, stored.size - offset)},
        std::min(Sequence(request.freed_trim_sequence()), stored.committed_sequence));
    TrimLedger& trims = replicas_.get_space().get_trims();
    trims.set_shard_bytes(subtract_saturating(
        trims.get_shard_bytes() + compute_reclaimable_bytes(store_, replica), old_bytes));
  }
  request.is_for_pins() ? snapshot_space_.adjust_pin_credit(replica, request)
                        : replicas_.get_space().adjust_credit(replica, request);
  pb::PeerMessage message = make_peer_message(id, replica.get_pairing_id());
  pb::CreditReply& reply = *message.mutable_credit_reply();
  reply.set_sequence(stored.last_sequence);
  reply.set_is_for_pins(request.is_for_pins());
  write_statement(replicas_.get_space().state_credits(replica), reply);
  if (!replica.is_primary() && request.has_first_index() &&
      request.first_index() < kMaxVolumeSize / kChunkSize) {
    list_free_chunks(replica, request, reply);
  }
  auto send_reply = scope_.wrap([this, id, message = std::move(message)] {
    Replica* flushed = replicas_.find_pairing(id, message.exchange_id());
    if (flushed == nullptr) return;
    if (!flushed->is_primary()) return send_to_peer_(*flushed, message);
    handle_reply(*flushed,
                 flushed->get_progress().credits.get_member(/*is_mirror=*/false,
                                                            message.credit_reply().is_for_pins()),
                 message.credit_reply());
  });
  if (is_bug_injected("volatile_credit"))
    return static_cast<void>(runtime_.schedule(Duration::zero(), std::move(send_reply)));
  store_.flush(std::move(send_reply));
}

void CreditManager::handle_reply(Replica& replica, Member& member, const pb::CreditReply& reply) {
  const CreditStatement statement =
      PairCredits::select_credit(member, read_statement(Sequence(reply.sequence()), reply));
  if (member.account.finish_request(statement) && !reply.row_masks().empty()) {
    member.known_rows.add_answer(
        reply.first_index(),
        {reply.row_masks().data(), static_cast<std::size_t>(reply.row_masks_size())});
    member.trimmable_chunks.add_answer(
        reply.first_index(),
        {reply.trim_masks().data(), static_cast<std::size_t>(reply.trim_masks_size())});
  }
  if (const std::uint64_t credit_bytes = statement.credit_bytes.value_or(UINT64_MAX);
      credit_bytes < std::max(member.needed_bytes, get_target_bytes(replica, member))) {
    member.retry_at = runtime_.get_time() + kCreditRetryInterval;
    member.refused_bytes = credit_bytes < member.needed_bytes ? member.needed_bytes : UINT64_MAX;
    // A trim, or the deletion of a snapshot, may end the sharing that the write waits for.
    member.repeats_queries = member.is_for_pins && credit_bytes < member.needed_bytes;
  }
  member.is_freeing_rows = false;
  if (member.reclaim_index) schedule_reclaim_step(replica, member, kReclaimStepDelay);
  ++generation_;
  replicas_.notify_change(replica.get_id());
}

void CreditManager::schedule_retry(Replica& replica) {
  PairCredits& credits = replica.get_progress().credits;
  credits.refused_at = runtime_.get_time();
  if (std::exchange(credits.is_retry_pending, true)) return;
  runtime_.schedule(kCreditRetryInterval, scope_.wrap([this, id = replica.get_id(),
                                                       pairing_id = replica.get_pairing_id()] {
    if (Replica* current = replicas_.find_pairing(id, pairing_id))
      current->get_progress().credits.is_retry_pending = false;
    ++generation_;
    replicas_.notify_change(id);
  }));
}

bool CreditManager::is_waiting_for_space(const Replica& replica) const {
  const std::optional<Time>& refused_at = replica.get_progress().credits.refused_at;
  return refused_at && runtime_.get_time() - *refused_at < kCreditRefusalLifetime;
}

absl::btree_set<PairId> CreditManager::list_waiting_ids() const {
  absl::btree_set<PairId> ids;
  for (const PairId id : reviewed_ids_) {
    const Replica* replica = replicas_.find_replica(id);
    if (replica != nullptr && is_waiting_for_space(*replica)) ids.insert(id);
  }
  return ids;
}

void CreditManager::update_replica(PairId id) {
  if (!replicas_.get_space().has_credits()) return;
  if (!reclaim_timer_.is_pending())
    reclaim_timer_.start(kReviewInterval, [this] { request_reclaims(); });
  Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->is_primary() || !replica->is_paired() ||
      std::exchange(replica->get_progress().credits.is_first_review_scheduled, true)) {
    return;
  }
  // A write that waited in an earlier pairing may not have seen it end.
  ++generation_;
  schedule_review(id);
}

void CreditManager::request_reclaims() {
  reclaim_timer_.start(kReviewInterval, [this] { request_reclaims(); });
  SpaceManager& space = replicas_.get_space();
  std::uint64_t trimmed_bytes = 0;
  for (const auto& [id, replica] : replicas_.get_replicas())
    trimmed_bytes += compute_reclaimable_bytes(store_, replica);
  space.get_trims().set_shard_bytes(trimmed_bytes);
  const bool is_room_low = space.is_room_below(kReclaimRoomPercent);
  if (!is_room_low && !space.get_trims().is_reclaim_requested()) return;
  for (auto& [id, replica] : replicas_.get_replicas()) {
    if (!replica.is_paired() || !(is_room_low ? may_have_empty_rows(store_, id)
                                              : compute_reclaimable_bytes(store_, replica) > 0)) {
      continue;
    }
    if (replica.is_primary()) {
      begin_reclaim(replica, replica.get_progress().credits.get_member(/*is_mirror=*/false));
      continue;
    }
    pb::PeerMessage message = make_peer_message(id, replica.get_pairing_id());
    message.mutable_credit_reply()->set_is_reclaim_hint(true);
    send_to_peer_(replica, message);
  }
}

void CreditManager::begin_reclaim(Replica& replica, Member& member) {
  const Time now = runtime_.get_time();
  if (member.reclaim_index ||
      (replica.get_progress().credits.last_trim_sequence <= member.reclaimed_sequence &&
       now < member.reclaimed_at + kReclaimRepeatInterval)) {
    return;
  }
  member.reclaimed_sequence = replica.get_stored().committed_sequence;
  member.reclaimed_at = now;
  member.reclaim_index = 0;
  schedule_reclaim_step(replica, member, kReclaimDelay);
}

// Like a shrink, a step follows the earlier writes, and no later write relies on its rows.
void CreditManager::schedule_reclaim_step(Replica& replica, Member& member, Duration delay) {
  const auto run_step = [this, is_mirror = member.is_mirror, id = replica.get_id(),
                         pairing_id = replica.get_pairing_id()] {
    Replica* current = replicas_.find_pairing(id, pairing_id);
    if (current == nullptr || !current->is_paired()) return;
    Member& target = current->get_progress().credits.get_member(is_mirror);
    if (!target.reclaim_index || target.account.is_request_pending() ||
        runtime_.get_time() < target.reclaimed_at + kReclaimDelay) {
      return;
    }
    const std::uint64_t first_index = *target.reclaim_index;
    *target.reclaim_index += KnownRows::kQueryChunkCount;
    if (*target.reclaim_index * kChunkSize >= current->get_config().size_bytes())
      target.reclaim_index.reset();
    if (!is_bug_injected("keep_reclaimed_rows")) target.known_rows.forget_query_range(first_index);
    pb::CreditRequest request;
    request.set_may_shrink(true);
    request.set_first_index(first_index);
    request.set_freed_trim_sequence(target.reclaimed_sequence);
    send_request(*current, target, request);
  };
  runtime_.schedule(delay, scope_.wrap(run_step));
}

void CreditManager::schedule_review(PairId id) {
  reviewed_ids_.insert(id);
  if (review_timer_.is_pending()) return;
  review_timer_.start(kReviewInterval, [this] {
    for (const PairId reviewed_id : std::exchange(reviewed_ids_, {})) {
      Replica* replica = replicas_.find_replica(reviewed_id);
      if (replica != nullptr && replica->is_primary() && replica->is_paired() &&
          review_credits(*replica)) {
        schedule_review(reviewed_id);
      }
    }
  });
}

bool CreditManager::review_credits(Replica& replica) {
  bool needs_review = is_waiting_for_space(replica);
  for (Member& member : replica.get_progress().credits.members) {
    const std::uint64_t debit_bytes = std::exchange(member.recent_debit_bytes, 0);
    needs_review |= debit_bytes > 0 || member.account.is_request_pending();
    if (member.account.is_request_pending() || (member.is_for_pins && !member.account.is_thin()))
      continue;
    member.target_bytes = std::min(round_up(debit_bytes / 2, kChunkSize), kMaxTargetBytes);
    const std::uint64_t target_bytes = get_target_bytes(replica, member);
    // A member whose rows and target cover its size keeps its whole reservation.
    if (std::min(member.account.get_usable_bytes(), replica.get_config().size_bytes()) <=
            (debit_bytes > 0 ? 2 : 1) * target_bytes ||
        std::exchange(member.shrink_target_bytes, target_bytes) == target_bytes) {
      continue;
    }
    pb::CreditRequest request;
    request.set_may_shrink(true);
    send_request(replica, member, request);
  }
  return needs_review;
}

}  // namespace bulkhead
