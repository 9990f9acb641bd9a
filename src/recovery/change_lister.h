#pragma once

#include "common/callback_scope.h"
#include "recovery/dirty_blocks.h"
#include "replication/watermarks.h"

namespace bulkhead {

// Walks through what a replica holds above a copy's watermarks, one bounded page at a time. On the
// source that is what the copy lacks, and on the copy what the source may lack.
class ChangeLister {
 public:
  // `output` outlives this object. The replica can list from each watermark.
  ChangeLister(Store& store, PairId pair_id, Watermarks watermarks, std::uint64_t first_index,
               DirtyBlocks& output);

  // Adds at most `chunk_limit` chunks to the output. Requires can_list(), and that the replica
  // exists.
  void list_page(std::uint64_t chunk_limit, Callback on_listed);

  // Where the watermark is 0, leaves out the empty chunks whose version is at most `max_version`.
  void omit_trims(Sequence max_version) { max_omitted_version_ = max_version; }
  // The highest version that has been left out.
  [[nodiscard]] Sequence get_last_omitted_trim() const { return last_omitted_trim_; }

  [[nodiscard]] bool can_list() const { return !is_listing_ && !is_finished(); }
  [[nodiscard]] bool is_finished() const { return offset_ == kMaxVolumeSize; }
  // The chunks before this one are listed.
  [[nodiscard]] std::uint64_t get_end_index() const { return offset_ / kChunkSize; }

 private:
  void add_page(const ChangePage& page, std::uint64_t chunk_limit, std::uint64_t size);

  Store& store_;
  PairId pair_id_;
  Watermarks watermarks_;
  std::uint64_t offset_;
  DirtyBlocks& output_;
  bool is_listing_ = false;
  Sequence max_omitted_version_;
  Sequence last_omitted_trim_;
  CallbackScope scope_;
};

}  // namespace bulkhead
