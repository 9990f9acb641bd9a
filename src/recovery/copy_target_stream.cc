// How CopyTarget applies the batches of a stream ("Streams" in docs/internals/copies.md).

#include "common/injected_bug.h"
#include "recovery/copy_target.h"

namespace bulkhead {
namespace {

bool is_valid_batch(const Replica& replica, const pb::StreamBatch& batch,
                    std::uint64_t payload_size) {
  std::uint64_t data_size = 0;
  for (const pb::StreamedWrite& write : batch.writes()) {
    if (!replica.contains({write.offset(), write.length()}) ||
        write.length() >
            (write.is_trim() ? kMaxTrimSize : kChunkSize - write.offset() % kChunkSize))
      return false;
    if (!write.is_trim()) data_size += write.length();
  }
  return data_size == payload_size && replica.is_standby();
}

}  // namespace

bool CopyTarget::install_batch(Replica& replica, CopyInbox::Entry& entry) {
  const pb::CopyData& data = entry.message.copy_data();
  const pb::StreamBatch& batch = data.stream_batch();
  const PairId id = replica.get_id();
  if (!is_valid_batch(replica, batch, entry.payload.size())) return false;
  const std::uint64_t last_sequence =
      batch.writes().empty() ? 0 : batch.writes().rbegin()->sequence();
  // Those writes are incomplete, and have a later one's version.
  if (last_sequence != 0 && batch.writes(0).sequence() <= batch.pass_version() &&
      replica.get_consistent_prefix())
    replicas_.set_consistent_prefix(replica, std::nullopt);
  if (std::optional<pb::ConsistentPrefix> prefix = replica.get_consistent_prefix();
      prefix && last_sequence > prefix->max_sequence()) {
    // A crash may keep some of the writes without the record that follows them.
    prefix->set_max_sequence(last_sequence);
    replicas_.set_consistent_prefix(replica, prefix);
  }
  if (last_sequence > candidates_.at(id).source_facts.committed_sequence)
    replicas_.get_images().record_uncommitted_write(id, entry.sender);

  Buffer payload = entry.payload;
  for (const pb::StreamedWrite& write : batch.writes()) {
    const ByteRange range{write.offset(), write.length()};
    const Sequence version(std::max(write.sequence(), batch.pass_version()));
    if (write.is_trim()) {
      if (!install_trim(replica, range, version)) return false;
      continue;
    }
    if (!make_room_for_chunk(replica, range)) return false;
    if (entry.staged_chunk && range.length == kChunkSize) {
      store_.install_chunk(id, range.offset / kChunkSize,
                           *std::exchange(entry.staged_chunk, std::nullopt), version);
    } else {
      store_.install_blocks(id, range.offset, {payload.slice(0, range.length), {}}, version);
    }
    payload.remove_prefix(range.length);
  }

  // Until then it lacks the superseded blocks, although a source of release 0.5.0 states progress.
  const bool is_whole = data.progress().sequence() >= batch.pass_version();
  if (is_whole || is_bug_injected("watermark_passes_omitted")) record_progress(replica, data);
  if (is_whole) {
    pb::ConsistentPrefix prefix;
    prefix.set_sequence(data.progress().sequence());
    prefix.set_max_sequence(std::max(
        {last_sequence, prefix.sequence(),
         replica.get_consistent_prefix().value_or(pb::ConsistentPrefix()).max_sequence()}));
    prefix.set_unix_time_ms(batch.unix_time_ms());
    replicas_.set_consistent_prefix(replica, prefix);
  }
  return true;
}

// As on a member, blocks without data stay as they are, so a trim takes no space.
bool CopyTarget::install_trim(const Replica& replica, ByteRange range, Sequence version) {
  const PairId id = replica.get_id();
  for (std::uint64_t index = range.offset / kChunkSize; index * kChunkSize < range.get_end();
       ++index) {
    const std::uint64_t written_mask = store_.get_written_blocks(id, index);
    const std::uint64_t mask = compute_block_mask(index, range);
    if ((written_mask & mask) == 0) continue;
    const bool frees_chunk = (written_mask & ~mask) == 0;
    const ByteRange part{
        index * kChunkSize + (frees_chunk ? 0 : std::countr_zero(mask)) * kBlockSize,
        (frees_chunk ? 1 : std::popcount(mask)) * kBlockSize};
    if (!make_room_for_chunk(replica, part)) return false;
    store_.install_blocks(id, part.offset,
                          {frees_chunk ? Buffer() : Buffer::allocate_zeroed(part.length), {}},
                          version);
  }
  return true;
}

}  // namespace bulkhead
