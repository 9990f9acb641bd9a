#include "recovery/lost_block_finder.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/volume_id.h"
#include "recovery/bad_blocks.h"

namespace bulkhead {

LostBlockFinder::LostBlockFinder(Store& store, ReplicaTable& replicas, Replica& source,
                                 Callback on_progress)
    : store_(store),
      replicas_(replicas),
      pair_id_(source.get_id()),
      instance_(source.get_instance()),
      on_progress_(std::move(on_progress)) {
  source.add_write_observer(this);
}

LostBlockFinder::~LostBlockFinder() {
  if (Replica* source = find_source()) source->remove_write_observer(this);
}

Replica* LostBlockFinder::find_source() const {
  Replica* source = replicas_.find_replica(pair_id_);
  return source != nullptr && source->get_instance() == instance_ ? source : nullptr;
}

// The block is read again, because only the writes from now on are observed.
void LostBlockFinder::find_block(std::uint64_t offset, Completion completion) {
  BULKHEAD_CHECK(!is_busy() && find_source() != nullptr, "pair {:016x}", pair_id_);
  range_ = {offset, kBlockSize};
  is_overwritten_ = false;
  completion_ = std::move(completion);
  store_.read(pair_id_, range_,
              scope_.wrap([this](const ReadResult& content) { handle_own_content(content); }));
}

void LostBlockFinder::handle_own_content(const ReadResult& content) {
  if (content.bad_blocks.empty()) return finish_search(content.data);
  lost_checksum_ = content.lost_checksums.front();
  if (lost_checksum_ == 0) return finish_search({});
  state_ = State::kQueryReady;
  on_progress_();
}

pb::BlockQuery LostBlockFinder::take_query() {
  BULKHEAD_CHECK(has_unsent_query(), "pair {:016x}", pair_id_);
  state_ = State::kQuerySent;
  pb::BlockQuery query;
  query.set_offset(range_.offset);
  query.set_lost_checksum(lost_checksum_);
  return query;
}

// A match has the same effect as a read error that turns out to be transient.
void LostBlockFinder::handle_reply(Buffer payload) {
  if (state_ != State::kQuerySent) return;
  if (!is_lost_content(payload, lost_checksum_)) return finish_search({});
  Replica* source = find_source();
  if (source != nullptr && source->is_intact() && !source->is_sealed() && !is_overwritten_ &&
      list_inherited_blocks(store_, *source, range_).empty() &&
      !find_conflict(store_, *source, range_)) {
    spdlog::warn("volume {}: repaired the block at offset {} from a copy",
                 format_volume_id(pair_id_), range_.offset);
    replicas_.replace_bad_block(*source, range_.offset, {.data = payload},
                                store_.get_chunk_version(pair_id_, range_.offset / kChunkSize));
  }
  finish_search(payload);
}

void LostBlockFinder::finish_search(const Buffer& data) {
  state_ = State::kNoQuery;
  std::exchange(completion_, nullptr)(data);
  on_progress_();
}

}  // namespace bulkhead
