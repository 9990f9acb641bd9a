#include "recovery/member_comparer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

constexpr Duration kStepTimeout = std::chrono::seconds(30);
// For a connection, a commit or room in the write stream.
constexpr Duration kShortRetryDelay = std::chrono::milliseconds(100);
// For a peer that cannot answer, as while it fetches a snapshot.
constexpr Duration kLongRetryDelay = std::chrono::seconds(5);
// The delay before a pass is repeated for unreadable blocks doubles this often, to 11 minutes.
constexpr int kMaxDelayDoublingCount = 7;

// A relayed pair cannot reach the recovery port.
bool can_compare(const Replica& replica) { return replica.is_paired() && !replica.is_relayed(); }

std::pair<std::uint64_t, Sequence> get_content_key(const Replica& replica) {
  return {replica.get_record().cutover_epoch(), replica.get_stored().revert_sequence};
}

bool is_readable(const pb::HeldSnapshot& snapshot) {
  return !snapshot.is_partial() && !snapshot.is_damaged();
}

}  // namespace

void MemberComparer::enable_comparisons() {
  if (std::exchange(is_enabled_, true)) return;
  for (const auto& [id, replica] : replicas_.get_replicas()) update_replica(id);
}

// A choice applies to a snapshot at the end of a comparison, which shows that the peer holds it.
bool MemberComparer::needs_comparison(const pb::HeldSnapshot& snapshot, const Job* job) const {
  return is_readable(snapshot) && (!snapshot.is_compared() || (snapshot.conflict_length() != 0 &&
                                                               job != nullptr && job->choice));
}

const pb::HeldSnapshot* MemberComparer::find_next_snapshot(PairId id, SnapshotId first_id,
                                                           const Job* job) const {
  const pb::HeldSnapshot* earlier = nullptr;
  for (const auto& [snapshot_id, snapshot] : replicas_.get_snapshots().get_snapshots(id)) {
    if (!needs_comparison(snapshot, job)) continue;
    if (snapshot_id >= first_id) return &snapshot;
    if (earlier == nullptr) earlier = &snapshot;
  }
  return earlier;
}

bool MemberComparer::has_work(const Replica& replica, const Job* job) const {
  return !replica.is_pair_compared() || (job != nullptr && job->needs_head) ||
         (job != nullptr && job->choice && replica.is_primary() &&
          replica.get_conflict_count() > 0) ||
         find_next_snapshot(replica.get_id(), SnapshotId(), job) != nullptr;
}

void MemberComparer::update_replica(PairId id) {
  if (!is_enabled_) return;
  const Replica* replica = replicas_.find_replica(id);
  const auto found = jobs_.find(id);
  if (replica == nullptr || !replica->is_intact() ||
      !has_work(*replica, found != jobs_.end() ? &found->second : nullptr)) {
    jobs_.erase(id);
    return;
  }
  Job& job = jobs_.try_emplace(id, runtime_).first->second;
  if (job.step && find_step_replica(id, job) == nullptr) schedule_step(id, job, Duration::zero());
  if (!can_compare(*replica)) job.link.reset();
  if (!job.step && !job.is_waiting && can_compare(*replica))
    schedule_step(id, job, Duration::zero());
}

void MemberComparer::apply_choice(const pb::ConflictChoice& choice) {
  const PairId id(choice.volume_id());
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->is_intact() || replica->get_epoch() != choice.epoch()) return;
  const bool is_chosen = choice.node_id() == replicas_.get_node_id();
  spdlog::warn("volume {}: an operator has chosen {} version of the conflicts",
               format_volume_id(id), is_chosen ? "this member's" : "the peer's");
  Job& job = jobs_.try_emplace(id, runtime_).first->second;
  if (job.choice && job.choice->epoch() == choice.epoch() &&
      job.choice->node_id() == choice.node_id())
    return;
  job.choice = choice;
  job.resolution_offset = 0;
  // Only a comparison shows the primary the blocks that the mirror alone has marked.
  job.needs_head = replica->is_primary();
  job.content_key = get_content_key(*replica);
  job.next_index = 0;
  SnapshotIndex& index = replicas_.get_snapshots();
  for (auto [snapshot_id, snapshot] : SnapshotIndex::Snapshots(index.get_snapshots(id))) {
    if (!is_chosen || snapshot.conflict_length() == 0) continue;
    snapshot.clear_conflict_length();
    index.update_snapshot(id, snapshot);
  }
  schedule_step(id, job, Duration::zero());
}

Replica* MemberComparer::find_step_replica(PairId id, const Job& job) {
  Replica* replica = replicas_.find_pairing(id, job.step->pairing_id);
  const bool is_current =
      replica != nullptr && replica->is_paired() && get_content_key(*replica) == job.content_key;
  return is_current ? replica : nullptr;
}

void MemberComparer::schedule_step(PairId id, Job& job, Duration delay) {
  job.step.reset();
  job.scope.cancel();
  job.is_waiting = true;
  job.timer.start(delay, [this, id, &job] {
    pacer_.queue_start(job.scope.wrap([this, id, &job] { start_step(id, job); }));
  });
}

void MemberComparer::start_step(PairId id, Job& job) {
  job.is_waiting = false;
  Replica* replica = replicas_.find_replica(id);
  if (replica != nullptr && job.choice && job.choice->epoch() != replica->get_epoch())
    job.choice.reset();
  if (replica == nullptr || !can_compare(*replica) || !has_work(*replica, &job))
    return update_replica(id);
  const StoredReplica& stored = replica->get_stored();
  if (const auto key = get_content_key(*replica); std::exchange(job.content_key, key) != key) {
    job.next_index = 0;
    job.choice.reset();
  }
  job.link = links_.acquire_link(replica->get_peer());
  // An uncommitted revert would exempt every block from the comparison.
  if (!job.link->is_connected() || stored.committed_sequence < stored.revert_sequence)
    return schedule_step(id, job, job.link->is_failing() ? kLongRetryDelay : kShortRetryDelay);
  job.step = std::make_unique<Step>();
  job.step->pairing_id = replica->get_pairing_id();
  job.step->request_id = runtime_.get_random();
  job.timer.start(kStepTimeout, [this, id, &job] { schedule_step(id, job, Duration::zero()); });
  if (!job.choice || !replica->is_primary() || !start_resolution(*replica, job))
    start_page(*replica, job);
}

void MemberComparer::start_page(Replica& replica, Job& job) {
  const PairId id = replica.get_id();
  const bool is_head = job.needs_head || !replica.is_pair_compared();
  const pb::HeldSnapshot* snapshot =
      is_head ? nullptr : find_next_snapshot(id, job.snapshot_id, &job);
  // The chosen member has a bad block, which an overwrite may yet replace.
  if (!is_head && snapshot == nullptr) {
    job.resolution_offset = 0;
    return schedule_step(id, job, kLongRetryDelay);
  }
  if (const std::uint64_t cut_id = is_head ? 0 : snapshot->cut_id();
      std::exchange(job.cut_id, cut_id) != cut_id || job.next_index == 0) {
    job.next_index = 0;
    job.snapshot_conflict.reset();
  }
  job.snapshot_id = SnapshotId(is_head ? 0 : snapshot->snapshot_id());
  pb::ChecksumRequest request;
  request.set_request_id(job.step->request_id);
  request.set_first_index(job.next_index);
  request.set_is_background(true);
  request.set_snapshot_id(job.snapshot_id);
  request.set_cut_id(job.cut_id);
  job.step->page = std::make_unique<PageComparison>(
      reader_, store_, replicas_, replica, std::move(request), pacer_.get_piece_size(),
      [this, id, &job] {
        runtime_.schedule(Duration::zero(),
                          job.step->scope.wrap([this, id, &job] { advance_page(id, job); }));
      });
  for (const UncommittedWrite& write : replica.get_stored().uncommitted_writes) {
    if (is_head) job.step->page->observe_write(write.range);
  }
}

void MemberComparer::advance_page(PairId id, Job& job) {
  using enum PageComparison::State;
  PageComparison& page = *job.step->page;
  Replica* replica = find_step_replica(id, job);
  if (replica == nullptr) return schedule_step(id, job, Duration::zero());
  if (page.get_state() == kFailed) {
    // A snapshot that the peer lacks must not hold up the others.
    if (job.cut_id != 0) job.snapshot_id = job.snapshot_id + 1;
    return schedule_step(id, job, kLongRetryDelay);
  }
  if (page.get_state() == kRequestReady) return send_request(id, job, page.take_request());
  if (page.get_state() != kFinished) return;
  // The peer may have stored writes that this member has not observed yet.
  if (replica->get_stored().last_sequence < page.get_reply().last_sequence() &&
      !is_bug_injected("compare_at_different_sequences")) {
    runtime_.schedule(kShortRetryDelay,
                      job.step->scope.wrap([this, id, &job] { advance_page(id, job); }));
    return;
  }
  finish_page(*replica, job);
}

void MemberComparer::send_request(PairId id, Job& job, const pb::ChecksumRequest& request) {
  pb::PeerMessage message = make_peer_message(id, job.step->pairing_id);
  *message.mutable_checksum_request() = request;
  pacer_.queue_message(job.step->scope.wrap([this, &job, message = std::move(message)] {
    const pb::ChecksumRequest& sent = message.checksum_request();
    pacer_.charge_message(message.ByteSizeLong() + sent.read_length(), sent.indexes_size());
    if (job.link) job.link->send(message);
  }));
}

void MemberComparer::finish_page(Replica& replica, Job& job) {
  const PairId id = replica.get_id();
  const bool is_head = job.cut_id == 0;
  if (!is_head && !replicas_.get_snapshots().holds_cut({id, job.snapshot_id}, job.cut_id))
    return schedule_step(id, job, Duration::zero());
  std::vector<std::uint64_t> offsets;
  int zero_count = 0;
  std::optional<std::uint64_t> undecided_index;
  for (const auto& [index, difference] : job.step->page->list_differences(is_head)) {
    for (std::uint64_t rest = difference.mask; rest != 0; rest &= rest - 1)
      offsets.push_back(index * kChunkSize + std::countr_zero(rest) * kBlockSize);
    zero_count += std::popcount(difference.mask & difference.zero_mask);
    if (difference.undecided_mask != 0 && !undecided_index) undecided_index = index;
  }
  if (undecided_index) {
    spdlog::warn(
        "volume {}: the comparison will be repeated, because a member cannot read a block{} in the "
        "chunk at offset {}",
        format_volume_id(id), is_head ? "" : fmt::format(" of snapshot {}", job.snapshot_id),
        *undecided_index * kChunkSize);
    if (!is_head) {
      job.snapshot_id = job.snapshot_id + 1;
      return schedule_step(id, job, kLongRetryDelay);
    }
    job.undecided_index = std::min(*undecided_index, job.undecided_index.value_or(kMaxChunkCount));
  }
  if (!offsets.empty()) {
    spdlog::error(
        "volume {}: the members differ in {} blocks{} from offset {} to {}; {} of them are zeros "
        "on this server",
        format_volume_id(id), offsets.size(),
        is_head ? "" : fmt::format(" of snapshot {}", job.snapshot_id), offsets.front(),
        offsets.back() + kBlockSize, zero_count);
  }
  if (!offsets.empty() && is_head) {
    store_.mark_bad_blocks(id, offsets, kConflictOrigin);
    job.resolution_offset = std::min(job.resolution_offset, offsets.front());
    replicas_.notify_change(id);
  } else if (!offsets.empty()) {
    const std::uint64_t start =
        job.snapshot_conflict ? job.snapshot_conflict->offset : offsets.front();
    job.snapshot_conflict = {start, offsets.back() + kBlockSize - start};
  }
  job.next_index = job.step->page->get_reply().end_index() % kMaxChunkCount;
  if (job.next_index == 0 && is_head && job.undecided_index) {
    job.next_index = *job.undecided_index;
    job.undecided_index.reset();
    const int doubling_count = std::min(job.repeated_pass_count++, kMaxDelayDoublingCount);
    return schedule_step(id, job, kLongRetryDelay * (1 << doubling_count));
  }
  if (job.next_index == 0 && is_head) {
    job.needs_head = false;
    job.repeated_pass_count = 0;
    replicas_.record_pair_comparison(replica);
  } else if (job.next_index == 0) {
    finish_snapshot(id, job);
  }
  schedule_step(id, job, Duration::zero());
}

void MemberComparer::finish_snapshot(PairId id, Job& job) {
  SnapshotIndex& index = replicas_.get_snapshots();
  pb::HeldSnapshot snapshot = *index.find_snapshot({id, job.snapshot_id});
  const bool is_chosen = job.choice && job.choice->node_id() == replicas_.get_node_id();
  if (job.snapshot_conflict && job.choice && !is_chosen) {
    // It is then fetched from the peer, like any snapshot that a member lacks.
    if (snapshot.conflict_length() != 0) return index.delete_snapshot({id, job.snapshot_id});
    // A new conflict is recorded, and the other snapshots are compared before its deletion, so that
    // no fetch takes a wrong one as its base.
    job.snapshot_id = job.snapshot_id + 1;
  }
  const ByteRange conflict = is_chosen ? ByteRange() : job.snapshot_conflict.value_or(ByteRange());
  snapshot.set_is_compared(true);
  snapshot.set_conflict_offset(conflict.offset);
  snapshot.set_conflict_length(conflict.length);
  index.update_snapshot(id, snapshot);
}

bool MemberComparer::start_resolution(Replica& replica, Job& job) {
  const PairId id = replica.get_id();
  const std::optional<std::uint64_t> offset =
      find_conflict(store_, replica, {job.resolution_offset, kMaxVolumeSize});
  if (!offset) return false;
  ByteRange& range = job.step->resolved_range = {*offset, kBlockSize};
  while (range.length < std::min(pacer_.get_piece_size(), kChunkSize) &&
         find_conflict(store_, replica, {range.get_end(), kBlockSize})) {
    range.length += kBlockSize;
  }
  if (job.choice->node_id() == replicas_.get_node_id()) {
    read_intact_prefix(id, range, job.step->scope.wrap([this, id, &job](Buffer data) {
      write_chosen_blocks(id, job, std::move(data));
    }));
    return true;
  }
  pb::ChecksumRequest request;
  request.set_request_id(job.step->request_id);
  request.set_read_offset(range.offset);
  request.set_read_length(range.length);
  send_request(id, job, request);
  return true;
}

// A write removes the marks on both members, and reaches every copy. Zeros are written as data,
// because a trim would get no version on the member that has none. A block that still has its mark
// has not been written since it was read.
void MemberComparer::write_chosen_blocks(PairId id, Job& job, Buffer data) {
  Replica* replica = find_step_replica(id, job);
  if (replica == nullptr || !job.choice) return schedule_step(id, job, Duration::zero());
  ByteRange range{job.step->resolved_range.offset, 0};
  while (range.length + kBlockSize <= std::min(data.size(), job.step->resolved_range.length) &&
         find_conflict(store_, *replica, {range.get_end(), kBlockSize})) {
    range.length += kBlockSize;
  }
  if (range.length != 0) {
    if (!Replicator::can_submit_write(*replica) || range.get_end() > replica->get_writable_size() ||
        !replicator_.has_space_for_write(*replica, range, /*is_trim=*/false)) {
      return schedule_step(id, job, kShortRetryDelay);
    }
    pacer_.charge_message(range.length, /*chunk_count=*/1);
    replicator_.submit_write(*replica, range, data.slice(0, range.length));
  }
  job.resolution_offset = range.offset + std::max(range.length, kBlockSize);
  schedule_step(id, job, Duration::zero());
}

void MemberComparer::read_intact_prefix(PairId id, ByteRange range,
                                        absl::AnyInvocable<void(Buffer)> completion) {
  reader_.read_data(
      id, range, /*is_background=*/true,
      [range, completion = std::move(completion)](const ReadResult& content) mutable {
        completion(content.bad_blocks.empty()
                       ? content.data
                       : content.data.slice(0, content.bad_blocks.front() - range.offset));
      });
}

bool MemberComparer::handle_request(NodeId sender, const pb::PeerMessage& message) {
  const PairId id(message.volume_id());
  const Replica* replica = replicas_.find_pairing(id, message.exchange_id());
  if (replica == nullptr || !replica->has_peer(sender)) return false;
  const pb::ChecksumRequest& request = message.checksum_request();
  const ImageId image(id, SnapshotId(request.snapshot_id()));
  const auto has_image = [this, image, cut_id = request.cut_id()] {
    const pb::HeldSnapshot* snapshot = replicas_.get_snapshots().find_snapshot(image);
    return image.snapshot_id == 0 ||
           (snapshot != nullptr && snapshot->cut_id() == cut_id && is_readable(*snapshot));
  };
  auto send_reply = scope_.wrap(
      [this, id, sender, has_image, pairing_id = message.exchange_id(),
       request_id = request.request_id()](pb::ChecksumReply reply, Buffer payload = {}) {
        const Replica* current = replicas_.find_pairing(id, pairing_id);
        if (current == nullptr) return;
        if (!has_image()) reply.Clear();
        reply.set_request_id(request_id);
        reply.set_last_sequence(current->get_stored().last_sequence);
        pb::PeerMessage envelope = make_peer_message(id, pairing_id);
        *envelope.mutable_checksum_reply() = std::move(reply);
        inbound_.send(sender, envelope, std::move(payload));
      });
  if (const ByteRange range{request.read_offset(), request.read_length()};
      replica->contains(range) && range.length <= kChunkSize) {
    read_intact_prefix(id, range, [send_reply](Buffer data) mutable {
      send_reply(pb::ChecksumReply(), std::move(data));
    });
  } else if (has_image()) {
    reader_.build_reply(image, request, std::move(send_reply));
  } else {
    send_reply(pb::ChecksumReply());
  }
  return true;
}

bool MemberComparer::handle_reply(NodeId sender, const pb::PeerMessage& message,
                                  const Buffer& payload) {
  const PairId id(message.volume_id());
  const Replica* replica = replicas_.find_pairing(id, message.exchange_id());
  if (replica == nullptr || !replica->has_peer(sender)) return false;
  const pb::ChecksumReply& reply = message.checksum_reply();
  pacer_.charge_message(message.ByteSizeLong(), reply.chunks_size());
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || !found->second.step ||
      found->second.step->request_id != reply.request_id()) {
    return true;
  }
  Job& job = found->second;
  job.step->page ? job.step->page->handle_reply(reply) : write_chosen_blocks(id, job, payload);
  return true;
}

}  // namespace bulkhead
