#include "recovery/snapshot_fetch.h"

#include <algorithm>
#include <vector>

#include "common/injected_bug.h"
#include "recovery/block_digest.h"
#include "recovery/blocks.h"
#include "recovery/piece_compressor.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxFetchWindowSize = 16;  // In chunks.
constexpr std::uint64_t kMaxFetchPageChunkCount = 4096;
// The holder may be waiting for a grant.
constexpr Duration kFetchTimeout = std::chrono::seconds(30);

// The snapshots that a fetch may start from, by increasing id. A delta omits the blocks in which
// the holder's two snapshots are equal, so a base must not differ from the holder's. Beside a
// conflict, an uncompared snapshot probably does.
std::vector<const pb::HeldSnapshot*> list_fetch_bases(const SnapshotIndex& index, PairId id) {
  const SnapshotIndex::Snapshots& snapshots = index.get_snapshots(id);
  const bool has_conflict = std::ranges::any_of(
      snapshots, [](const auto& entry) { return entry.second.conflict_length() != 0; });
  std::vector<const pb::HeldSnapshot*> bases;
  for (const auto& [snapshot_id, held] : snapshots) {
    if (!held.is_partial() && !held.is_damaged() && held.conflict_length() == 0 &&
        (held.is_compared() || !has_conflict)) {
      bases.push_back(&held);
    }
  }
  return bases;
}

}  // namespace

SnapshotFetch::SnapshotFetch(FetchContext& context, PairId pair_id, pb::HeldSnapshot snapshot,
                             std::shared_ptr<PeerLink> link,
                             std::optional<Epoch> former_member_epoch,
                             absl::AnyInvocable<void(Outcome)> on_finished)
    : context_(context),
      image_(pair_id, SnapshotId(snapshot.snapshot_id())),
      snapshot_(std::move(snapshot)),
      link_(std::move(link)),
      former_member_epoch_(former_member_epoch),
      on_finished_(std::move(on_finished)),
      exchange_id_(context.runtime.get_random()),
      is_repair_(context.index.holds_cut(image_, snapshot_.cut_id())),
      step_timer_(context.runtime),
      timeout_timer_(context.runtime) {
  if (is_repair_) size_ = context.store.find_replica(pair_id)->size;
  if (!has_image()) choose_base();
  timeout_timer_.start(kFetchTimeout, [this] { finish(false); });
  step_timer_.start(Duration::zero(), [this] { handle_link_change(*link_); });
}

// Ids grow with time, so the nearest one differs least. A later one is preferred. Only the holder
// can tell whether reverts have made another one nearer.
void SnapshotFetch::choose_base() {
  for (const pb::HeldSnapshot* held : list_fetch_bases(context_.index, image_.pair_id)) {
    base_ = *held;
    if (SnapshotId(held->snapshot_id()) > image_.snapshot_id) return;
  }
}

void SnapshotFetch::offer_other_bases(pb::CutRequest::List& list) const {
  for (const pb::HeldSnapshot* held : list_fetch_bases(context_.index, image_.pair_id))
    list.add_other_base_cut_ids(held->cut_id());
  std::ranges::sort(*list.mutable_other_base_cut_ids());
  // A former member's current data may be far from this replica's.
  if (!former_member_epoch_) list.add_other_base_cut_ids(0);
}

bool SnapshotFetch::adopt_base(std::uint64_t cut_id) {
  base_.Clear();
  for (const pb::HeldSnapshot* held : list_fetch_bases(context_.index, image_.pair_id)) {
    if (held->cut_id() == cut_id) base_ = *held;
  }
  return base_.cut_id() == cut_id;
}

bool SnapshotFetch::has_image() const {
  const pb::HeldSnapshot* held = context_.index.find_snapshot(image_);
  return held != nullptr && held->cut_id() == snapshot_.cut_id() &&
         (!size_ || *size_ <= context_.store.find_replica(image_.pair_id)->size);
}

void SnapshotFetch::handle_link_change(const PeerLink& link) {
  if (&link != link_.get() || is_finished_) return;
  if (link.is_failing()) return finish(false);
  if (link.is_connected()) advance();
}

void SnapshotFetch::advance() {
  if (size_ && !has_image()) return finish(false);
  timeout_timer_.start(kFetchTimeout, [this] { finish(false); });
  while (!queued_indexes_.empty() && active_indexes_.size() < window_size_) {
    const std::uint64_t index = queued_indexes_.extract(queued_indexes_.begin()).value();
    active_indexes_.insert(index);
    if (context_.store.get_written_blocks(image_, index) == 0) {
      request_chunk(index, {});
      continue;
    }
    context_.reads.submit_operation(
        kChunkSize, context_.runtime.get_time(),
        scope_.wrap([this, index](IoTicket ticket) { read_chunk(index, std::move(ticket)); }));
  }
  if (!queued_indexes_.empty() || is_list_pending_) return;
  if (size_ && listed_end_index_ * kChunkSize >= *size_) {
    if (active_indexes_.empty()) complete_snapshot();
  } else if (is_repair_) {
    queue_written_chunks(listed_end_index_ + kMaxFetchPageChunkCount);
    step_timer_.start(Duration(1), [this] { advance(); });
  } else {
    pb::CutRequest request;
    request.mutable_list()->set_first_index(listed_end_index_);
    request.mutable_list()->set_base_cut_id(base_.cut_id());
    if (!has_image() && base_.cut_id() != 0) offer_other_bases(*request.mutable_list());
    is_list_pending_ = true;
    send_request(std::move(request));
  }
}

void SnapshotFetch::handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  if (sender != link_->get_node_id() || message.exchange_id() != exchange_id_ || is_finished_)
    return;
  const pb::CutReply& reply = message.cut_reply();
  const bool is_valid = reply.has_list()
                            ? handle_list(reply.list())
                            : reply.has_piece() && handle_piece(reply.piece(), std::move(payload));
  is_valid ? advance() : finish(false);
}

bool SnapshotFetch::handle_list(const pb::CutReply::List& list) {
  if (!std::exchange(is_list_pending_, false) || list.end_index() <= listed_end_index_ ||
      list.end_index() - listed_end_index_ > kMaxFetchPageChunkCount ||
      (!has_image() && (size_ || !add_image(list)))) {
    return false;
  }
  if (!size_) size_ = context_.store.find_replica(image_.pair_id)->size;
  for (const std::uint64_t index : list.indexes()) {
    if (index < listed_end_index_ || index >= list.end_index()) return false;
    if (index * kChunkSize < *size_) queued_indexes_.insert(index);
  }
  if (!list.has_base() && !is_bug_injected("fetch_keeps_later_chunks"))
    queue_written_chunks(list.end_index());
  listed_end_index_ = list.end_index();
  return true;
}

bool SnapshotFetch::add_image(const pb::CutReply::List& list) {
  if (list.has_chosen_base_cut_id() && !adopt_base(list.chosen_base_cut_id())) return false;
  const StoredReplica* stored = context_.store.find_replica(image_.pair_id);
  const ImageId base(image_.pair_id, SnapshotId(base_.snapshot_id()));
  if (stored == nullptr || list.size_bytes() == 0 || list.size_bytes() % kBlockSize != 0 ||
      (base.snapshot_id != 0 && !context_.index.holds_cut(base, base_.cut_id()))) {
    return false;
  }
  snapshot_.set_is_partial(image_.pair_id != snapshot_.cut_id() ||
                           !is_bug_injected("clone_partial_origin"));
  // What the holder has beyond this replica was reserved for a resize, and is zero.
  // The sequence number 0 marks a staged origin, which the holder may be.
  const Status status = context_.index.add_snapshot(
      base, snapshot_, Sequence(std::max<std::uint64_t>(list.sequence(), 1)),
      std::min(list.size_bytes(), stored->size));
  if (status.ok() && base.snapshot_id == 0) context_.space.announce_sharing(image_.pair_id);
  return status.ok();
}

void SnapshotFetch::queue_written_chunks(std::uint64_t end_index) {
  for (; listed_end_index_ < end_index && listed_end_index_ * kChunkSize < *size_;
       ++listed_end_index_) {
    if (context_.store.get_written_blocks(image_, listed_end_index_) != 0)
      queued_indexes_.insert(listed_end_index_);
  }
}

void SnapshotFetch::read_chunk(std::uint64_t index, IoTicket ticket) {
  if (!has_image()) return finish(false);
  context_.store.read(
      image_, get_chunk_range(index, *size_),
      scope_.wrap([this, index, ticket = std::move(ticket)](const ReadResult& content) mutable {
        ticket.finish(context_.runtime.get_time());
        is_repair_&& content.bad_blocks.empty() ? finish_chunk(index)
                                                : request_chunk(index, content);
      }));
}

void SnapshotFetch::request_chunk(std::uint64_t index, const ReadResult& content) {
  pb::CutRequest request;
  pb::CutRequest::Chunk& chunk = *request.mutable_chunk();
  chunk.set_index(index);
  chunk.set_is_repair(is_repair_);
  chunk.set_bad_mask(to_block_mask(content.bad_blocks));
  for (std::uint64_t start = 0; start < content.data.size() && !is_repair_; start += kBlockSize) {
    const std::string_view block = content.data.as_string_view().substr(start, kBlockSize);
    if (storage::is_all_zeros(block)) continue;
    chunk.set_digest_mask(chunk.digest_mask() | std::uint64_t{1} << (start / kBlockSize));
    chunk.mutable_digests()->append(compute_block_digest(block));
  }
  send_request(std::move(request));
}

bool SnapshotFetch::handle_piece(const pb::CutReply::Piece& piece, Buffer payload) {
  const std::uint64_t index = piece.offset() / kChunkSize;
  if (!active_indexes_.contains(index) || !has_image()) return false;
  const ByteRange chunk = get_chunk_range(index, *size_);
  if (piece.uncompressed_size() != 0) {
    std::optional<Buffer> expanded = decompress_piece(payload, piece.uncompressed_size());
    if (!expanded) return false;
    payload = *std::move(expanded);
  }
  if (piece.is_chunk_empty() && is_repair_) payload = Buffer::allocate_zeroed(chunk.length);
  if (piece.offset() % kBlockSize != 0 || payload.size() % kBlockSize != 0) return false;
  const ByteRange range{
      piece.offset(),
      std::min<std::uint64_t>(payload.size(),
                              chunk.get_end() - std::min(chunk.get_end(), piece.offset()))};
  if (!are_blocks_in_range(piece.bad_blocks(), range)) return false;
  bad_offsets_.insert(piece.bad_blocks().begin(), piece.bad_blocks().end());
  ReadResult content{payload.slice(0, range.length),
                     {piece.bad_blocks().begin(), piece.bad_blocks().end()}};
  if (is_repair_) {
    if (content.bad_blocks.size() * kBlockSize < range.length)
      context_.store.repair_blocks(image_, range.offset, std::move(content));
  } else if (range.length > 0 || piece.is_chunk_empty()) {
    if (!context_.space.make_room(context_.store.compute_newly_pinned_bytes(image_, chunk))) {
      lacks_space_ = !context_.space.is_awaiting_space();
      return false;
    }
    if (!has_image()) return false;
    // Nothing lists a snapshot by its versions.
    context_.store.install_blocks(image_, range.offset, std::move(content),
                                  Sequence(range.length > 0 ? 1 : 0));
  }
  // The window thus bounds the store's backlog too.
  if (piece.is_last()) context_.store.flush(scope_.wrap([this, index] { finish_chunk(index); }));
  return true;
}

void SnapshotFetch::finish_chunk(std::uint64_t index) {
  active_indexes_.erase(index);
  window_size_ = std::min(window_size_ + 1, kMaxFetchWindowSize);
  advance();
}

void SnapshotFetch::send_request(pb::CutRequest request) {
  pb::PeerMessage message = make_peer_message(image_.pair_id, exchange_id_);
  request.set_cut_id(snapshot_.cut_id());
  *message.mutable_cut_request() = std::move(request);
  link_->send(message);
  link_->expect_reply();
}

void SnapshotFetch::complete_snapshot() {
  pb::HeldSnapshot snapshot = *context_.index.find_snapshot(image_);
  if (snapshot.is_partial() || bad_offsets_.empty()) {
    snapshot.clear_is_partial();
    snapshot.set_is_damaged(!bad_offsets_.empty());
    context_.index.update_snapshot(image_.pair_id, snapshot);
  }
  // Only a repair reads every block.
  if (is_repair_ && former_member_epoch_ && !bad_offsets_.empty()) {
    context_.index.record_shared_damage(image_, *former_member_epoch_, link_->get_node_id(),
                                        bad_offsets_);
  }
  finish(bad_offsets_.empty());
}

void SnapshotFetch::finish(bool is_successful) {
  if (std::exchange(is_finished_, true)) return;
  scope_.cancel();
  step_timer_.stop();
  // A write has needed the space of the partial snapshot.
  lacks_space_ |= size_ && context_.index.find_snapshot(image_) == nullptr;
  const Outcome failure = lacks_space_ ? Outcome::kNoSpace : Outcome::kFailed;
  const Outcome outcome = is_successful ? Outcome::kComplete : failure;
  context_.runtime.schedule(Duration::zero(),
                            scope_.wrap([outcome, on_finished = std::move(on_finished_)]() mutable {
                              on_finished(outcome);
                            }));
}

}  // namespace bulkhead
