#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "backup/creation.h"
#include "backup/restoration.h"

namespace bulkhead::backup {

inline constexpr std::uint64_t kTestPackSize = 4 * kBlockSize;
inline constexpr std::uint64_t kTestRegionSize = 16 * kBlockSize;
inline const TransferOptions kSerialTransfer{.thread_count = 1};

// One process's view of `objects`.
class MemoryStore final : public ObjectStore {
 public:
  using Objects = std::map<std::string, std::string>;

  explicit MemoryStore(Objects& objects) : objects_(objects) {}

  // Runs before each call. An error fails the call, as if the process had been killed.
  std::function<Status()> before_call = [] { return Status(); };

  void fail_after(int call_count) {
    before_call = [call_count]() mutable {
      return call_count-- > 0 ? Status() : absl::CancelledError("killed");
    };
  }

  Status put_object(const std::string& key, std::string_view content) override {
    BULKHEAD_RETURN_IF_ERROR(before_call());
    objects_[key] = content;
    return {};
  }

  Result<std::string> get_object(const std::string& key, std::size_t max_size) override {
    BULKHEAD_RETURN_IF_ERROR(before_call());
    if (!objects_.contains(key)) return absl::NotFoundError(key);
    return objects_[key].substr(0, max_size);
  }

  Result<std::string> get_object_suffix(const std::string& key, std::size_t max_size) override {
    BULKHEAD_ASSIGN_OR_RETURN(content, get_object(key, std::string::npos));
    return content.substr(content.size() - std::min(content.size(), max_size));
  }

  Status remove_object(const std::string& key) override {
    BULKHEAD_RETURN_IF_ERROR(before_call());
    objects_.erase(key);
    return {};
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    BULKHEAD_RETURN_IF_ERROR(before_call());
    std::set<std::string> names;
    for (const auto& [key, content] : objects_) {
      if (!key.starts_with(directory)) continue;
      names.insert(
          key.substr(directory.size(), key.find('/', directory.size()) - directory.size()));
    }
    return std::vector(names.begin(), names.end());
  }

 private:
  Objects& objects_;
};

// One character for each block, which fills it. 0 is a block of zeros.
using Image = std::string;
using Snapshots = std::map<std::uint64_t, Image>;

class MemoryDevice final : public BlockDevice {
 public:
  explicit MemoryDevice(Image content, const Snapshots* bases = nullptr)
      : image(std::move(content)), bases_(bases) {}

  Image image;
  std::uint64_t read_bytes = 0;
  int dropped_write_count = 0;  // This many writes succeed without effect.

  Result<std::string> read_ranges(std::span<const ByteRange> ranges) override {
    std::string content;
    for (const ByteRange& range : ranges) {
      for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kBlockSize) {
        content.append(kBlockSize, image.at(offset / kBlockSize));
      }
    }
    read_bytes += content.size();
    return content;
  }

  Status write_ranges(std::span<const Write> writes) override {
    for (const Write& write : writes) {
      if (dropped_write_count-- > 0) continue;
      for (std::uint64_t offset = 0; offset < write.data.size(); offset += kBlockSize) {
        image.at((write.offset + offset) / kBlockSize) = write.data[offset];
      }
    }
    return {};
  }

  Result<RangeChanges> list_changes(std::uint64_t base_snapshot_id, ByteRange range) override {
    if (base_snapshot_id != 0 && !bases_->contains(base_snapshot_id))
      return absl::UnavailableError("the base is deleted");
    RangeChanges changes;
    for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kBlockSize) {
      const char value = image.at(offset / kBlockSize);
      if (value ==
          (base_snapshot_id != 0 ? bases_->at(base_snapshot_id).at(offset / kBlockSize) : 0))
        continue;
      (value != 0 ? changes.data_ranges : changes.zero_ranges).push_back({offset, kBlockSize});
    }
    return changes;
  }

 private:
  const Snapshots* bases_;
};

inline CreateOptions make_create_options(const Snapshots& snapshots, std::uint64_t snapshot_id) {
  CreateOptions options{
      .tenant = "acme", .region_size = kTestRegionSize, .pack_size = kTestPackSize};
  options.source.set_volume_id("vol-a-0-1");
  options.source.set_snapshot_id(snapshot_id);
  options.source.set_size_bytes(snapshots.at(snapshot_id).size() * kBlockSize);
  options.list_snapshots = [&snapshots] {
    SnapshotContents contents;
    for (const auto& entry : snapshots) contents[entry.first];
    return contents;
  };
  return options;
}

inline Result<CreateResult> back_up_image(ObjectStore& store, const Snapshots& snapshots,
                                          std::uint64_t snapshot_id) {
  MemoryDevice device(snapshots.at(snapshot_id), &snapshots);
  return create_backup(store, device, make_create_options(snapshots, snapshot_id), kSerialTransfer);
}

inline Result<Image> restore_image(const Backup& backup) {
  MemoryDevice device(Image(backup.manifest->source().size_bytes() / kBlockSize, 0));
  BULKHEAD_RETURN_IF_ERROR(restore_backup(backup, device, false, kSerialTransfer).status());
  return device.image;
}

}  // namespace bulkhead::backup
