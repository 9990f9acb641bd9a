#include "recovery/dirty_chunk_lister.h"

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

constexpr std::size_t kListSize = 1024;
// The source lists its own changes at the same time, once it has the first list.
constexpr std::uint64_t kMaxPageCount = 64;

}  // namespace

DirtyChunkLister::DirtyChunkLister(Store& store, PairId pair_id, Watermarks watermarks,
                                   std::uint64_t first_index)
    : store_(store),
      pair_id_(pair_id),
      first_index_(std::min(first_index, kMaxChunkCount)),
      lister_(store, pair_id, std::move(watermarks), first_index, dirty_) {}

void DirtyChunkLister::list_page(Callback on_listed) {
  ++page_count_;
  lister_.list_page(kListSize, std::move(on_listed));
}

bool DirtyChunkLister::is_ready() const {
  return lister_.is_finished() ||
         (lister_.get_end_index() > first_index_ &&
          (dirty_.get_chunk_count() >= kListSize || page_count_ >= kMaxPageCount));
}

pb::ChunkList DirtyChunkLister::take_list() {
  if (is_bug_injected("copy_ignores_dirty_chunks")) dirty_ = {};
  std::uint64_t end_index = lister_.get_end_index();
  const std::uint64_t start = first_index_ * kChunkSize;
  const std::uint64_t size = store_.find_replica(pair_id_)->size;
  const std::uint64_t end = std::min(end_index * kChunkSize, size);
  if (start < end) {
    const auto bad_blocks = store_.list_bad_blocks(pair_id_, {start, end - start}, kListSize);
    for (const BadBlock& block : bad_blocks) dirty_.add_change({{block.offset, kBlockSize}});
    if (bad_blocks.size() == kListSize) end_index = bad_blocks.back().offset / kChunkSize;
  }
  pb::ChunkList list;
  list.set_end_index(end_index);
  while (const auto index = dirty_.find_chunk(0, end_index)) {
    list.add_indexes(*index);
    // A copy that stopped inside a chunk may have cleared blocks that nobody lists.
    DirtyBlocks::Chunk chunk = dirty_.take_chunk(*index);
    if (chunk.version == kUnknownVersion) chunk.mask |= compute_prefix_mask(*index, size);
    list.add_clean_masks(~chunk.mask);
  }
  return list;
}

}  // namespace bulkhead
