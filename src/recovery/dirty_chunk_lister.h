#pragma once

#include "protocol/peer.pb.h"
#include "recovery/change_lister.h"

namespace bulkhead {

// Builds one ChunkList of a candidate: its chunks above the watermarks, and its bad blocks.
class DirtyChunkLister {
 public:
  DirtyChunkLister(Store& store, PairId pair_id, Watermarks watermarks, std::uint64_t first_index);

  // Requires that the list is not ready and that the candidate exists.
  void list_page(Callback on_listed);
  [[nodiscard]] bool is_ready() const;
  pb::ChunkList take_list();

 private:
  Store& store_;
  PairId pair_id_;
  std::uint64_t first_index_;
  std::uint64_t page_count_ = 0;
  DirtyBlocks dirty_;
  ChangeLister lister_;
};

}  // namespace bulkhead
