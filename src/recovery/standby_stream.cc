#include "recovery/standby_stream.h"

#include <algorithm>

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

// With more to send, the last pass would probably outlast the memory for the queue.
constexpr std::uint64_t kMaxLastPassSize = 16 * kMiB;
constexpr std::uint64_t kEntryOverhead = 128;
constexpr Duration kLagTime = 5 * StreamPool::kRoundInterval;
constexpr std::uint64_t kMinReportedLagBytes = 128 * kKiB;

Buffer concatenate_buffers(const std::vector<Buffer>& buffers) {
  if (buffers.size() <= 1) return buffers.empty() ? Buffer() : buffers.front();
  std::size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  Buffer result = Buffer::allocate(size);
  std::uint8_t* output = result.data();
  for (const Buffer& buffer : buffers) output = std::ranges::copy(buffer.as_span(), output).out;
  return result;
}

}  // namespace

StandbyStream::StandbyStream(Runtime& runtime, StreamPool& pool, const Replica& replica,
                             ChunkSender& sender, Handlers handlers)
    : runtime_(runtime),
      pool_(pool),
      replica_(replica),
      sender_(sender),
      handlers_(std::move(handlers)) {
  pool_.add_stream(*this);
}

StandbyStream::~StandbyStream() {
  pool_.replace_rate(pooled_rate_, 0);
  pool_.replace_queued_bytes(queued_bytes_, 0);
  pool_.replace_unacknowledged_bytes(unacknowledged_bytes_, 0);
  pool_.remove_stream(*this);
}

// If the stream stops, a pass lists the chunks of a long trim.
bool StandbyStream::is_listing() const {
  return sender_.is_listing() ||
         (!entries_.empty() && entries_.front().sequence <= last_long_trim_);
}

// A repair or a revert, which only a pass can send.
void StandbyStream::observe_write(ByteRange range) {
  stop();
  sender_.observe_write(range);
}

void StandbyStream::observe_append(ByteRange range, const Buffer& data) {
  if (!is_pairing_current()) stop();
  if (state_ == State::kStopped) return sender_.observe_write(range);
  sender_.outdate_reads(range);
  const Sequence sequence = replica_.get_stored().last_sequence + 1;
  if (range.length > kMaxIoSize) last_long_trim_ = sequence;
  if (data.empty()) push_entry(sequence, range, {});
  for (std::uint64_t start = 0; start < data.size();) {
    const std::uint64_t offset = range.offset + start;
    const std::uint64_t length = std::min(data.size() - start, kChunkSize - offset % kChunkSize);
    // A smaller write may be a slice of a receive buffer, all of which the queue would keep.
    const Buffer part = data.slice(start, length);
    push_entry(sequence, {offset, length},
               data.size() >= kChunkSize ? part : Buffer::copy_from(part.as_span()));
    start += length;
  }
  written_bytes_ += data.size();
  if (state_ == State::kSending) pool_.wake_stream(*this);
  if (queued_bytes_ >= std::max(kMinReportedLagBytes, 2 * reported_lag_bytes_) &&
      find_lagging_write_rate()) {
    reported_lag_bytes_ = queued_bytes_;
    handlers_.on_lag();
  }
  if (!lag_timer_.is_pending()) check_lag();
  pool_.enforce_memory_limit();
}

void StandbyStream::check_lag() {
  if (state_ != State::kSending || entries_.empty() || reported_lag_bytes_ != 0) return;
  if (!find_lagging_write_rate()) {
    return lag_timer_.start(entries_.front().queued_at + kLagTime - runtime_.get_time(),
                            [this] { check_lag(); });
  }
  reported_lag_bytes_ = queued_bytes_;
  handlers_.on_lag();
}

void StandbyStream::push_entry(Sequence sequence, ByteRange range, Buffer data) {
  pool_.replace_queued_bytes(0, data.size() + kEntryOverhead);
  queued_bytes_ += data.size() + kEntryOverhead;
  entries_.push_back({sequence, range, std::move(data), runtime_.get_time()});
}

StandbyStream::Entry StandbyStream::pop_entry(std::uint64_t size_limit) {
  Entry& first = entries_.front();
  Entry entry = first;
  std::uint64_t freed_bytes = first.data.size() + kEntryOverhead;
  if (first.data.size() <= size_limit) {
    entries_.pop_front();
  } else {
    freed_bytes = entry.range.length = size_limit;
    entry.data = first.data.slice(0, size_limit);
    first.data.remove_prefix(size_limit);
    first.range = {first.range.offset + size_limit, first.data.size()};
  }
  pool_.replace_queued_bytes(freed_bytes, 0);
  queued_bytes_ -= freed_bytes;
  if (queued_bytes_ < reported_lag_bytes_ / 4) reported_lag_bytes_ = 0;
  return entry;
}

// The three ways in which a later trim can hide a change. Each has its own control.
bool StandbyStream::is_omitted_by_bug(const Entry& entry, const std::deque<Entry>& later) const {
  const bool is_injected = !entry.data.empty() ? is_bug_injected("omit_trimmed_write")
                           : entry.range.length > kMaxIoSize
                               ? is_bug_injected("omit_repeated_long_trim")
                               : is_bug_injected("omit_repeated_trim");
  return is_injected && std::ranges::any_of(later, [&](const Entry& trim) {
           return trim.data.empty() && trim.sequence <= pass_version_ &&
                  trim.range.offset <= entry.range.offset &&
                  trim.range.get_end() >= entry.range.get_end();
         });
}

// The last pass may have sent the later content, which may be the last intact copy by now. Only a
// write supersedes: a trim that finds no data gets no version, on a member or on the standby, so
// nothing would show the change that it has replaced.
void StandbyStream::remove_superseded_blocks() {
  absl::btree_map<std::uint64_t, std::uint64_t> later_ends;  // Disjoint ranges, by their offset.
  std::deque<Entry> kept;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->sequence > pass_version_) {
      kept.push_front(*entry);
      continue;
    }
    if (is_omitted_by_bug(*entry, kept)) continue;
    const auto keep_part = [&](std::uint64_t start, std::uint64_t end) {
      if (start >= end) return;
      Entry& part = kept.emplace_front(*entry);
      part.range = {start, end - start};
      if (!part.data.empty() && part.range.length < part.data.size())
        part.data = Buffer::copy_from(
            part.data.as_span().subspan(start - entry->range.offset, end - start));
    };
    std::uint64_t start = entry->range.offset;
    std::uint64_t merged_start = start;
    auto later = later_ends.upper_bound(start);
    if (later != later_ends.begin() && std::prev(later)->second > start) --later;
    const auto first_overlap = later;
    for (; later != later_ends.end() && later->first < entry->range.get_end(); ++later) {
      keep_part(start, later->first);
      merged_start = std::min(merged_start, later->first);
      start = later->second;
    }
    keep_part(start, entry->range.get_end());
    if (entry->data.empty()) continue;
    later_ends.erase(first_overlap, later);
    later_ends[merged_start] = std::max(start, entry->range.get_end());
  }
  entries_ = std::move(kept);
  std::uint64_t byte_count = 0;
  for (const Entry& entry : entries_) byte_count += entry.data.size() + kEntryOverhead;
  pool_.replace_queued_bytes(std::exchange(queued_bytes_, byte_count), byte_count);
}

bool StandbyStream::is_pairing_current() const {
  return replica_.is_paired() && replica_.get_pairing_id() == pairing_id_;
}

void StandbyStream::update_state(bool has_unsent_piece) {
  if (!is_pairing_current()) stop();
  if (state_ == State::kStopped && replica_.is_paired() && sender_.get_schedule().is_listed() &&
      sender_.get_remaining_bytes() <= kMaxLastPassSize) {
    state_ = State::kQueuing;
    pairing_id_ = replica_.get_pairing_id();
    sender_.get_schedule().begin_stream();
  }
  if (state_ == State::kQueuing && !has_unsent_piece && sender_.is_finished()) {
    state_ = State::kSending;
    pass_version_ = replica_.get_stored().last_sequence;
    if (!is_bug_injected("stream_replays_old_blocks")) remove_superseded_blocks();
    sent_position_.reset();
    update_pool_rate();
  }
  if (has_unsent_writes()) pool_.wake_stream(*this);
}

void StandbyStream::stop() {
  if (std::exchange(state_, State::kStopped) == State::kStopped) return;
  update_pool_rate();
  // The pool stops streams whose replica may have been deleted in the same turn.
  const bool has_replica = handlers_.has_replica();
  while (!entries_.empty()) {
    const Entry entry = pop_entry(kChunkSize);
    if (has_replica && !is_bug_injected("stream_drops_queue"))
      sender_.get_schedule().add_write(entry.range, entry.sequence);
  }
  if (has_replica) sender_.get_schedule().end_stream();
  handlers_.on_stopped();
}

void StandbyStream::set_granted_rate(std::uint64_t bytes_per_second) {
  granted_rate_ = bytes_per_second;
  update_pool_rate();
}

void StandbyStream::update_pool_rate() {
  const std::uint64_t rate = state_ == State::kSending ? granted_rate_ : 0;
  pool_.replace_rate(std::exchange(pooled_rate_, rate), rate);
}

void StandbyStream::set_unacknowledged_bytes(std::uint64_t byte_count) {
  if (state_ != State::kSending) byte_count = 0;  // Those of a pass.
  const std::uint64_t previous = std::exchange(unacknowledged_bytes_, byte_count);
  pool_.replace_unacknowledged_bytes(previous, byte_count);
  if (byte_count < previous && state_ == State::kSending && find_lagging_write_rate())
    pool_.hurry_stream(*this);
}

std::vector<ByteRange> StandbyStream::list_queued_ranges() const {
  std::vector<ByteRange> ranges;
  ranges.reserve(entries_.size());
  for (const Entry& entry : entries_) ranges.push_back(entry.range);
  return ranges;
}

Sequence StandbyStream::get_position() const {
  const Sequence committed_sequence = replica_.get_stored().committed_sequence;
  return entries_.empty() ? committed_sequence
                          : std::min(committed_sequence, Sequence(entries_.front().sequence - 1));
}

bool StandbyStream::has_unsent_writes() const {
  return state_ == State::kSending && handlers_.can_send() &&
         sent_position_ != replica_.get_stored().last_sequence;
}

std::optional<ChunkSender::Piece> StandbyStream::take_batch(std::uint64_t size_limit) {
  if (!has_unsent_writes() || !is_pairing_current() ||
      !pool_.has_window(granted_rate_, unacknowledged_bytes_)) {
    return std::nullopt;
  }
  const Sequence last_sequence = is_bug_injected("stream_sends_uncommitted")
                                     ? replica_.get_stored().last_sequence
                                     : replica_.get_stored().committed_sequence;
  ChunkSender::Piece piece;
  pb::StreamBatch& batch = *piece.header.mutable_stream_batch();
  std::vector<Buffer> buffers;
  for (std::uint64_t cost = 0;
       cost < size_limit && !entries_.empty() && entries_.front().sequence <= last_sequence;) {
    // The standby stages a whole chunk outside its log, if that is the whole payload.
    if (cost > 0 && entries_.front().data.size() == kChunkSize) break;
    Entry entry = pop_entry(round_up(size_limit - cost, kBlockSize));
    pb::StreamedWrite& write = *batch.add_writes();
    write.set_sequence(entry.sequence);
    write.set_offset(entry.range.offset);
    write.set_length(entry.range.length);
    write.set_is_trim(entry.data.empty());
    cost += get_streamed_cost(write);
    if (!entry.data.empty()) buffers.push_back(std::move(entry.data));
  }
  const Sequence position = get_position();
  if (std::exchange(sent_position_, position) == position && batch.writes().empty())
    return std::nullopt;
  piece.payload = concatenate_buffers(buffers);
  batch.set_pass_version(is_bug_injected("stream_ignores_pass_version") ? 0 : pass_version_);
  const Duration lag =
      entries_.empty() ? Duration::zero() : runtime_.get_time() - entries_.front().queued_at;
  batch.set_unix_time_ms(to_milliseconds(runtime_.get_wall_time().time_since_epoch() - lag));
  // Before `pass_version_`, the standby lacks the superseded blocks. A source with an old disk may
  // lack the writes that replace them, and would send nothing up to the watermark.
  const bool is_whole = position >= pass_version_ || is_bug_injected("watermark_passes_omitted");
  sender_.set_progress({.sequence = is_whole ? position : Sequence()}, piece);
  return piece;
}

std::optional<std::uint64_t> StandbyStream::find_lagging_write_rate() const {
  if (entries_.empty()) return std::nullopt;
  const Duration lag = runtime_.get_time() - entries_.front().queued_at;
  if (lag < kLagTime) return std::nullopt;
  return static_cast<std::uint64_t>(static_cast<double>(queued_bytes_) / to_seconds(lag));
}

}  // namespace bulkhead
