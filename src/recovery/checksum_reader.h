#pragma once

#include <map>
#include <memory>

#include "common/callback_scope.h"
#include "io/runtime.h"
#include "protocol/repair.pb.h"
#include "scheduling/copy_queue.h"
#include "storage/store.h"

namespace bulkhead {

// The limits of one ChecksumRequest and of its reply.
inline constexpr std::uint32_t kMaxComparedChunkCount = 1024;
inline constexpr std::uint32_t kMaxDifferingChunkCount = 64;

// Reads a node's stored checksums for both sides of a comparison ("Comparisons" in
// docs/internals/copies.md). Each result has the `end_index` 0 if its image was deleted meanwhile.
class ChecksumReader {
 public:
  ChecksumReader(Runtime& runtime, Store& store, IoScheduler& scheduler)
      : runtime_(runtime), store_(store), queues_(scheduler, IoKind::kRead) {}

  // Adds the digests of at most `chunk_limit` chunks to `request`, and lowers its `end_index`.
  void build_request(ImageId image, pb::ChecksumRequest request, std::uint32_t chunk_limit,
                     absl::AnyInvocable<void(pb::ChecksumRequest)> completion);
  void build_reply(ImageId image, const pb::ChecksumRequest& request,
                   absl::AnyInvocable<void(pb::ChecksumReply)> completion);
  // Passes empty data if the image no longer has `range`.
  void read_data(ImageId image, ByteRange range, bool is_background,
                 absl::AnyInvocable<void(ReadResult)> completion);

  [[nodiscard]] std::size_t get_active_count() const { return active_count_; }

 private:
  // The chunks from `first_index` up to `end_index` that have data or a conflict.
  struct Page {
    ImageId image;
    std::uint64_t first_index = 0;
    std::uint64_t end_index = 0;
    std::uint32_t chunk_limit = 0;
    bool is_background = false;
    absl::AnyInvocable<void(Page&)> completion;
    std::map<std::uint64_t, pb::ChunkChecksums> chunks = {};
    std::size_t pending_count = 0;
  };
  using PagePointer = std::shared_ptr<Page>;

  // 0 if the image does not exist.
  [[nodiscard]] std::uint64_t get_size(ImageId image) const;
  void read_page(Page page);
  void queue_chunks(const PagePointer& page, ByteRange range, const ChangePage& changes);
  void read_chunks(const PagePointer& page, const std::vector<std::uint64_t>& indexes,
                   IoTicket ticket);
  void apply_marks(Page& page) const;
  void finish_step(Page& page);

  Runtime& runtime_;
  Store& store_;
  CopyQueues queues_;
  std::size_t active_count_ = 0;
  CallbackScope scope_;
};

}  // namespace bulkhead
