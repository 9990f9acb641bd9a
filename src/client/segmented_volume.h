#pragma once

#include <memory>
#include <vector>

#include "client/request_completion.h"
#include "client/segment_group.h"

namespace bulkhead {

// Routes the requests of a volume with a SegmentLayout to one volume for each segment. Segments are
// whole blocks, so no ordering is needed between them, and one that stalls holds up no other.
class SegmentedVolume final : public ResumableVolume {
 public:
  using SegmentOpener = absl::AnyInvocable<std::unique_ptr<ResumableVolume>(
      VolumeAttachment, VolumeHandlers, SegmentGroup&)>;

  SegmentedVolume(Runtime& runtime, VolumeAttachment attachment, VolumeHandlers handlers,
                  SegmentOpener open_segment);

  void read(ByteRange range, ReadCallback on_done) override;
  void write(std::uint64_t offset, Buffer data, WriteCallback on_done) override;
  void write_zeros(ByteRange range, WriteCallback on_done) override;
  void get_block_status(ByteRange range, BlockStatusCallback on_done) override;
  void list_changes(std::uint64_t base_snapshot_id, ByteRange range,
                    BlockStatusCallback on_done) override;
  void settle_requests(Callback on_settled) override;
  void collect_payloads(PayloadWriter& payloads) const override {
    for (const auto& segment : segments_) segment->collect_payloads(payloads);
  }
  void suspend(PayloadWriter& payloads,
               absl::AnyInvocable<void(pb::SavedVolume)> on_saved) override;
  [[nodiscard]] bool is_suspended() const override { return is_suspended_; }
  void resume(const pb::SavedVolume& saved, const PayloadReader& payloads) override;
  void raise_size(std::uint64_t size) override;
  void refresh_config(WriteCallback on_done) override;
  // Only one segment of a snapshot asks the controller, so each call starts at another.
  void restore_idle_session() override {
    const std::size_t first_index = restore_count_++;
    for (std::size_t index = first_index; index < first_index + segments_.size(); ++index)
      segments_[index % segments_.size()]->restore_idle_session();
  }
  void refresh_attachment(const pb::VolumeConfig& config) override {
    for (const auto& segment : segments_) segment->refresh_attachment(config);
  }
  void wait_for_writes(ByteRange range, WriteCallback on_done) override;
  [[nodiscard]] bool overlaps_pending_write(ByteRange range) const override;
  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  [[nodiscard]] bool is_read_only() const override { return attachment_.snapshot_id != 0; }

 private:
  // The part of a request that lies in one segment.
  struct Piece {
    ResumableVolume& segment;
    ByteRange range;  // Within the segment.
  };

  // `range` must start within the volume.
  [[nodiscard]] Piece get_first_piece(ByteRange range) const;
  // Calls `start_piece(piece, offset within the request, completion)` for each piece.
  template <typename StartPiece>
  void split_request(ByteRange range, WriteCallback on_done, const StartPiece& start_piece);
  void open_segment(pb::VolumeConfig config);
  void open_unknown_segments(std::uint64_t count);
  [[nodiscard]] pb::VolumeConfig make_unlocated_config() const;
  void apply_config(const pb::VolumeConfig& config);
  void handle_end(const Status& status);

  VolumeAttachment attachment_;  // Its config is the one with the latest change of the volume.
  VolumeHandlers handlers_;
  SegmentOpener open_segment_;
  const std::uint64_t segment_size_;
  std::uint64_t size_ = 0;
  SegmentGroup group_;
  std::vector<std::unique_ptr<ResumableVolume>> segments_;
  std::size_t ended_count_ = 0;
  std::size_t restore_count_ = 0;
  DeferredCompletions deferred_;
  bool is_suspended_ = false;
};

}  // namespace bulkhead
