#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "io/runtime.h"
#include "storage/engine/checkpointer.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Verifies both copies of the metadata that only a start reads: the superblock, the manifest and
// the chunk table. The store has all of it in memory, so the next checkpoint replaces what is
// damaged. It does the same for a checksum page, from that page's other copy. A read begins only
// between checkpoints, when the copies agree, and its result is ignored for whatever a checkpoint
// has replaced meanwhile.
class MetadataScrubber {
 public:
  // `request_checkpoint` must cause one even if the store is idle.
  MetadataScrubber(Runtime& runtime, FailStopDisk& disk, StoreState& state,
                   const Checkpointer& checkpointer, Callback request_checkpoint);

  // Does nothing during a pass.
  void start_pass();
  // Call it between two checkpoints, because a busy store starts the next one at once.
  void finish_checkpoint();

 private:
  enum class Area : std::uint8_t {
    kNone,
    kSuperblock,
    kManifestRoot,
    kManifestArrays,
    kTable,
    kChecksums
  };
  // A copy that is unreadable is all zeros.
  using Copies = std::array<Buffer, 2>;

  void schedule_step();
  void run_step();
  void advance_to(Area area);
  void verify_superblock();
  void verify_manifest_root();
  void verify_array_blocks();
  // Receives a page with a damaged copy, and both copies.
  using PageHandler = absl::AnyInvocable<void(std::uint32_t, const Copies&)>;
  // Returns false, and does nothing, after the last page.
  bool verify_pages(const PageDirectory& directory, PageHandler on_damage);
  void verify_table_pages();
  void verify_checksum_pages();
  void read_copies(std::array<std::uint64_t, 2> offsets, std::uint64_t size,
                   absl::AnyInvocable<void(const Copies&)> verify_copies);
  [[nodiscard]] bool has_checkpoint_begun(std::uint64_t generation) const;
  void report_damage(std::string_view name);

  FailStopDisk& disk_;
  StoreState& state_;
  const Checkpointer& checkpointer_;
  Callback request_checkpoint_;
  Timer timer_;
  Area area_ = Area::kNone;
  std::size_t array_index_ = 0;
  std::uint32_t next_block_ = 0;           // Of that array, or of the pages.
  std::uint64_t repaired_page_count_ = 0;  // The checksum pages of this pass.
  bool is_step_due_ = false;
};

}  // namespace bulkhead::storage
