#include "storage/engine/checksum_upgrader.h"

#include <span>

namespace bulkhead::storage {

void ChecksumUpgrader::scrub(ImageId id, ByteRange range,
                             absl::AnyInvocable<void(ReadResult)> completion) {
  const auto entry = reads_.insert(reads_.end(), {id, range});
  store_.read(id, range,
              [this, entry, completion = std::move(completion)](ReadResult content) mutable {
                const Read read = *entry;
                reads_.erase(entry);
                if (!read.is_outdated) store_legacy_blocks(read, content);
                completion(std::move(content));
              });
}

void ChecksumUpgrader::observe_record(const Record& record) {
  for (Read& read : reads_) {
    if (record.pair_id != read.id.pair_id || record.type == RecordType::kCommit) continue;
    const bool is_write =
        record.type == RecordType::kWrite || record.type == RecordType::kWriteZeros;
    read.is_outdated |= !is_write || record.range.overlaps(read.range);
  }
}

void ChecksumUpgrader::store_legacy_blocks(const Read& read, const ReadResult& content) {
  // A repair would remove the mark of a block that is intact but undecided.
  if (!store_.list_bad_blocks(read.id.pair_id, read.range, 1).empty()) return;
  for (std::span<const std::uint64_t> rest = content.legacy_blocks; !rest.empty();) {
    std::size_t count = 1;
    while (count < rest.size() && rest[count] == rest[0] + count * kBlockSize) ++count;
    store_.repair_blocks(
        read.id, rest[0],
        {.data = content.data.slice(rest[0] - read.range.offset, count * kBlockSize)});
    rest = rest.subspan(count);
  }
}

}  // namespace bulkhead::storage
