#include "server/replica_export.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/file_descriptor.h"
#include "common/volume_id.h"
#include "io/event_loop.h"
#include "io/file_disk.h"
#include "io/wait_for_value.h"
#include "protocol/segment_layout.h"
#include "replication/replica.h"
#include "replication/set_aside_copies.h"
#include "storage/device/shard_disk.h"
#include "storage/store.h"

namespace bulkhead {
namespace {

Status write_fully(const FileDescriptor& file, std::uint64_t offset, Buffer data) {
  while (!data.empty()) {
    const ssize_t size = ::pwrite(file.get(), data.data(), data.size(), static_cast<off_t>(offset));
    if (size < 0) return make_system_error(errno, "cannot write the image at offset {}", offset);
    data.remove_prefix(size);
    offset += size;
  }
  return {};
}

Status copy_range(EventLoop& loop, Store& store, PairId pair_id, ByteRange range,
                  const FileDescriptor& output, ExportSummary& summary) {
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kMaxIoSize) {
    const auto content = wait_for_value<ReadResult>(loop, [&](auto completion) {
      store.read(pair_id, {offset, std::min(kMaxIoSize, range.get_end() - offset)}, completion);
    });
    std::ranges::copy(content.bad_blocks, std::back_inserter(summary.bad_blocks));
    BULKHEAD_RETURN_IF_ERROR(write_fully(output, offset, content.data));
  }
  return {};
}

Status copy_data(EventLoop& loop, Store& store, PairId pair_id, const FileDescriptor& output,
                 ExportSummary& summary) {
  if (::ftruncate(output.get(), static_cast<off_t>(summary.size)) != 0) {
    return make_system_error(errno, "cannot extend the image to {} bytes", summary.size);
  }
  for (std::uint64_t offset = 0; offset < summary.size;) {
    const auto page = wait_for_value<ChangePage>(loop, [&](auto completion) {
      store.list_changes(pair_id, Sequence(), {offset, summary.size - offset}, completion);
    });
    for (const Change& change : page.changes) {
      if (change.is_zero) continue;
      BULKHEAD_RETURN_IF_ERROR(copy_range(loop, store, pair_id, change.range, output, summary));
    }
    offset = page.end_offset;
  }
  if (::fsync(output.get()) != 0) return make_system_error(errno, "cannot flush the image");
  return {};
}

std::string find_outdated_reason(const Store& store, const pb::ReplicaRecord& record,
                                 PairId pair_id) {
  if (record.is_set_aside()) return "it was set aside, and the volume has moved on";
  if (record.is_candidate()) return "it is a copy that is not known to have become a member";
  if (!names_member(record.config(), store.get_node_id())) {
    return "it is a former member, and the volume has moved on";
  }
  if (record.is_stale() || record.is_suspect()) return "its disk has lost writes";
  if (record.is_unverified() ||
      (store.get_log_damage() && store.get_log_damage()->affects(pair_id))) {
    return "the end of its log is damaged";
  }
  return {};
}

Status check_segment_index(const pb::VolumeConfig& config, std::optional<std::uint64_t> index) {
  if (!config.has_layout()) {
    return index ? absl::InvalidArgumentError("the volume has no segments: leave --segment out")
                 : Status();
  }
  if (index == get_segment_index(config)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "volume {} has {} segments: export each with that id and --segment",
                    format_volume_id(get_owner_id(config)), count_segments(config.layout()));
}

struct OpenedShard {
  std::unique_ptr<Disk> disk;
  std::vector<std::string> losses;
  std::unique_ptr<Store> store;
  PairId store_id;
};

bool is_complete_copy(const pb::ReplicaRecord& record) {
  return !record.is_partial() && (!record.is_candidate() || record.completed_epoch() != 0);
}

Epoch get_data_epoch(const Store& store, const pb::ReplicaRecord& record) {
  return get_member_epoch(
      record, record.is_candidate() || names_member(record.config(), store.get_node_id()));
}

Sequence get_last_sequence(const StoredReplica& replica, const pb::ReplicaRecord& record) {
  return record.is_set_aside() ? Sequence(record.kept_blocks().last_sequence())
                               : replica.last_sequence;
}

// The id under which the store has the pair's replica, or its copy that is set aside.
std::optional<PairId> find_store_id(Runtime& runtime, Store& store, PairId pair_id,
                                    bool is_set_aside) {
  if (!is_set_aside) return store.find_replica(pair_id) ? std::optional(pair_id) : std::nullopt;
  SetAsideCopies copies(runtime, store);
  for (const PairId id : store.list_replicas()) {
    pb::ReplicaRecord record;
    if (record.ParseFromString(store.find_replica(id)->metadata) && record.is_set_aside())
      copies.load_replica(id, record);
  }
  const SetAsideCopies::Copy* copy = copies.find_copy(pair_id);
  return copy != nullptr ? std::optional(copy->store_id) : std::nullopt;
}

// The newest complete copy has the highest rank.
std::tuple<bool, Epoch, Sequence> rank_copy(const Store& store, PairId pair_id) {
  const StoredReplica& replica = *store.find_replica(pair_id);
  pb::ReplicaRecord record;
  if (!record.ParseFromString(replica.metadata)) return {};
  return {is_complete_copy(record), get_data_epoch(store, record),
          get_last_sequence(replica, record)};
}

Result<ExportSummary> write_image(EventLoop& loop, Store& store, PairId pair_id,
                                  const std::filesystem::path& output_path,
                                  std::optional<std::uint64_t> segment_index) {
  const StoredReplica& replica = *store.find_replica(pair_id);
  pb::ReplicaRecord record;
  if (!record.ParseFromString(replica.metadata)) {
    return make_error(StatusCode::kDataLoss, "the replica of volume {} has invalid metadata",
                      format_volume_id(pair_id));
  }
  if (!is_complete_copy(record)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "this disk has only an incomplete copy of volume {}; export it from the "
                      "disk of its primary or its mirror",
                      format_volume_id(pair_id));
  }
  BULKHEAD_RETURN_IF_ERROR(check_segment_index(record.config(), segment_index));
  // A replica may have reserved space for a resize that did not take effect.
  ExportSummary summary{.size = std::min(replica.size, record.config().size_bytes()),
                        .stored_bytes = store.get_stored_bytes(pair_id),
                        .epoch = get_data_epoch(store, record),
                        .last_sequence = get_last_sequence(replica, record),
                        .outdated_reason = find_outdated_reason(store, record, pair_id)};

  const FileDescriptor output(
      ::open(output_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!output.is_open()) return make_system_error(errno, "cannot create {}", output_path.string());
  if (Status status = copy_data(loop, store, pair_id, output, summary); !status.ok()) {
    ::unlink(output_path.c_str());
    return status;
  }
  return summary;
}

}  // namespace

Result<ExportSummary> export_replica(const std::filesystem::path& disk_path, PairId pair_id,
                                     const std::filesystem::path& output_path,
                                     std::optional<std::uint64_t> segment_index,
                                     bool is_set_aside) {
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = disk_path}));
  BULKHEAD_ASSIGN_OR_RETURN(regions, read_shard_regions(*file));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  Status error = make_error(StatusCode::kNotFound, "{} has no {} of volume {}", disk_path.string(),
                            is_set_aside ? "set-aside copy" : "replica", format_volume_id(pair_id));
  // Several shards may hold a copy, such as a member and a former member.
  std::unique_ptr<OpenedShard> newest;
  for (std::size_t index = 0; index < regions.size(); ++index) {
    auto shard = std::make_unique<OpenedShard>();
    shard->disk = create_shard_disk(*loop, file, read_shard_ranges(*file, regions, index));
    auto store = wait_for_value<Result<std::unique_ptr<Store>>>(*loop, [&](auto completion) {
      Store::open(*loop, *shard->disk, {.is_read_only = true, .salvage_losses = &shard->losses},
                  completion);
    });
    // Another shard may hold the replica, so an error counts only if none does.
    if (!store.ok()) {
      error = store.status();
    } else if (const auto store_id = find_store_id(*loop, **store, pair_id, is_set_aside)) {
      shard->store = *std::move(store);
      shard->store_id = *store_id;
      if (!newest ||
          rank_copy(*shard->store, *store_id) > rank_copy(*newest->store, newest->store_id)) {
        newest = std::move(shard);
      }
    } else if (!shard->losses.empty()) {
      error = make_error(StatusCode::kDataLoss,
                         "the readable part of {} has no replica of volume {}: {}",
                         disk_path.string(), format_volume_id(pair_id), shard->losses.front());
    }
  }
  if (!newest) return error;
  auto summary = write_image(*loop, *newest->store, newest->store_id, output_path, segment_index);
  if (summary.ok()) summary->metadata_losses = newest->losses;
  return summary;
}

}  // namespace bulkhead
