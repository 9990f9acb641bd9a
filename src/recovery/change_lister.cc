#include "recovery/change_lister.h"

#include "common/check.h"

namespace bulkhead {

ChangeLister::ChangeLister(Store& store, PairId pair_id, Watermarks watermarks,
                           std::uint64_t first_index, DirtyBlocks& output)
    : store_(store),
      pair_id_(pair_id),
      watermarks_(std::move(watermarks)),
      offset_(std::min(first_index, kMaxChunkCount) * kChunkSize),
      output_(output) {}

void ChangeLister::list_page(std::uint64_t chunk_limit, Callback on_listed) {
  BULKHEAD_CHECK(can_list() && chunk_limit > 0, "pair {:016x}: offset={}", pair_id_, offset_);
  const std::uint64_t size = store_.find_replica(pair_id_)->size;
  if (offset_ >= size) {
    offset_ = kMaxVolumeSize;
    return on_listed();
  }
  const Watermarks::Span span = watermarks_.find_span(get_end_index());
  is_listing_ = true;
  store_.list_changes(
      pair_id_, span.sequence, {offset_, std::min(span.end_index * kChunkSize, size) - offset_},
      scope_.wrap([this, chunk_limit, size,
                   on_listed = std::move(on_listed)](const ChangePage& page) mutable {
        is_listing_ = false;
        add_page(page, chunk_limit, size);
        on_listed();
      }));
}

void ChangeLister::add_page(const ChangePage& page, std::uint64_t chunk_limit, std::uint64_t size) {
  // The page of a replica that has been resized meanwhile is listed again.
  const StoredReplica* stored = store_.find_replica(pair_id_);
  if (stored == nullptr || stored->size != size) return;
  const std::size_t count_limit = output_.get_chunk_count() + chunk_limit;
  const bool has_watermark = watermarks_.find_span(get_end_index()).sequence != 0;
  for (Change change : page.changes) {
    if (change.is_zero && !has_watermark && change.version <= max_omitted_version_) {
      last_omitted_trim_ = std::max(last_omitted_trim_, change.version);
      continue;
    }
    const std::uint64_t end = change.range.get_end();
    for (offset_ = change.range.offset; offset_ < end; offset_ = change.range.get_end()) {
      if (output_.get_chunk_count() >= count_limit) return;
      change.range = {offset_, std::min(end, round_up(offset_ + 1, kChunkSize)) - offset_};
      output_.add_change(change);
    }
  }
  offset_ = page.end_offset < size ? page.end_offset : kMaxVolumeSize;
}

}  // namespace bulkhead
