#include "recovery/page_comparison.h"

#include <algorithm>

#include "common/check.h"
#include "common/injected_bug.h"
#include "protocol/volume_operation.h"
#include "recovery/block_digest.h"

namespace bulkhead {
namespace {

// Upper bounds on a chunk's entry in a request and in a reply.
constexpr std::uint64_t kRequestBytesPerChunk = 12;
constexpr std::uint64_t kReplyBytesPerChunk = 280;
constexpr std::size_t kMaxWrittenRangeCount = 65536;

}  // namespace

PageComparison::PageComparison(ChecksumReader& reader, Store& store, ReplicaTable& replicas,
                               Replica& replica, pb::ChecksumRequest request,
                               std::uint64_t message_size, Callback on_progress)
    : reader_(reader),
      store_(store),
      replicas_(replicas),
      image_(replica.get_id(), SnapshotId(request.snapshot_id())),
      instance_(replica.get_instance()),
      size_(std::min(replica.get_stored().size, get_reserved_size(replica.get_config()))),
      on_progress_(std::move(on_progress)),
      request_(std::move(request)) {
  if (image_.snapshot_id == 0) replica.add_write_observer(this);
  request_.set_end_index(kMaxChunkCount);
  request_.set_max_reply_count(message_size / kReplyBytesPerChunk);
  reader_.build_request(
      image_, request_,
      std::min<std::uint64_t>(message_size / kRequestBytesPerChunk, kMaxComparedChunkCount),
      scope_.wrap([this](pb::ChecksumRequest built) {
        request_ = std::move(built);
        set_state(request_.end_index() == 0 ? State::kFailed : State::kRequestReady);
      }));
}

PageComparison::~PageComparison() {
  if (Replica* replica = find_replica()) replica->remove_write_observer(this);
}

Replica* PageComparison::find_replica() const {
  Replica* replica = replicas_.find_replica(image_.pair_id);
  return replica != nullptr && replica->get_instance() == instance_ ? replica : nullptr;
}

void PageComparison::set_state(State state) {
  if (state_ == State::kFailed) return;
  state_ = state;
  on_progress_();
}

void PageComparison::observe_write(ByteRange range) {
  if (range.get_end() <= request_.first_index() * kChunkSize ||
      range.offset >= request_.end_index() * kChunkSize ||
      is_bug_injected("compare_written_blocks")) {
    return;
  }
  written_ranges_.size() < kMaxWrittenRangeCount ? written_ranges_.push_back(range)
                                                 : set_state(State::kFailed);
}

pb::ChecksumRequest PageComparison::take_request() {
  BULKHEAD_CHECK(state_ == State::kRequestReady, "pair {:016x}", image_.pair_id);
  state_ = State::kAwaitingReply;
  return request_;
}

void PageComparison::handle_reply(const pb::ChecksumReply& reply) {
  if (state_ != State::kAwaitingReply || reply.request_id() != request_.request_id()) return;
  const auto is_valid = [&](const pb::ChunkChecksums& chunk) {
    return chunk.index() >= request_.first_index() && chunk.index() < reply.end_index() &&
           (chunk.checksums().empty() || chunk.checksums_size() == kChunkSize / kBlockSize);
  };
  if (reply.end_index() <= request_.first_index() || reply.end_index() > request_.end_index() ||
      !std::ranges::all_of(reply.chunks(), is_valid)) {
    return set_state(State::kFailed);
  }
  reply_ = reply;
  state_ = State::kVerifying;
  verify_next_chunk();
}

// Checksums of different kinds say nothing of each other, so this replica's data decides.
void PageComparison::verify_next_chunk() {
  for (auto count = static_cast<int>(differences_.size()); count < reply_.chunks_size(); ++count) {
    const pb::ChunkChecksums& chunk = reply_.chunks(count);
    const ByteRange range = get_chunk_range(chunk.index(), size_);
    if (range.length == 0) {
      differences_.emplace_back();
      continue;
    }
    return reader_.read_data(image_, range, request_.is_background(),
                             scope_.wrap([this, &chunk](const ReadResult& content) {
                               if (content.data.empty()) return set_state(State::kFailed);
                               verify_chunk(chunk, content);
                               verify_next_chunk();
                             }));
  }
  set_state(State::kFinished);
}

void PageComparison::verify_chunk(const pb::ChunkChecksums& chunk, const ReadResult& content) {
  Difference& difference = differences_.emplace_back();
  const auto get_other_checksum = [&](int block_index) {
    return chunk.checksums().empty() ? storage::kZeroBlock : chunk.checksums(block_index);
  };
  for (int i = 0; i * kBlockSize < content.data.size(); ++i) {
    const std::string_view block = content.data.as_string_view().substr(i * kBlockSize, kBlockSize);
    const storage::Checksum checksum = get_other_checksum(i);
    const bool is_zero = storage::is_all_zeros(block);
    const bool differs = storage::has_data(checksum) ? !storage::verify_block(block, checksum)
                                                     : checksum == storage::kZeroBlock && !is_zero;
    if (differs) difference.mask |= std::uint64_t{1} << i;
    if (is_zero) difference.zero_mask |= std::uint64_t{1} << i;
    if (checksum == storage::kZeroBlock) difference.other_zero_mask |= std::uint64_t{1} << i;
    if (checksum == storage::kErrorMarker) difference.undecided_mask |= std::uint64_t{1} << i;
  }
  const std::uint64_t bad_mask = to_block_mask(content.bad_blocks);
  difference.mask &= ~bad_mask;
  difference.undecided_mask |= bad_mask;
  // A bad block is decided if its lost content had the other replica's checksum.
  for (std::size_t i = 0; i < content.lost_checksums.size(); ++i) {
    const auto block_index = static_cast<int>(content.bad_blocks[i] % kChunkSize / kBlockSize);
    if (content.lost_checksums[i] == get_other_checksum(block_index))
      difference.undecided_mask &= ~(std::uint64_t{1} << block_index);
  }
}

std::map<std::uint64_t, PageComparison::Difference> PageComparison::list_differences(
    bool includes_conflicts) const {
  BULKHEAD_CHECK(state_ == State::kFinished, "pair {:016x}", image_.pair_id);
  std::map<std::uint64_t, Difference> differences;
  for (int i = 0; i < reply_.chunks_size(); ++i) {
    const std::uint64_t index = reply_.chunks(i).index();
    const ByteRange range = get_chunk_range(index, size_);
    if (range.length == 0) continue;
    Difference difference = differences_[i];
    if (includes_conflicts)
      difference.mask |= reply_.chunks(i).conflict_mask() & compute_block_mask(index, range);
    std::uint64_t omitted_mask = 0;
    for (const BadBlock& block : store_.list_bad_blocks(
             image_.pair_id, range, image_.snapshot_id == 0 ? kChunkSize / kBlockSize : 0)) {
      omitted_mask |= compute_block_mask(index, {block.offset, kBlockSize});
    }
    for (const ByteRange written : written_ranges_) {
      if (written.length != 0 && written.overlaps(range))
        omitted_mask |= compute_block_mask(index, written);
    }
    difference.mask &= ~omitted_mask;
    difference.undecided_mask &= ~(omitted_mask | difference.mask);
    if (difference.mask != 0 || difference.undecided_mask != 0) differences[index] = difference;
  }
  return differences;
}

}  // namespace bulkhead
