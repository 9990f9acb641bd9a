#include "backup/restoration.h"

#include <array>
#include <atomic>
#include <cstring>

#include "backup/object_codec.h"

namespace bulkhead::backup {
namespace {

bool is_all_zeros(std::string_view data) {
  return data.empty() ||
         (data.front() == '\0' && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0);
}

// An object that is missing from a backup without a tombstone is lost.
Status describe_read_error(const Backup& backup, const Status& status) {
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
  if (backup.series.has_tombstone(backup.suffix).value_or(false)) {
    return make_error(StatusCode::kAborted, "backup {} was deleted meanwhile", backup.format_id());
  }
  return make_error(StatusCode::kDataLoss, "backup {} failed verification: {}", backup.format_id(),
                    get_message(status));
}

// The header and the content.
Result<std::pair<std::string, std::string>> download_pack(const Series& series,
                                                          const std::string& key,
                                                          const Pack& pack) {
  auto object = series.read_object(key, pack.size);
  if (!object.ok() || object->second.size() == pack.size) return object;
  return make_error(StatusCode::kDataLoss, "object {} has {} bytes, and its index states {}", key,
                    object->second.size(), pack.size);
}

// The parts of `ranges` outside the extents of `index`.
std::vector<ByteRange> list_unmapped_ranges(const std::vector<ByteRange>& ranges,
                                            const RegionIndex& index) {
  std::vector<ByteRange> mapped;
  for (const Pack& pack : index) std::ranges::copy(pack.list_ranges(), std::back_inserter(mapped));
  std::ranges::sort(mapped, {}, &ByteRange::offset);
  std::vector<ByteRange> unmapped;
  for (const ByteRange& range : ranges) {
    auto next = std::ranges::upper_bound(mapped, range.offset, {}, &ByteRange::get_end);
    for (std::uint64_t offset = range.offset; offset < range.get_end();) {
      if (next != mapped.end() && next->offset <= offset) {
        offset = (next++)->get_end();
        continue;
      }
      const std::uint64_t end = std::min({range.get_end(), offset + kMaxPackSize,
                                          next != mapped.end() ? next->offset : range.get_end()});
      unmapped.push_back({offset, end - offset});
      offset = end;
    }
  }
  return unmapped;
}

class VolumeRestorer {
 public:
  VolumeRestorer(const Backup& backup, BlockDevice& volume, const TransferOptions& transfer)
      : series_(backup.series),
        manifest_(*backup.manifest),
        volume_(volume),
        transfer_(transfer),
        region_checksums_(count_regions(manifest_)) {}

  Status write_volume(bool is_resumed) {
    TransferPhase phase(transfer_, "restoring", count_data_bytes(manifest_));
    return phase.visit_packs(
        series_, manifest_, "", [&](const std::string& key, const Pack& pack) -> Status {
          if (is_resumed) {
            BULKHEAD_ASSIGN_OR_RETURN(is_restored, check_restored_pack(key, pack, phase));
            if (is_restored) return {};
          }
          phase.wait_for_rate_limit(pack.size);
          return write_pack(key, pack);
        });
  }

  Status verify_volume() {
    TransferPhase phase(transfer_, "verifying", count_data_bytes(manifest_));
    BULKHEAD_RETURN_IF_ERROR(phase.visit_packs(
        series_, manifest_, "", [&](const std::string& key, const Pack& pack) -> Status {
          phase.wait_for_rate_limit(pack.count_used_bytes());
          BULKHEAD_ASSIGN_OR_RETURN(content, volume_.read_ranges(pack.list_ranges()));
          add_to_checksum(pack, make_object_header(key, content));
          return {};
        }));
    for (std::size_t number = 0; number < region_checksums_.size(); ++number) {
      if (!is_all_zeros({region_checksums_[number].data(), kObjectHeaderSize}))
        return make_mismatch_error(get_region_range(manifest_, number).offset);
    }
    return run_tasks(count_regions(manifest_), transfer_.thread_count,
                     [&](std::size_t number) { return verify_zeros(number); });
  }

  [[nodiscard]] std::uint64_t get_downloaded_bytes() const { return downloaded_bytes_; }

 private:
  using RegionChecksum = std::array<char, kObjectHeaderSize>;

  static Status make_mismatch_error(std::uint64_t offset) {
    return make_error(StatusCode::kInternal,
                      "the restored volume differs from the backup at or after offset {}", offset);
  }

  // Whether the volume already has the parts of `pack` that the backup uses.
  Result<bool> check_restored_pack(const std::string& key, const Pack& pack, TransferPhase& phase) {
    BULKHEAD_ASSIGN_OR_RETURN(written, volume_.list_changes(0, pack.extents.back().range));
    if (written.data_ranges.empty()) return false;
    phase.wait_for_rate_limit(pack.count_used_bytes());
    BULKHEAD_ASSIGN_OR_RETURN(content, volume_.read_ranges(pack.list_ranges()));
    const std::string header = make_object_header(key, content);
    BULKHEAD_ASSIGN_OR_RETURN(is_equal, content.size() == pack.size
                                            ? check_pack_header(key, header)
                                            : check_pack_blocks(key, pack, content));
    if (is_equal) add_to_checksum(pack, header);
    return is_equal;
  }

  Result<bool> check_pack_header(const std::string& key, const std::string& expected_header) {
    BULKHEAD_ASSIGN_OR_RETURN(header, series_.read_header(key));
    return header == expected_header;
  }

  Result<bool> check_pack_blocks(const std::string& key, const Pack& pack,
                                 std::string_view used_content) {
    BULKHEAD_ASSIGN_OR_RETURN(trailer, series_.read_trailer(key, pack));
    for (const PackExtent& extent : pack.extents) {
      if (!matches_pack_trailer(key, trailer, extent.pack_offset,
                                used_content.substr(0, extent.range.length)))
        return false;
      used_content.remove_prefix(extent.range.length);
    }
    return true;
  }

  Status write_pack(const std::string& key, const Pack& pack) {
    BULKHEAD_ASSIGN_OR_RETURN(object, download_pack(series_, key, pack));
    downloaded_bytes_ += pack.size;
    const std::string_view content = object.second;
    const bool is_whole = pack.count_used_bytes() == pack.size;
    std::string used_content;
    std::vector<BlockDevice::Write> writes;
    for (const PackExtent& extent : pack.extents) {
      const std::string_view data = content.substr(extent.pack_offset, extent.range.length);
      if (!is_whole) used_content += data;
      add_nonzero_writes(extent.range.offset, data, writes);
    }
    add_to_checksum(pack, is_whole ? object.first : make_object_header(key, used_content));
    return volume_.write_ranges(writes);
  }

  // Leaves aligned runs of zeros unwritten, so that they take no space.
  static void add_nonzero_writes(std::uint64_t offset, std::string_view data,
                                 std::vector<BlockDevice::Write>& writes) {
    constexpr std::uint64_t kRunSize = 256 * kKiB;
    for (bool is_extendable = false; !data.empty();) {
      const std::string_view run = data.substr(0, kRunSize - offset % kRunSize);
      if (is_all_zeros(run)) {
        is_extendable = false;
      } else if (std::exchange(is_extendable, true) && offset % kMaxIoSize != 0) {
        writes.back().data = {writes.back().data.data(), writes.back().data.size() + run.size()};
      } else {
        writes.push_back({offset, run});
      }
      offset += run.size();
      data.remove_prefix(run.size());
    }
  }

  // `header` is that of an object with the parts of `pack` that the backup uses.
  void add_to_checksum(const Pack& pack, std::string_view header) {
    const std::lock_guard lock(mutex_);
    RegionChecksum& checksum =
        region_checksums_.at(pack.extents.front().range.offset / manifest_.region_size_bytes());
    std::ranges::transform(checksum, header, checksum.begin(), std::bit_xor<char>());
  }

  Status verify_zeros(std::uint64_t region_number) {
    const ByteRange range = get_region_range(manifest_, region_number);
    BULKHEAD_ASSIGN_OR_RETURN(written, volume_.list_changes(0, range));
    const auto* region = find_region(manifest_, region_number);
    BULKHEAD_ASSIGN_OR_RETURN(index, region != nullptr ? series_.read_index(*region, range)
                                                       : Result<RegionIndex>(RegionIndex()));
    for (const ByteRange& unmapped : list_unmapped_ranges(written.data_ranges, index)) {
      BULKHEAD_ASSIGN_OR_RETURN(content, volume_.read_ranges({&unmapped, 1}));
      if (!is_all_zeros(content)) return make_mismatch_error(unmapped.offset);
    }
    return {};
  }

  const Series& series_;
  const pb::BackupManifest& manifest_;
  BlockDevice& volume_;
  const TransferOptions& transfer_;
  std::atomic<std::uint64_t> downloaded_bytes_ = 0;
  std::mutex mutex_;
  // The XOR of each pack's header as it was downloaded and as it was read back, which is zero if
  // they are equal. A header for each pack would take 800 MiB for a volume of 16 TiB.
  std::vector<RegionChecksum> region_checksums_;
};

Status verify_objects(const Backup& backup, const TransferOptions& transfer) {
  // A deletion that a full store has refused may have removed these, and nothing needs them.
  for (const Stage stage : {Stage::kStarted, Stage::kPlanned}) {
    const Status status = backup.series.read_manifest(backup.suffix, stage).status();
    if (!absl::IsNotFound(status)) BULKHEAD_RETURN_IF_ERROR(status);
  }
  TransferPhase phase(transfer, "verifying", count_data_bytes(*backup.manifest));
  return phase.visit_packs(backup.series, *backup.manifest, "",
                           [&](const std::string& key, const Pack& pack) {
                             phase.wait_for_rate_limit(pack.size);
                             return download_pack(backup.series, key, pack).status();
                           });
}

}  // namespace

Status verify_backup(const Backup& backup, const TransferOptions& transfer) {
  return describe_read_error(backup, verify_objects(backup, transfer));
}

Result<std::uint64_t> restore_backup(const Backup& backup, BlockDevice& volume, bool is_resumed,
                                     const TransferOptions& transfer) {
  VolumeRestorer restorer(backup, volume, transfer);
  BULKHEAD_RETURN_IF_ERROR(describe_read_error(backup, restorer.write_volume(is_resumed)));
  BULKHEAD_RETURN_IF_ERROR(restorer.verify_volume());
  return restorer.get_downloaded_bytes();
}

}  // namespace bulkhead::backup
