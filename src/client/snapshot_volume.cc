#include "client/snapshot_volume.h"

#include <cstring>

#include "client/block_ranges.h"
#include "client/request_completion.h"
#include "client/snapshot_channel.h"
#include "protocol/saved_state.pb.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

// For a segment, its part of the snapshot.
std::uint64_t get_snapshot_size(const pb::VolumeConfig& config) {
  if (!config.has_layout()) return config.size_bytes();
  return get_segment_size(config.layout(), get_segment_index(config), get_volume_size(config));
}

class SnapshotVolume final : public ResumableVolume {
 public:
  SnapshotVolume(ClientContext& context, VolumeAttachment attachment, VolumeHandlers handlers,
                 SegmentGroup* group, const Result<BlockCipher>& cipher)
      : size_(get_snapshot_size(attachment.config)),
        own_limiter_(context.runtime),
        channel_(context, std::move(attachment), std::move(handlers),
                 group != nullptr ? group->get_limiter() : own_limiter_),
        deferred_(context.runtime),
        group_(group),
        cipher_(cipher.value_or(BlockCipher())) {
    if (!cipher.ok()) channel_.fail_requests(cipher.status());
    if (group == nullptr) return;
    group->add_end_handler([this](const Status& status) { channel_.end_attachment(status); });
  }

  void read(ByteRange range, ReadCallback on_done) override {
    if (Status status = check_request_range(range, size_); !status.ok() || range.length == 0) {
      return deferred_.add(status.ok() ? Result<Buffer>(Buffer()) : status, std::move(on_done));
    }
    const auto data = std::make_shared<Buffer>();
    const auto joiner = std::make_shared<PieceJoiner>(
        [data, on_done = std::move(on_done)](const Status& status) mutable {
          on_done(status.ok() ? Result<Buffer>(*data) : status);
        });
    read_pieces({range, data, joiner}, expand_to_blocks(range), kMaxIoSize);
  }

  void get_block_status(ByteRange range, BlockStatusCallback on_done) override {
    list_changes(0, range, std::move(on_done));
  }

  void list_changes(std::uint64_t base_snapshot_id, ByteRange range,
                    BlockStatusCallback on_done) override {
    const Status status = range.length == 0
                              ? absl::OutOfRangeError("the block status range is empty")
                              : check_request_range(range, size_);
    if (!status.ok()) return deferred_.add(Result<BlockStatus>(status), std::move(on_done));
    const ByteRange aligned = expand_to_blocks(range);
    channel_.submit_request(
        pb::SnapshotRequest::LIST_CHANGES, aligned,
        [range, aligned, on_done = std::move(on_done)](
            const Status& reply_status, const pb::IoReply& reply, const Buffer&) mutable {
          if (!reply_status.ok()) return on_done(reply_status);
          on_done(clip_block_status(reply, range, aligned));
        },
        base_snapshot_id);
  }

  void write(std::uint64_t, Buffer, WriteCallback on_done) override {
    refuse_write(std::move(on_done));
  }
  void write_zeros(ByteRange, WriteCallback on_done) override { refuse_write(std::move(on_done)); }
  void settle_requests(Callback on_settled) override { deferred_.add(std::move(on_settled)); }
  void wait_for_writes(ByteRange, WriteCallback on_done) override {
    refuse_write(std::move(on_done));
  }

  void suspend(PayloadWriter&, absl::AnyInvocable<void(pb::SavedVolume)> on_saved) override {
    deferred_.add([this, on_saved = std::move(on_saved)]() mutable {
      channel_.fail_requests(absl::CancelledError("the volume is suspended"));
      on_saved({});
    });
  }
  // The size never changes.
  void raise_size(std::uint64_t) override {}
  void refresh_config(WriteCallback on_done) override {
    deferred_.add(Status(), std::move(on_done));
  }

  void restore_idle_session() override {
    if (group_ != nullptr && !group_->get_existence_query().expired()) return;
    std::weak_ptr<void> query = channel_.check_existence();
    if (group_ != nullptr) group_->get_existence_query() = std::move(query);
  }

  // A reader has no state, and no session.
  void resume(const pb::SavedVolume&, const PayloadReader&) override {}
  void collect_payloads(PayloadWriter&) const override {}
  void refresh_attachment(const pb::VolumeConfig&) override {}

  [[nodiscard]] bool overlaps_pending_write(ByteRange) const override { return false; }
  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  [[nodiscard]] bool is_read_only() const override { return true; }

 private:
  struct PendingRead {
    ByteRange range;
    std::shared_ptr<Buffer> data;  // Empty until a piece arrives, since the caller may have gone.
    std::shared_ptr<PieceJoiner> joiner;
  };

  void read_pieces(const PendingRead& read, ByteRange blocks, std::uint64_t max_length) {
    for (std::uint64_t offset = blocks.offset; offset < blocks.get_end(); offset += max_length) {
      const ByteRange piece = intersect_ranges(blocks, {offset, max_length});
      read.joiner->add_piece();
      channel_.submit_request(
          pb::SnapshotRequest::READ, piece,
          [this, read, piece](const Status& status, const pb::IoReply&, const Buffer& data) {
            // The members may have lost different blocks of it.
            if (absl::IsDataLoss(status) && piece.length > kBlockSize) {
              read_pieces(read, piece, kBlockSize);
              return read.joiner->complete_piece({});
            }
            if (const ByteRange used = intersect_ranges(read.range, piece); status.ok()) {
              const Buffer plaintext = cipher_.decrypt_blocks(piece.offset, data);
              if (read.data->empty()) *read.data = Buffer::allocate(read.range.length);
              std::memcpy(read.data->data() + (used.offset - read.range.offset),
                          plaintext.data() + (used.offset - piece.offset), used.length);
            }
            read.joiner->complete_piece(status);
          });
    }
  }

  void refuse_write(WriteCallback on_done) {
    deferred_.add(absl::PermissionDeniedError("a snapshot is read-only"), std::move(on_done));
  }

  const std::uint64_t size_;
  RequestLimiter own_limiter_;  // Unused by a segment.
  SnapshotChannel channel_;
  DeferredCompletions deferred_;
  SegmentGroup* const group_;  // Null without segments.
  const BlockCipher cipher_;
};

}  // namespace

std::unique_ptr<ResumableVolume> open_snapshot(ClientContext& context, VolumeAttachment attachment,
                                               VolumeHandlers handlers, SegmentGroup* group,
                                               const Result<BlockCipher>& cipher) {
  return std::make_unique<SnapshotVolume>(context, std::move(attachment), std::move(handlers),
                                          group, cipher);
}

}  // namespace bulkhead
