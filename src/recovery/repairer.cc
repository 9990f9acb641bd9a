#include "recovery/repairer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/volume_id.h"
#include "recovery/bad_blocks.h"
#include "storage/engine/error_marker.h"

namespace bulkhead {
namespace {

constexpr Duration kRepairPollInterval = std::chrono::milliseconds(10);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);
// An unanswered request is repeated after as long as it has waited, so a slow disk gets few more.
constexpr Duration kMaxRetryInterval = std::chrono::seconds(4);
// It doubles for a holder that exceeds it.
constexpr Duration kAttemptTimeout = std::chrono::seconds(2);
constexpr Duration kMaxAttemptTimeout = std::chrono::minutes(2);
// How long a single attempt waits for the controller's list of holders.
constexpr Duration kSearchTimeout = std::chrono::seconds(5);
constexpr Duration kConfigQueryInterval = std::chrono::seconds(2);
// Awaited repairs take turns with the others, so there must be few of those.
constexpr std::size_t kMaxAttemptCount = 64;

// A promotion and the first cutover after it share an epoch, so a mark from between the two does
// not count as inherited. A copy of the earlier history may still hold the block.
bool may_predate_promotion(const Replica& replica, const BlockOrigin& origin) {
  const pb::CutoverList& history = replica.get_record().history();
  return history.history_id() != 0 && origin.cutover_epoch == history.history_id() &&
         !history.cutovers().empty() &&
         origin.sequence <= history.cutovers().rbegin()->last_sequence();
}

bool is_peer_away(const Replica& replica) {
  return replica.get_link() != nullptr && replica.get_link()->is_failing();
}

}  // namespace

Repairer::Repairer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                   Pacer& pacer, Replicator& replicator, HolderLocator& locator,
                   absl::AnyInvocable<void(PairId)> query_config)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      links_(links),
      pacer_(pacer),
      replicator_(replicator),
      locator_(locator),
      query_config_(std::move(query_config)),
      query_timer_(runtime),
      request_timer_(runtime) {}

Repairer::~Repairer() {
  for (auto& [address, repair] : repairs_) {
    if (Replica* replica = replicas_.find_replica(address.first)) {
      replica->remove_write_observer(&repair);
    }
  }
}

void Repairer::repair_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets,
                             Completion completion, const SubstituteHandler& on_substitute,
                             const std::shared_ptr<RepairedBlocks>& repaired_blocks) {
  BULKHEAD_CHECK(!offsets.empty() && completion, "pair {:016x}", replica.get_id());
  for (const std::uint64_t offset : offsets) {
    Repair& repair = start_repair(replica, offset);
    repair.is_awaited = repair.reports_loss = true;
    if (on_substitute) repair.on_substitute = on_substitute;
    if (repaired_blocks) repair.recipients.push_back(repaired_blocks);
    if (offset == offsets.back()) repair.completions.push_back(std::exchange(completion, nullptr));
  }
}

bool Repairer::try_repair(Replica& replica, std::uint64_t offset, bool is_first_attempt) {
  if (attempt_count_ >= kMaxAttemptCount) return false;
  const bool is_new = !repairs_.contains({replica.get_id(), offset});
  Repair& repair = start_repair(replica, offset);
  repair.reports_loss |= is_first_attempt;
  if (is_new) {
    repair.is_counted = true;
    ++attempt_count_;
  }
  return true;
}

Repairer::Repair& Repairer::start_repair(Replica& replica, std::uint64_t offset) {
  BULKHEAD_CHECK(replica.is_member() && replica.contains({offset, kBlockSize}),
                 "pair {:016x}: offset={}", replica.get_id(), offset);
  const BlockAddress address{replica.get_id(), offset};
  const auto [entry, is_new] = repairs_.try_emplace(address);
  Repair& repair = entry->second;
  if (!is_new) return repair;
  repair.range = {offset, kBlockSize};
  repair.instance = replica.get_instance();
  repair.started_at = runtime_.get_time();
  replica.add_write_observer(&repair);
  store_.read(replica.get_id(), repair.range,
              repair.scope.wrap(std::bind_front(&Repairer::confirm_bad_block, this, address)));
  return repair;
}

// The read that found the block bad may be older than a write or a repair of it. The peer's content
// could then undo that write, or the peer's bad block pass for a loss.
void Repairer::confirm_bad_block(const BlockAddress& address, ReadResult content) {
  const auto [id, offset] = address;
  Repair& repair = repairs_.at(address);
  Replica* replica = find_replica(address, repair);
  if (replica == nullptr) return finish_repair(address, true);
  if (find_conflict(store_, *replica, repair.range)) return finish_repair(address, false);
  if (content.bad_blocks.empty() &&
      !list_inherited_blocks(store_, *replica, repair.range).empty()) {
    repair.exact_block = std::move(content.data);
  } else if (content.bad_blocks.empty()) {
    // The error was transient. Writing the block removes its mark, and has a copy send it again.
    if (!replica->is_sealed() && find_block_origin(store_, id, offset)) {
      replicas_.replace_bad_block(*replica, offset, std::move(content),
                                  store_.get_chunk_version(id, offset / kChunkSize));
    }
    return finish_repair(address, true);
  } else {
    const std::uint32_t lost_checksum = content.lost_checksums.front();
    if (lost_checksum != 0) repair.exact_checksums.push_back(lost_checksum);
    repair.is_own_fault = (lost_checksum != 0 && content.placeholder_count == 0) ||
                          list_inherited_blocks(store_, *replica, repair.range).empty();
  }
  mark_bad_block(store_, replicas_, *replica, offset);
  search_own_images(id, repair);
}

std::vector<std::uint32_t> Repairer::Repair::list_checksums() const {
  std::vector<std::uint32_t> checksums = exact_checksums;
  checksums.insert(checksums.end(), inexact_checksums.begin(), inexact_checksums.end());
  return checksums;
}

bool Repairer::Repair::offer_by_checksum(const Buffer& data) {
  if (is_lost_content(data, exact_checksums)) {
    exact_block = data;  // As if the own disk had returned it again.
    return true;
  }
  if (!is_lost_content(data, inexact_checksums)) return false;
  inexact_block = data;
  return true;
}

void Repairer::search_own_images(PairId id, Repair& repair) {
  repair.is_confirmed = false;
  find_lost_content(store_, list_other_images(store_, replicas_, id), repair.range.offset,
                    repair.list_checksums(), repair.scope.wrap([this, &repair](const Buffer& data) {
                      repair.offer_by_checksum(data);
                      repair.is_confirmed = true;
                      schedule_requests();
                    }));
}

bool Repairer::learn_checksum(PairId id, Repair& repair, std::uint32_t checksum, bool is_exact) {
  std::vector<std::uint32_t>& checksums =
      is_exact ? repair.exact_checksums : repair.inexact_checksums;
  if (checksum == 0 || absl::c_linear_search(checksums, checksum) ||
      absl::c_linear_search(repair.exact_checksums, checksum)) {
    return false;
  }
  checksums.push_back(checksum);
  for (auto& [holder, request] : repair.requests) request = {.link = request.link};
  search_own_images(id, repair);
  return true;
}

Replica* Repairer::find_replica(const BlockAddress& address, const Repair& repair) {
  Replica* replica = replicas_.find_replica(address.first);
  const bool is_current = replica != nullptr && replica->get_instance() == repair.instance &&
                          replica->is_intact() && !repair.is_overwritten;
  return is_current ? replica : nullptr;
}

void Repairer::schedule_requests() {
  request_timer_.start(Duration::zero(), [this] { send_requests(); });
}

void Repairer::send_requests() {
  std::vector<BlockAddress> finished_addresses;
  bool is_blocked = false;
  auto entry = repairs_.upper_bound(last_requested_address_);
  for (std::size_t count = repairs_.size(); count > 0; --count, ++entry) {
    if (entry == repairs_.end()) entry = repairs_.begin();
    auto& [address, repair] = *entry;
    Replica* replica = find_replica(address, repair);
    if (replica != nullptr && !repair.is_confirmed) continue;
    const Progress progress = replica != nullptr && !try_offered_blocks(*replica, repair)
                                  ? request_from_holders(*replica, repair)
                                  : Progress::kFinished;
    if (progress == Progress::kFinished) finished_addresses.push_back(address);
    is_blocked |= progress == Progress::kBlocked;
  }
  if (!repairs_.empty()) {
    request_timer_.start(is_blocked ? kRepairPollInterval : kRetryInterval,
                         [this] { send_requests(); });
  }
  for (const BlockAddress& address : finished_addresses) finish_repair(address, true);
}

// The holder that has waited longest goes first, or a slow pacer would admit only the first one.
Repairer::Progress Repairer::request_from_holders(Replica& replica, Repair& repair) {
  const bool is_locating = (repair.is_missing_on_peer || is_peer_away(replica)) &&
                           !locate_holders(replica.get_id(), repair);
  std::vector<const pb::Member*> holders = list_other_holders(replica, repair);
  holders.insert(holders.begin(), &replica.get_peer());
  const auto get_sending_time = [&](const pb::Member* holder) {
    const auto request =
        repair.requests.find({NodeId(holder->node_id()), holder == &replica.get_peer()});
    return request != repair.requests.end() ? request->second.sent_at : Time::min();
  };
  std::ranges::stable_sort(holders, {}, get_sending_time);
  const bool is_waiting = repair.is_awaited ||
                          (is_locating && runtime_.get_time() < repair.started_at + kSearchTimeout);
  Progress progress = is_waiting ? Progress::kWaiting : Progress::kFinished;
  for (const pb::Member* holder : holders) {
    progress =
        std::max(progress, request_block(replica, repair, *holder, holder == &replica.get_peer()));
  }
  release_earlier_pairs(replica, repair);
  if (progress == Progress::kFinished && repair.is_missing_on_peer && !may_survive(replica, repair))
    report_loss(replica.get_id(), repair);
  return progress;
}

std::vector<const pb::Member*> Repairer::list_other_holders(const Replica& replica,
                                                            const Repair& repair) const {
  std::vector<const pb::Member*> holders;
  const bool needs_all = repair.is_missing_on_peer || is_peer_away(replica);
  if (!needs_all && !replica.needs_former_members()) return holders;
  for (const pb::Member& member : replica.get_former_members()) holders.push_back(&member);
  if (!needs_all) return holders;
  for (const pb::Member& holder : locator_.get_holders(replica.get_id())) {
    if (!replica.has_peer(NodeId(holder.node_id())) &&
        std::ranges::count(holders, holder.node_id(), &pb::Member::node_id) == 0) {
      holders.push_back(&holder);
    }
  }
  return holders;
}

Repairer::Progress Repairer::request_block(Replica& replica, Repair& repair,
                                           const pb::Member& holder, bool is_for_peer) {
  const Time now = runtime_.get_time();
  const NodeId holder_id(holder.node_id());
  Request& request = repair.requests[{holder_id, is_for_peer}];
  if (!repair.is_awaited && request.id != 0) {
    if (request.is_answered || request.link->is_failing()) return Progress::kFinished;
    if (now < request.sent_at + request.timeout) return Progress::kWaiting;
    attempt_timeouts_[holder_id] = std::min(2 * request.timeout, kMaxAttemptTimeout);
    return Progress::kFinished;
  }
  const Duration waited_time =
      request.is_outstanding ? request.sent_at - request.first_sent_at : Duration::zero();
  if (now < request.sent_at + std::clamp(waited_time, kRetryInterval, kMaxRetryInterval))
    return Progress::kWaiting;
  request.link =
      is_for_peer && replica.is_relayed() ? replica.get_relay() : links_.acquire_link(holder);
  if (request.link->is_failing()) return Progress::kFinished;
  // In a pair, an uncommitted write is about to reach both members.
  if (!request.link->is_connected() || pacer_.get_delay(now) > Duration::zero() ||
      (replica.is_paired() && replica.find_uncommitted_write(repair.range) != 0)) {
    return Progress::kBlocked;
  }
  replicas_.invalidate_uncommitted_writes(replica, repair.range);
  // A peer that lacks an uncommitted write to the block may still receive it, intact.
  const Sequence write_sequence = replica.find_uncommitted_write(repair.range);
  const auto timeout = attempt_timeouts_.find(holder_id);
  Request next{.link = request.link,
               .id = runtime_.get_random(),
               .first_sent_at = now,
               .sent_at = now,
               .timeout = timeout != attempt_timeouts_.end() ? timeout->second : kAttemptTimeout,
               .epoch = replica.get_epoch(),
               .is_for_peer = is_for_peer,
               .uses_acknowledged_origin = repair.acknowledged_origin.has_value(),
               .is_for_substitute = is_for_peer && write_sequence != 0 && repair.on_substitute,
               .is_outstanding = true,
               .is_answered = request.is_answered,
               .rules_out_checksums = request.rules_out_checksums};
  const auto get_meaning = [](const Request& sent) {
    return std::tuple(sent.epoch, sent.is_for_peer, sent.uses_acknowledged_origin,
                      sent.is_for_substitute);
  };
  if (request.is_outstanding && get_meaning(request) == get_meaning(next)) {
    next.id = request.id;
    next.first_sent_at = request.first_sent_at;
  }
  request = std::move(next);
  pb::PeerMessage message = make_peer_message(replica.get_id(), request.id);
  pb::FetchBlock& fetch =
      is_for_peer ? *message.mutable_fetch_block() : *message.mutable_fetch_former_block();
  fetch.set_offset(repair.range.offset);
  fetch.set_last_sequence(replica.get_stored().last_sequence);
  if (const std::vector<std::uint32_t> checksums = repair.list_checksums(); !checksums.empty()) {
    fetch.set_lost_checksum(checksums.front());
    fetch.mutable_other_checksums()->Add(checksums.begin() + 1, checksums.end());
  }
  if (is_for_peer) {
    fetch.set_epoch(replica.get_epoch());
    fetch.set_committed_sequence(write_sequence == 0 || request.is_for_substitute
                                     ? replica.get_stored().committed_sequence
                                     : write_sequence);
  } else {
    const BlockOrigin origin = repair.acknowledged_origin.value_or(
        mark_bad_block(store_, replicas_, replica, repair.range.offset));
    fetch.set_epoch(origin.cutover_epoch);
    fetch.set_committed_sequence(origin.sequence);
    fetch.set_has_uncommitted_write(origin.has_uncommitted_write);
    fetch.set_revert_snapshot_id(replica.get_stored().revert_snapshot_id);
    *fetch.mutable_history() = replica.get_history().get_list();
    fetch.set_cutover_epoch(replica.get_record().cutover_epoch());
  }
  request.message_size = message.ByteSizeLong();
  request.link->send(message);
  request.link->expect_reply();
  pacer_.charge_message(kBlockSize, now);
  last_requested_address_ = {replica.get_id(), repair.range.offset};
  return Progress::kWaiting;
}

void Repairer::handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const pb::FetchedBlock& block = message.fetched_block();
  const BlockAddress address{message.volume_id(), block.offset()};
  const auto found = repairs_.find(address);
  if (found == repairs_.end()) return;
  Repair& repair = found->second;
  const auto entry = std::ranges::find_if(repair.requests, [&](const auto& sent) {
    return sent.first.first == sender && sent.second.id == message.exchange_id();
  });
  if (entry == repair.requests.end()) return;
  Request& request = entry->second;
  if (!std::exchange(request.is_outstanding, false)) return;
  request.is_answered = true;
  // Most holders lack the block, and their answers would otherwise take most of the rate.
  if (payload.empty()) {
    pacer_.refund_message(kBlockSize, request.message_size + message.ByteSizeLong(),
                          runtime_.get_time());
  }
  request.rules_out_checksums = block.rules_out_checksums();
  if (runtime_.get_time() - request.first_sent_at < kAttemptTimeout / 2)
    attempt_timeouts_.erase(sender);
  Replica* replica = find_replica(address, repair);
  if (replica == nullptr) return finish_repair(address, true);
  if (request.is_for_peer && !replica->has_peer(sender)) return;
  const bool is_found = block.outcome() == pb::FetchedBlock::FOUND && payload.size() == kBlockSize;
  const bool has_peer_origin = request.is_for_peer && block.has_earlier_origin();
  if ((is_found || (has_peer_origin && payload.empty())) && request.is_for_substitute) {
    pass_substitute(
        *replica, repair,
        {is_found ? std::move(payload) : storage::make_placeholder(block.lost_checksum()),
         /*is_bad=*/!is_found});
    return finish_repair(address, true);
  }
  // How the holder's block relates to the lost one, by their sequence numbers.
  const bool is_exact =
      block.is_exact() && (request.is_for_peer || !request.uses_acknowledged_origin);
  const bool is_inexact = !is_exact && (block.is_exact() || !block.needs_write());
  if (is_found && (request.is_for_peer || is_exact)) {
    // A complete candidate would never receive the block. A sealed replica asks again in the next
    // epoch.
    if (!block.needs_write() && !replica->is_sealed()) {
      store_block(*replica, repair, std::move(payload));
      return finish_repair(address, true);
    }
    if (block.needs_write()) repair.exact_block = std::move(payload);
  } else if (!repair.offer_by_checksum(payload) && is_found && is_inexact) {
    repair.inexact_block = std::move(payload);
  }
  if (block.has_earlier_origin() && !request.is_for_peer) {
    follow_earlier_origin(*replica, repair, decode_origin(block.earlier_origin()), is_exact);
  }
  if (has_peer_origin && request.epoch == replica->get_epoch()) {
    adopt_peer_origin(*replica, block.offset(), decode_origin(block.earlier_origin()));
  }
  if (request.is_for_peer && block.outcome() == pb::FetchedBlock::INHERITED) {
    repair.peer_marked_epoch = request.epoch;
  }
  if (try_offered_blocks(*replica, repair)) return finish_repair(address, true);
  if ((is_exact || is_inexact) && !request.is_for_substitute &&
      learn_checksum(address.first, repair, block.lost_checksum(), is_exact)) {
    return;
  }
  handle_missing_block(*replica, repair, request, block.outcome());
}

// Blocks of an origin that is not exact may be stored only like any inexact block, so the mark
// stays.
void Repairer::follow_earlier_origin(Replica& replica, Repair& repair, const BlockOrigin& origin,
                                     bool is_exact) {
  if (is_exact) {
    store_.mark_bad_blocks(replica.get_id(), {&repair.range.offset, 1}, origin);
    return replicas_.notify_change(replica.get_id());
  }
  if (repair.acknowledged_origin &&
      repair.acknowledged_origin->cutover_epoch <= origin.cutover_epoch)
    return;
  repair.acknowledged_origin = origin;
  for (auto& [holder, request] : repair.requests) {
    if (!request.is_for_peer) request = {.link = request.link};
  }
}

// The peer has every write of this replica to the block, and still its mark with `origin`. A
// catch-up has therefore left the block out of the uncommitted write that this replica has lost.
void Repairer::adopt_peer_origin(Replica& replica, std::uint64_t offset,
                                 const BlockOrigin& origin) {
  const BlockOrigin own_origin = mark_bad_block(store_, replicas_, replica, offset);
  if (!own_origin.has_uncommitted_write || is_from_earlier_pair(replica, own_origin) ||
      replica.is_sealed()) {
    return;
  }
  store_.mark_bad_blocks(replica.get_id(), {&offset, 1}, origin);
  replicas_.notify_change(replica.get_id());
}

// An inherited block may have two valid contents, so a pair decides with a write. Until that is
// committed, a member that lacks it still has its mark, and neither member answers a read.
bool Repairer::try_offered_blocks(Replica& replica, Repair& repair) {
  const ByteRange range = repair.range;
  if ((repair.exact_block.empty() && repair.inexact_block.empty()) || replica.is_sealed()) {
    return false;
  }
  const BlockOrigin origin = mark_bad_block(store_, replicas_, replica, range.offset);
  const bool is_exact = !repair.exact_block.empty();
  if (!is_from_earlier_pair(replica, origin)) {
    if (is_exact) store_block(replica, repair, std::move(repair.exact_block));
    return is_exact;
  }
  const bool is_unread = repair.peer_marked_epoch == replica.get_epoch() &&
                         !may_have_been_read(replica, repair.acknowledged_origin.value_or(origin));
  if (!(is_exact || is_unread) || !replica.is_primary() || !Replicator::can_submit_write(replica) ||
      range.get_end() > replica.get_writable_size() ||
      !replicator_.has_space_for_write(replica, range, /*is_trim=*/false)) {
    return false;
  }
  count_repair(repair);
  spdlog::warn("volume {}: repaired the block at offset {} with a write",
               format_volume_id(replica.get_id()), range.offset);
  replicator_.submit_write(replica, range,
                           std::move(is_exact ? repair.exact_block : repair.inexact_block));
  return true;
}

// A holder may have returned just before the repair began, so an older list proves no loss.
bool Repairer::locate_holders(PairId id, const Repair& repair) {
  const bool decides_loss = repair.reports_loss || repair.exhausted_origin;
  return locator_.locate_holders(id, decides_loss ? repair.started_at : Time::min());
}

// A holder that the controller lists is running, even if its link is still failing.
bool Repairer::awaits_holder(const Replica& replica, const Repair& repair) {
  if (!locate_holders(replica.get_id(), repair)) return true;
  const std::span<const pb::Member> running_holders = locator_.get_holders(replica.get_id());
  return std::ranges::any_of(list_other_holders(replica, repair), [&](const pb::Member* holder) {
    const auto found = repair.requests.find({NodeId(holder->node_id()), false});
    if (found == repair.requests.end()) return true;
    return !found->second.is_answered &&
           (!found->second.link->is_failing() ||
            std::ranges::count(running_holders, holder->node_id(), &pb::Member::node_id) > 0);
  });
}

bool Repairer::may_survive(Replica& replica, const Repair& repair) {
  const BlockOrigin origin = mark_bad_block(store_, replicas_, replica, repair.range.offset);
  const bool is_auditing = replica.get_record().audit() != pb::AUDIT_DONE;
  return awaits_holder(replica, repair) || is_from_earlier_pair(replica, origin) ||
         repair.is_inherited_on_peer || (is_auditing && !repair.is_bad_on_former_member) ||
         may_predate_promotion(replica, origin) || !repair.exact_block.empty();
}

// The removed member is gone, so it cannot answer that its block is bad. An image that waited for
// it would pin its replica's writes without end.
bool Repairer::is_lost_for_good(const Replica& replica, const Repair& repair) {
  const PairId id = replica.get_id();
  const std::optional<BlockOrigin> origin = find_block_origin(store_, id, repair.range.offset);
  const auto rules_out = [&](NodeId node_id, bool is_peer) {
    const auto found = repair.requests.find({node_id, is_peer});
    return found != repair.requests.end() && found->second.rules_out_checksums;
  };
  if (!origin || !is_from_earlier_pair(replica, *origin) || origin->has_uncommitted_write ||
      repair.acknowledged_origin || !replica.is_paired() || repair.exact_checksums.empty() ||
      !std::ranges::all_of(repair.exact_checksums, storage::has_data) ||
      !rules_out(NodeId(replica.get_peer().node_id()), /*is_peer=*/true) ||
      !std::ranges::all_of(list_other_holders(replica, repair), [&](const pb::Member* holder) {
        const NodeId node_id(holder->node_id());
        const auto found = repair.requests.find({node_id, false});
        return rules_out(node_id, false) ||
               (found != repair.requests.end() && found->second.link != nullptr &&
                found->second.link->is_failing());
      })) {
    return false;
  }
  const Time now = runtime_.get_time();
  Search& search = searches_.try_emplace(id, Search{replica.get_epoch(), now}).first->second;
  if (std::exchange(search.epoch, replica.get_epoch()) != replica.get_epoch()) {
    search.started_at = now;
    search.former_member_ids.reset();
  }
  if (now - search.started_at < kLastCopyTimeout) return false;
  query_former_members(id);
  return search.former_member_ids &&
         std::ranges::all_of(*search.former_member_ids,
                             [&](NodeId node_id) { return rules_out(node_id, false); });
}

// Once no earlier pair can help, the block stops holding back the release of their members. Only an
// inherited mark permits an inexact block, so it stays until every holder has been searched.
void Repairer::release_earlier_pairs(Replica& replica, Repair& repair) {
  const PairId id = replica.get_id();
  const std::uint64_t offset = repair.range.offset;
  const bool is_exhausted =
      repair.exhausted_origin && repair.exhausted_origin == find_block_origin(store_, id, offset);
  if (!(is_exhausted || is_lost_for_good(replica, repair)) || !repair.exact_block.empty() ||
      !repair.inexact_block.empty() ||
      !(repair.is_missing_on_peer || replicas_.get_trust().is_peer_lost(replica)) ||
      awaits_holder(replica, repair)) {
    return;
  }
  repair.exhausted_origin.reset();
  store_.mark_bad_blocks(id, {&offset, 1}, derive_block_origin(store_, replica, offset));
  replicas_.notify_change(id);
}

void Repairer::report_loss(PairId id, const Repair& repair) {
  if (!repair.reports_loss) return;
  ++lost_count_;
  spdlog::error("volume {}: the block at offset {} is bad on both replicas", format_volume_id(id),
                repair.range.offset);
}

bool Repairer::check_last_copy_timeout(PairId id, const Repair& repair) {
  if (runtime_.get_time() - repair.started_at < kLastCopyTimeout) return false;
  const auto has_answered = [&](NodeId node_id) {
    const auto found = repair.requests.find({node_id, false});
    return found != repair.requests.end() && found->second.is_answered &&
           !found->second.link->is_failing();
  };
  if (repair.former_member_ids && std::ranges::all_of(*repair.former_member_ids, has_answered))
    return true;
  query_former_members(id);
  return false;
}

void Repairer::query_former_members(PairId id) {
  if (queried_ids_.insert(id).second) query_config_(id);
  if (!query_timer_.is_pending())
    query_timer_.start(kConfigQueryInterval, [this] { queried_ids_.clear(); });
}

// An answer from before the timeout may be outdated by then.
void Repairer::apply_update(const pb::ConfigUpdate& update) {
  for (const pb::FormerMembers& members : update.former_members()) {
    const PairId id(members.volume_id());
    if (const auto search = searches_.find(id);
        search != searches_.end() &&
        runtime_.get_time() - search->second.started_at >= kLastCopyTimeout) {
      search->second.former_member_ids.emplace(members.node_ids().begin(),
                                               members.node_ids().end());
    }
    for (auto entry = repairs_.lower_bound({id, 0});
         entry != repairs_.end() && entry->first.first == id; ++entry) {
      if (runtime_.get_time() - entry->second.started_at < kLastCopyTimeout) continue;
      entry->second.former_member_ids.emplace(members.node_ids().begin(), members.node_ids().end());
    }
  }
}

void Repairer::count_repair(const Repair& repair) {
  ++repaired_count_;
  if (repair.is_own_fault) ++own_repaired_count_;
}

void Repairer::store_block(Replica& replica, const Repair& repair, Buffer data) {
  const PairId id = replica.get_id();
  const std::uint64_t offset = repair.range.offset;
  count_repair(repair);
  spdlog::warn("volume {}: repaired the block at offset {}", format_volume_id(id), offset);
  for (const std::weak_ptr<RepairedBlocks>& recipient : repair.recipients) {
    // `data` may be a slice of a receive buffer, all of which the recipient would keep.
    if (const auto blocks = recipient.lock()) (*blocks)[offset] = Buffer::copy_from(data.as_span());
  }
  replicas_.replace_bad_block(replica, offset, {.data = std::move(data)},
                              store_.get_chunk_version(id, offset / kChunkSize));
}

// The peer may end with the substitute or with the write's own content, so this replica must take
// the block from it afterwards. An error marker ensures that even if the disk error is transient,
// and has no checksum, because neither content may be taken from another image.
void Repairer::pass_substitute(Replica& replica, Repair& repair, Substitute substitute) {
  const SubstituteHandler on_substitute = std::exchange(repair.on_substitute, nullptr);
  if (replica.is_sealed() || replica.find_uncommitted_write(repair.range) == 0) return;
  const PairId id = replica.get_id();
  const std::uint64_t offset = repair.range.offset;
  const BlockOrigin origin = mark_bad_block(store_, replicas_, replica, offset);
  replicas_.replace_bad_block(
      replica, offset,
      {.data = storage::make_placeholder(storage::kErrorMarker), .bad_blocks = {offset}},
      store_.get_chunk_version(id, offset / kChunkSize));
  store_.mark_bad_blocks(id, {&offset, 1}, origin);
  on_substitute(offset, std::move(substitute));
}

void Repairer::handle_missing_block(Replica& replica, Repair& repair, const Request& request,
                                    pb::FetchedBlock::Outcome outcome) {
  const PairId id = replica.get_id();
  const std::uint64_t offset = repair.range.offset;
  if (!request.is_for_peer && outcome == pb::FetchedBlock::BAD) {
    repair.is_bad_on_former_member = true;
    const BlockOrigin origin = mark_bad_block(store_, replicas_, replica, offset);
    if (is_from_earlier_pair(replica, origin)) repair.exhausted_origin = origin;
  } else if (request.is_for_peer &&
             (outcome == pb::FetchedBlock::BAD || outcome == pb::FetchedBlock::INHERITED)) {
    repair.is_missing_on_peer = true;
    repair.is_inherited_on_peer = outcome == pb::FetchedBlock::INHERITED;
    if (!may_survive(replica, repair) || check_last_copy_timeout(id, repair)) {
      report_loss(id, repair);
      return finish_repair({id, offset}, false);
    }
  }
  if (!repair.is_awaited) schedule_requests();
}

void Repairer::finish_repair(const BlockAddress& address, bool is_readable) {
  auto node = repairs_.extract(address);
  Repair& repair = node.mapped();
  if (Replica* replica = replicas_.find_replica(address.first)) {
    replica->remove_write_observer(&repair);
    if (!replica->has_inherited_marks()) searches_.erase(address.first);
  } else {
    searches_.erase(address.first);
  }
  // Only a repair in place has healed the snapshots too.
  snapshot_prober_.probe_block(address.first, address.second);
  if (repair.is_counted) --attempt_count_;
  for (Completion& completion : repair.completions) completion(is_readable);
}

}  // namespace bulkhead
