#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "storage/engine/encoding.h"
#include "storage/store.h"

namespace bulkhead::storage {

// The marked blocks of one chunk that have the same origin, as the log and the manifest store them.
struct MarkGroup {
  std::uint64_t block_mask = 0;
  std::uint64_t cutover_epoch = 0;
  std::uint64_t sequence = 0;
  std::uint32_t has_uncommitted_write = 0;
  std::uint32_t chunk_index = 0;

  static MarkGroup create(std::uint64_t chunk_index, std::uint64_t block_mask,
                          const BlockOrigin& origin);
  [[nodiscard]] BlockOrigin get_origin() const {
    return {Epoch(cutover_epoch), Sequence(sequence), has_uncommitted_write != 0};
  }
};

// The blocks of one replica that are known to be bad.
class BadBlockMarks {
 public:
  // Maintains `counts` as StoredReplica::bad_block_counts.
  explicit BadBlockMarks(std::map<Epoch, std::uint64_t>& counts) : counts_(counts) {}
  BadBlockMarks(const BadBlockMarks&) = delete;
  BadBlockMarks& operator=(const BadBlockMarks&) = delete;

  // Replaces earlier marks of the same blocks.
  void add_group(const MarkGroup& group);
  void add_marks(const BadBlockMarks& other);
  void erase_marks(ByteRange range);

  [[nodiscard]] std::vector<BadBlock> list_marks(ByteRange range, std::size_t limit) const;

  void encode(std::string& output) const;
  [[nodiscard]] bool decode(Decoder& decoder);

 private:
  using Groups = absl::InlinedVector<MarkGroup, 1>;

  void erase_blocks(Groups& groups, std::uint64_t block_mask);

  absl::btree_map<std::uint64_t, Groups> chunks_;
  std::map<Epoch, std::uint64_t>& counts_;
};

}  // namespace bulkhead::storage
