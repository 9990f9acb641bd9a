#include "client/block_client.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "client/block_ranges.h"
#include "client/client_context.h"
#include "client/config_check.h"
#include "client/request_completion.h"
#include "client/segmented_volume.h"
#include "client/snapshot_channel.h"
#include "client/snapshot_volume.h"
#include "client/volume_cipher.h"
#include "client/volume_session.h"

namespace bulkhead {
namespace {

// Bounds the work that one request without a payload gives a server.
constexpr std::uint64_t kMaxMetadataRangeLength = kGiB;

// The prefix of `range` that one operation writes: a part of one block, or whole blocks.
ByteRange get_first_piece(ByteRange range, std::uint64_t max_length) {
  const std::uint64_t offset_in_block = range.offset % kBlockSize;
  if (offset_in_block != 0 || range.length < kBlockSize) {
    return {range.offset, std::min(range.length, kBlockSize - offset_in_block)};
  }
  return {range.offset, std::min(round_down(range.length, kBlockSize), max_length)};
}

ByteRange remove_prefix(ByteRange range, std::uint64_t length) {
  return {range.offset + length, range.length - length};
}

// Turns byte ranges into the operations of an IoQueue.
class SplittingVolume final : public ResumableVolume {
 public:
  SplittingVolume(ClientContext& context, VolumeAttachment attachment, VolumeHandlers handlers,
                  SegmentGroup* group, Result<BlockCipher> cipher)
      : session_(context, std::move(attachment), std::move(handlers), group),
        config_check_(context.runtime),
        deferred_(context.runtime) {
    config_check_.add_session(session_);
    cipher.ok() ? session_.get_queue().set_cipher(*std::move(cipher))
                : session_.end_attachment(cipher.status());
  }

  void read(ByteRange range, ReadCallback on_done) override {
    if (Status status = check_range(range); !status.ok() || range.length == 0) {
      return deferred_.add(status.ok() ? Result<Buffer>(Buffer()) : status, std::move(on_done));
    }
    const ByteRange aligned = expand_to_blocks(range);
    if (aligned.length > kMaxIoSize) {
      push_large_read(range, std::move(on_done));
    } else {
      session_.get_queue().push_read(
          aligned, [range, on_done = std::move(on_done)](const Status& status, const pb::IoReply&,
                                                         const Buffer& data) mutable {
            if (!status.ok()) return on_done(status);
            on_done(data.slice(range.offset % kBlockSize, range.length));
          });
    }
    session_.advance();
  }

  void write(std::uint64_t offset, Buffer data, WriteCallback on_done) override {
    push_pieces({offset, data.size()}, kMaxIoSize, std::move(on_done),
                [&](ByteRange piece, IoQueue::Completion completion) {
                  session_.get_queue().push_write(piece.offset,
                                                  data.slice(piece.offset - offset, piece.length),
                                                  std::move(completion));
                });
  }

  void write_zeros(ByteRange range, WriteCallback on_done) override {
    push_pieces(range, kMaxMetadataRangeLength, std::move(on_done),
                [&](ByteRange piece, IoQueue::Completion completion) {
                  IoQueue& queue = session_.get_queue();
                  if (piece.length >= kBlockSize) {
                    return queue.push_write_zeros(piece, std::move(completion));
                  }
                  queue.push_write(piece.offset, Buffer::allocate_zeroed(piece.length),
                                   std::move(completion));
                });
  }

  void get_block_status(ByteRange range, BlockStatusCallback on_done) override {
    const Status status = range.length == 0
                              ? absl::OutOfRangeError("the block status range is empty")
                              : check_range(range);
    if (!status.ok()) return deferred_.add(Result<BlockStatus>(status), std::move(on_done));
    ByteRange aligned = expand_to_blocks(range);
    aligned.length = std::min(aligned.length, kMaxMetadataRangeLength);
    session_.get_queue().push_block_status(
        aligned, [range, aligned, on_done = std::move(on_done)](
                     const Status& reply_status, const pb::IoReply& reply, const Buffer&) mutable {
          if (!reply_status.ok()) return on_done(reply_status);
          on_done(clip_block_status(reply, range, aligned));
        });
    session_.advance();
  }

  void settle_requests(Callback on_settled) override {
    Callback report = [this, on_settled = std::move(on_settled)]() mutable {
      session_.report_settled(std::move(on_settled));
    };
    session_.withdraw_held_writes();
    IoQueue& queue = session_.get_queue();
    queue.has_write() ? queue.push_barrier(std::move(report)) : deferred_.add(std::move(report));
    if (queue.has_barrier()) session_.advance();
  }

  void collect_payloads(PayloadWriter& payloads) const override {
    session_.get_queue().collect_payloads(payloads);
  }

  void suspend(PayloadWriter& payloads,
               absl::AnyInvocable<void(pb::SavedVolume)> on_saved) override {
    deferred_.add([this, &payloads, on_saved = std::move(on_saved)]() mutable {
      session_.finish_withdrawal();
      is_suspended_ = true;
      on_saved(session_.suspend(payloads));
    });
  }

  [[nodiscard]] bool is_suspended() const override { return is_suspended_; }

  void resume(const pb::SavedVolume& saved, const PayloadReader& payloads) override {
    session_.resume(saved, payloads);
  }

  void raise_size(std::uint64_t size) override { session_.raise_size(size); }

  void refresh_config(WriteCallback on_done) override {
    config_check_.start_check(std::move(on_done));
  }

  void restore_idle_session() override { session_.restore_if_idle(); }

  void refresh_attachment(const pb::VolumeConfig& config) override {
    session_.refresh_attachment(config);
  }

  void wait_for_writes(ByteRange range, WriteCallback on_done) override {
    if (!overlaps_pending_write(range))
      return deferred_.add(make_missing_write_error(range), std::move(on_done));
    const auto joiner = std::make_shared<PieceJoiner>(std::move(on_done));
    session_.get_queue().add_write_completions(expand_to_blocks(range), [&] {
      joiner->add_piece();
      return [joiner](const Status& status, const pb::IoReply&, const Buffer&) {
        joiner->complete_piece(status);
      };
    });
  }

  [[nodiscard]] bool overlaps_pending_write(ByteRange range) const override {
    return check_range(range).ok() && session_.get_queue().overlaps_write(expand_to_blocks(range));
  }

  [[nodiscard]] std::uint64_t get_size() const override { return session_.get_size(); }

 private:
  [[nodiscard]] Status check_range(ByteRange range) const {
    return check_request_range(range, get_size());
  }

  template <typename PushPiece>
  void push_pieces(ByteRange range, std::uint64_t max_piece_length, WriteCallback on_done,
                   const PushPiece& push_piece) {
    if (Status status = check_range(range); !status.ok() || range.length == 0) {
      return deferred_.add(std::move(status), std::move(on_done));
    }
    if (get_first_piece(range, max_piece_length) == range) {
      push_piece(range, [on_done = std::move(on_done)](const Status& status, const pb::IoReply&,
                                                       const Buffer&) mutable { on_done(status); });
      return session_.advance();
    }
    const auto joiner = std::make_shared<PieceJoiner>(std::move(on_done));
    while (range.length > 0) {
      const ByteRange piece = get_first_piece(range, max_piece_length);
      joiner->add_piece();
      push_piece(piece, [joiner](const Status& status, const pb::IoReply&, const Buffer&) {
        joiner->complete_piece(status);
      });
      range = remove_prefix(range, piece.length);
    }
    session_.advance();
  }

  void push_large_read(ByteRange range, ReadCallback on_done) {
    const Buffer result = Buffer::allocate(range.length);
    const auto joiner = std::make_shared<PieceJoiner>(
        [result, on_done = std::move(on_done)](const Status& status) mutable {
          on_done(status.ok() ? Result<Buffer>(result) : status);
        });
    for (ByteRange rest = expand_to_blocks(range); rest.length > 0;) {
      const ByteRange piece = get_first_piece(rest, kMaxIoSize);
      joiner->add_piece();
      session_.get_queue().push_read(
          piece, [=](const Status& status, const pb::IoReply&, const Buffer& data) {
            if (status.ok()) {
              const ByteRange used = intersect_ranges(range, piece);
              std::memcpy(result.data() + (used.offset - range.offset),
                          data.data() + (used.offset - piece.offset), used.length);
            }
            joiner->complete_piece(status);
          });
      rest = remove_prefix(rest, piece.length);
    }
  }

  VolumeSession session_;
  ConfigCheck config_check_;
  DeferredCompletions deferred_;
  bool is_suspended_ = false;
};

std::unique_ptr<ResumableVolume> open_pair(ClientContext& context, VolumeAttachment attachment,
                                           VolumeHandlers handlers, SegmentGroup* group,
                                           Result<BlockCipher> cipher) {
  if (const pb::VolumeConfig& config = attachment.config; cipher.ok() && config.has_layout()) {
    cipher = cipher->make_segment_cipher(get_segment_index(config) *
                                         config.layout().segment_size_bytes());
  }
  if (attachment.snapshot_id != 0) {
    return open_snapshot(context, std::move(attachment), std::move(handlers), group, cipher);
  }
  return std::make_unique<SplittingVolume>(context, std::move(attachment), std::move(handlers),
                                           group, std::move(cipher));
}

}  // namespace

BlockClient::BlockClient(Runtime& runtime, Network& network, std::uint64_t lock_id,
                         GroupCutTable* group_cuts)
    : context_(std::make_unique<ClientContext>(
          runtime, network, lock_id,
          group_cuts != nullptr ? *group_cuts : GroupCutTable::get_process_table())) {}

BlockClient::~BlockClient() = default;

void BlockClient::set_host_link_window(std::shared_ptr<HostLinkWindow> window) {
  BULKHEAD_CHECK(context_->links.empty() && context_->sessions.empty());
  context_->host_window = std::move(window);
}

void BlockClient::set_sealing_key(const SealingKey& key) {
  sealing_key_ = std::make_unique<SealingKey>(key);
}

void BlockClient::add_controllers(const std::string& zone,
                                  const std::vector<std::string>& addresses) {
  for (const auto& [key, session] : context_->sessions) {
    if (key.first == zone) session->add_controllers(addresses);
  }
  for (SnapshotChannel* channel : context_->snapshot_channels) {
    if (channel->get_zone() == zone) channel->add_controllers(addresses);
  }
}

StallSummary BlockClient::summarize_stalls() const {
  const Time now = context_->runtime.get_time();
  StallSummary summary;
  std::set<std::pair<std::string_view, VolumeId>> stalled_volumes;
  for (const auto& [key, session] : context_->sessions) {
    if (const std::optional<Time> stalled_at = session->get_stall_start()) {
      summary.volume_count +=
          stalled_volumes.emplace(key.first, session->get_volume_id()).second ? 1 : 0;
      summary.longest_stall = std::max(summary.longest_stall, now - *stalled_at);
    }
  }
  return summary;
}

std::unique_ptr<ResumableVolume> BlockClient::open_volume(VolumeAttachment attachment,
                                                          VolumeHandlers handlers) {
  const Result<BlockCipher> cipher = open_volume_cipher(attachment, sealing_key_.get());
  if (!attachment.config.has_layout())
    return open_pair(*context_, std::move(attachment), std::move(handlers), nullptr, cipher);
  return std::make_unique<SegmentedVolume>(
      context_->runtime, std::move(attachment), std::move(handlers),
      [this, cipher](VolumeAttachment segment, VolumeHandlers segment_handlers,
                     SegmentGroup& group) {
        return open_pair(*context_, std::move(segment), std::move(segment_handlers), &group,
                         cipher);
      });
}

}  // namespace bulkhead
