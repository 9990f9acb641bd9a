#include "client/segmented_volume.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "client/io_queue.h"
#include "common/check.h"
#include "common/injected_bug.h"
#include "protocol/saved_state.pb.h"
#include "protocol/segment_layout.h"

namespace bulkhead {

SegmentedVolume::SegmentedVolume(Runtime& runtime, VolumeAttachment attachment,
                                 VolumeHandlers handlers, SegmentOpener open_segment)
    : attachment_(std::move(attachment)),
      handlers_(std::move(handlers)),
      open_segment_(std::move(open_segment)),
      segment_size_(attachment_.config.layout().segment_size_bytes()),
      size_(get_volume_size(attachment_.config)),
      group_(runtime),
      deferred_(runtime) {
  BULKHEAD_CHECK(is_valid_layout(attachment_.config.layout()));
  group_.get_limiter().set_limits(attachment_.config.limits(), attachment_.config.change_count());
  std::map<std::uint64_t, pb::VolumeConfig> configs;
  for (pb::VolumeConfig& config : std::exchange(attachment_.segments, {})) {
    configs[get_segment_index(config)] = std::move(config);
  }
  while (segments_.size() < count_segments(attachment_.config.layout())) {
    auto known = configs.extract(segments_.size());
    this->open_segment(known ? std::move(known.mapped()) : make_unlocated_config());
  }
}

void SegmentedVolume::open_segment(pb::VolumeConfig config) {
  const auto handle_config = [this](const pb::VolumeConfig& later) { apply_config(later); };
  const auto handle_controllers = [this](const std::vector<std::string>& addresses) {
    if (std::exchange(attachment_.controllers, addresses) == addresses) return;
    if (handlers_.on_controllers_changed) handlers_.on_controllers_changed(addresses);
  };
  segments_.push_back(open_segment_(
      {attachment_.zone, attachment_.controllers, std::move(config), {}, attachment_.snapshot_id},
      {.on_config_changed = handle_config,
       .on_controllers_changed = handle_controllers,
       .on_ended = std::bind_front(&SegmentedVolume::handle_end, this),
       .on_barrier_check =
           [this] {
             if (handlers_.on_barrier_check) handlers_.on_barrier_check();
           }},
      group_));
}

void SegmentedVolume::open_unknown_segments(std::uint64_t count) {
  while (segments_.size() < count) open_segment(make_unlocated_config());
}

// For the next segment, whose session then asks the controller for its members.
pb::VolumeConfig SegmentedVolume::make_unlocated_config() const {
  pb::VolumeConfig config = attachment_.config;
  config.set_volume_id(get_owner_id(attachment_.config) + segments_.size());
  config.clear_version();
  config.clear_epoch();
  config.clear_primary();
  config.clear_mirror();
  return config;
}

// Each segment hears of a change at its own time, so a config may be older than another's.
void SegmentedVolume::apply_config(const pb::VolumeConfig& config) {
  if (config.change_count() > attachment_.config.change_count()) {
    attachment_.config = config;
    group_.get_limiter().set_limits(config.limits(), config.change_count());
  }
  if (get_volume_size(config) > size_) {
    size_ = get_volume_size(config);
    open_unknown_segments(count_segments(config.layout()));
  }
  if (handlers_.on_config_changed) handlers_.on_config_changed(config);
}

void SegmentedVolume::handle_end(const Status& status) {
  group_.end_sessions(status);
  if (++ended_count_ < segments_.size()) return;
  if (auto on_ended = std::exchange(handlers_.on_ended, nullptr)) on_ended(status);
}

SegmentedVolume::Piece SegmentedVolume::get_first_piece(ByteRange range) const {
  const std::uint64_t offset = range.offset % segment_size_;
  return {*segments_[range.offset / segment_size_],
          {offset, std::min(range.length, segment_size_ - offset)}};
}

template <typename StartPiece>
void SegmentedVolume::split_request(ByteRange range, WriteCallback on_done,
                                    const StartPiece& start_piece) {
  if (Status status = check_request_range(range, size_); !status.ok() || range.length == 0) {
    return deferred_.add(std::move(status), std::move(on_done));
  }
  if (const Piece piece = get_first_piece(range); piece.range.length == range.length) {
    return start_piece(piece, 0, std::move(on_done));
  }
  const auto joiner = std::make_shared<PieceJoiner>(std::move(on_done));
  for (std::uint64_t offset = 0; offset < range.length;) {
    const Piece piece = get_first_piece({range.offset + offset, range.length - offset});
    if (offset != 0 && is_bug_injected("complete_first_segment")) {
      start_piece(piece, offset, [](const Status&) {});
    } else {
      joiner->add_piece();
      start_piece(piece, offset,
                  [joiner](const Status& status) { joiner->complete_piece(status); });
    }
    offset += piece.range.length;
  }
}

void SegmentedVolume::read(ByteRange range, ReadCallback on_done) {
  if (Status status = check_request_range(range, size_); !status.ok() || range.length == 0) {
    return deferred_.add(status.ok() ? Result<Buffer>(Buffer()) : status, std::move(on_done));
  }
  if (const Piece piece = get_first_piece(range); piece.range.length == range.length) {
    return piece.segment.read(piece.range, std::move(on_done));
  }
  const Buffer result = Buffer::allocate(range.length);
  split_request(
      range,
      [result, on_done = std::move(on_done)](const Status& status) mutable {
        on_done(status.ok() ? Result<Buffer>(result) : status);
      },
      [&](const Piece& piece, std::uint64_t offset, WriteCallback on_read) {
        piece.segment.read(piece.range, [result, offset, on_read = std::move(on_read)](
                                            const Result<Buffer>& data) mutable {
          if (data.ok()) std::memcpy(result.data() + offset, data->data(), data->size());
          on_read(data.status());
        });
      });
}

void SegmentedVolume::write(std::uint64_t offset, Buffer data, WriteCallback on_done) {
  split_request({offset, data.size()}, std::move(on_done),
                [&](const Piece& piece, std::uint64_t data_offset, WriteCallback on_written) {
                  piece.segment.write(piece.range.offset,
                                      data.slice(data_offset, piece.range.length),
                                      std::move(on_written));
                });
}

void SegmentedVolume::write_zeros(ByteRange range, WriteCallback on_done) {
  split_request(range, std::move(on_done),
                [](const Piece& piece, std::uint64_t, WriteCallback on_written) {
                  piece.segment.write_zeros(piece.range, std::move(on_written));
                });
}

void SegmentedVolume::wait_for_writes(ByteRange range, WriteCallback on_done) {
  if (!overlaps_pending_write(range))
    return deferred_.add(make_missing_write_error(range), std::move(on_done));
  split_request(range, std::move(on_done),
                [this](const Piece& piece, std::uint64_t, WriteCallback on_written) {
                  // The previous process has received the acknowledgement of this piece.
                  if (!piece.segment.overlaps_pending_write(piece.range))
                    return deferred_.add(Status(), std::move(on_written));
                  piece.segment.wait_for_writes(piece.range, std::move(on_written));
                });
}

void SegmentedVolume::get_block_status(ByteRange range, BlockStatusCallback on_done) {
  list_changes(0, range, std::move(on_done));
}

// It describes at most the rest of one segment.
void SegmentedVolume::list_changes(std::uint64_t base_snapshot_id, ByteRange range,
                                   BlockStatusCallback on_done) {
  const Status status = range.length == 0 ? absl::OutOfRangeError("the block status range is empty")
                                          : check_request_range(range, size_);
  if (!status.ok()) return deferred_.add(Result<BlockStatus>(status), std::move(on_done));
  const Piece piece = get_first_piece(range);
  auto on_listed = [segment_offset = range.offset - piece.range.offset,
                    on_done = std::move(on_done)](Result<BlockStatus> result) mutable {
    if (result.ok()) {
      for (ByteRange& data_range : result->data_ranges) data_range.offset += segment_offset;
      for (ByteRange& zero_range : result->zero_ranges) zero_range.offset += segment_offset;
    }
    on_done(std::move(result));
  };
  if (base_snapshot_id == 0)
    return piece.segment.get_block_status(piece.range, std::move(on_listed));
  piece.segment.list_changes(base_snapshot_id, piece.range, std::move(on_listed));
}

void SegmentedVolume::settle_requests(Callback on_settled) {
  const auto joiner = std::make_shared<PieceJoiner>(
      [on_settled = std::move(on_settled)](const Status&) mutable { on_settled(); });
  for (const auto& segment : segments_) {
    joiner->add_piece();
    segment->settle_requests([joiner] { joiner->complete_piece(Status()); });
  }
}

void SegmentedVolume::raise_size(std::uint64_t size) {
  size_ = std::max(size_, round_up(size, kBlockSize));
  open_unknown_segments(count_segments(attachment_.config.layout(), size_));
}

void SegmentedVolume::refresh_config(WriteCallback on_done) {
  if (is_read_only()) return segments_.front()->refresh_config(std::move(on_done));
  group_.get_config_check().start_check(std::move(on_done));
}

void SegmentedVolume::suspend(PayloadWriter& payloads,
                              absl::AnyInvocable<void(pb::SavedVolume)> on_saved) {
  if (!is_read_only()) {
    // One turn of the event loop saves all segments, so no withdrawal reaches only some of them.
    return deferred_.add([this, &payloads, on_saved = std::move(on_saved)]() mutable {
      group_.finish_withdrawals();
      is_suspended_ = true;
      on_saved(group_.suspend_sessions(payloads));
    });
  }
  const auto saved = std::make_shared<pb::SavedVolume>();
  const auto joiner =
      std::make_shared<PieceJoiner>([saved, on_saved = std::move(on_saved)](const Status&) mutable {
        on_saved(std::move(*saved));
      });
  for (const auto& segment : segments_) {
    joiner->add_piece();
    segment->suspend(payloads, [saved, joiner](const pb::SavedVolume& part) {
      saved->MergeFrom(part);
      joiner->complete_piece(Status());
    });
  }
}

void SegmentedVolume::resume(const pb::SavedVolume& saved, const PayloadReader& payloads) {
  for (const auto& [pair_id, session] : saved.sessions()) {
    const std::uint64_t index = pair_id % kMaxSegmentCount;
    open_unknown_segments(index + 1);
    if (const std::uint64_t end = get_end_of_writes(session); end > 0)
      raise_size(index * segment_size_ + end);
  }
  for (const auto& segment : segments_) segment->resume(saved, payloads);
}

bool SegmentedVolume::overlaps_pending_write(ByteRange range) const {
  if (!check_request_range(range, size_).ok()) return false;
  for (std::uint64_t offset = range.offset; offset < range.get_end();) {
    const Piece piece = get_first_piece({offset, range.get_end() - offset});
    if (piece.segment.overlaps_pending_write(piece.range)) return true;
    offset += piece.range.length;
  }
  return false;
}

}  // namespace bulkhead
