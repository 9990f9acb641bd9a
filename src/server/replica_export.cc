#include "server/replica_export.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/file_descriptor.h"
#include "common/units.h"
#include "common/volume_id.h"
#include "io/event_loop.h"
#include "io/file_disk.h"
#include "io/wait_for_value.h"
#include "protocol/segment_layout.h"
#include "replication/replica.h"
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
                  const BlockCipher& cipher, const FileDescriptor& output, ExportSummary& summary) {
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kMaxIoSize) {
    const auto content = wait_for_value<ReadResult>(loop, [&](auto completion) {
      store.read(pair_id, {offset, std::min(kMaxIoSize, range.get_end() - offset)}, completion);
    });
    std::ranges::copy(content.bad_blocks, std::back_inserter(summary.bad_blocks));
    for (const std::uint64_t bad_offset : content.bad_blocks)
      std::fill_n(content.data.data() + (bad_offset - offset), kBlockSize, 0);
    BULKHEAD_RETURN_IF_ERROR(
        write_fully(output, offset, cipher.decrypt_blocks(offset, content.data)));
  }
  return {};
}

Status copy_data(EventLoop& loop, Store& store, PairId pair_id, const BlockCipher& cipher,
                 const FileDescriptor& output, ExportSummary& summary) {
  if (::ftruncate(output.get(), static_cast<off_t>(summary.size)) != 0) {
    return make_system_error(errno, "cannot extend the image to {} bytes", summary.size);
  }
  for (std::uint64_t offset = 0; offset < summary.size;) {
    const auto page = wait_for_value<ChangePage>(loop, [&](auto completion) {
      store.list_changes(pair_id, Sequence(), {offset, summary.size - offset}, completion);
    });
    for (const Change& change : page.changes) {
      if (change.is_zero) continue;
      BULKHEAD_RETURN_IF_ERROR(
          copy_range(loop, store, pair_id, change.range, cipher, output, summary));
    }
    offset = page.end_offset;
  }
  if (::fsync(output.get()) != 0) return make_system_error(errno, "cannot flush the image");
  return {};
}

// Null unless the replica is a standby that holds the volume as a crash could have left it.
const pb::ConsistentPrefix* find_prefix(const Store& store, const pb::ReplicaRecord& record) {
  const bool is_damaged = store.get_log_damage() &&
                          store.get_log_damage()->affects(PairId(record.config().volume_id()));
  return is_damaged ? nullptr : find_consistent_prefix(record);
}

std::string find_outdated_reason(const Store& store, const pb::ReplicaRecord& record,
                                 PairId pair_id) {
  if (record.is_retained_image()) return "it was set aside, and the volume has moved on";
  if (const pb::ConsistentPrefix* prefix = find_prefix(store, record)) {
    return fmt::format(
        "it is a standby, with the writes that were acknowledged until {}",
        format_wall_time(WallTime(std::chrono::milliseconds(prefix->unix_time_ms()))));
  }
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
};

bool is_complete_copy(const Store& store, const pb::ReplicaRecord& record) {
  return record.is_retained_image() || find_prefix(store, record) != nullptr ||
         (!record.is_partial() && (!record.is_candidate() || record.completed_epoch() != 0));
}

Epoch get_data_epoch(const Store& store, const pb::ReplicaRecord& record) {
  if (find_consistent_prefix(record) != nullptr)
    return get_member_epoch(record, /*is_member=*/false);
  return get_member_epoch(
      record, record.is_candidate() || names_member(record.config(), store.get_node_id()));
}

// Release 0.4.0 set a copy aside as a clone, with its sequence number in the record.
Sequence get_last_sequence(const StoredReplica& replica, const pb::ReplicaRecord& record) {
  if (const pb::ConsistentPrefix* prefix = find_consistent_prefix(record))
    return Sequence(prefix->sequence());
  return record.is_retained_image() && !replica.is_retained && record.has_kept_blocks()
             ? Sequence(record.kept_blocks().last_sequence())
             : replica.last_sequence;
}

struct StoredCopy {
  std::shared_ptr<OpenedShard> shard;
  PairId store_id;
  pb::ReplicaRecord record;
  bool is_complete = false;
  Epoch epoch;
  Sequence last_sequence;

  // A candidate or a cached copy has no write that the others lack.
  [[nodiscard]] bool is_member_data() const { return is_complete && !record.is_candidate(); }
  [[nodiscard]] std::string format_options() const {
    return fmt::format("--epoch {} --last-sequence {}", epoch, last_sequence);
  }
  [[nodiscard]] bool matches(const ExportSelector& selector) const {
    const bool is_any_kind = !selector.is_set_aside && (selector.epoch || selector.last_sequence);
    return (is_any_kind || record.is_retained_image() == selector.is_set_aside) &&
           selector.epoch.value_or(epoch) == epoch &&
           selector.last_sequence.value_or(last_sequence) == last_sequence;
  }
};

// The pair's replica, and its retained images.
std::vector<StoredCopy> list_stored_copies(const std::shared_ptr<OpenedShard>& shard,
                                           PairId pair_id) {
  const Store& store = *shard->store;
  std::vector<StoredCopy> copies;
  for (const PairId id : store.list_replicas()) {
    const StoredReplica& replica = *store.find_replica(id);
    pb::ReplicaRecord record;
    const bool is_parsed = record.ParseFromString(replica.metadata);
    if (id != pair_id && !(record.is_retained_image() && record.config().volume_id() == pair_id))
      continue;
    copies.push_back({shard, id, record, is_parsed && is_complete_copy(store, record),
                      get_data_epoch(store, record), get_last_sequence(replica, record)});
  }
  return copies;
}

std::vector<std::string> list_copy_options(const std::vector<StoredCopy>& copies,
                                           const StoredCopy* excluded = nullptr) {
  std::vector<std::string> options;
  for (const StoredCopy& copy : copies) {
    if (&copy != excluded && copy.is_member_data()) options.push_back(copy.format_options());
  }
  return options;
}

Status make_selection_error(StatusCode code, std::string_view cause,
                            const std::vector<StoredCopy>& copies) {
  return make_error(code, "{}\nSelect a copy that `bulkhead volume explain` lists, with {}.", cause,
                    fmt::join(list_copy_options(copies), " or "));
}

Result<ExportSummary> write_image(EventLoop& loop, Store& store, PairId pair_id,
                                  const std::filesystem::path& output_path,
                                  std::optional<std::uint64_t> segment_index,
                                  const ExportCipherOpener& open_cipher) {
  const StoredReplica& replica = *store.find_replica(pair_id);
  pb::ReplicaRecord record;
  if (!record.ParseFromString(replica.metadata)) {
    return make_error(StatusCode::kDataLoss, "the replica of volume {} has invalid metadata",
                      format_volume_id(pair_id));
  }
  if (!is_complete_copy(store, record)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "this disk has only an incomplete copy of volume {}; export it from the "
                      "disk of its primary or its mirror",
                      format_volume_id(pair_id));
  }
  BULKHEAD_RETURN_IF_ERROR(check_segment_index(record.config(), segment_index));
  BULKHEAD_ASSIGN_OR_RETURN(cipher, record.config().has_wrapped_key()
                                        ? open_cipher(loop, record.config())
                                        : BlockCipher());
  cipher = cipher.make_segment_cipher(segment_index.value_or(0) *
                                      record.config().layout().segment_size_bytes());
  // A replica may have reserved space for a resize that did not take effect.
  ExportSummary summary{.size = std::min(replica.size, record.config().size_bytes()),
                        .stored_bytes = store.get_stored_bytes(pair_id),
                        .epoch = get_data_epoch(store, record),
                        .last_sequence = get_last_sequence(replica, record),
                        .outdated_reason = find_outdated_reason(store, record, pair_id)};

  const FileDescriptor output(
      ::open(output_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!output.is_open()) return make_system_error(errno, "cannot create {}", output_path.string());
  if (Status status = copy_data(loop, store, pair_id, cipher, output, summary); !status.ok()) {
    ::unlink(output_path.c_str());
    return status;
  }
  return summary;
}

}  // namespace

Result<ExportSummary> export_replica(const std::filesystem::path& disk_path, PairId pair_id,
                                     const std::filesystem::path& output_path,
                                     std::optional<std::uint64_t> segment_index,
                                     const ExportSelector& selector,
                                     const ExportCipherOpener& open_cipher) {
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = disk_path}));
  BULKHEAD_ASSIGN_OR_RETURN(regions, read_shard_regions(*file));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  Status error =
      make_error(StatusCode::kNotFound, "{} has no {} of volume {}", disk_path.string(),
                 selector.is_set_aside ? "set-aside copy" : "replica", format_volume_id(pair_id));
  // Several shards may hold a copy, such as a member and a former member.
  std::vector<StoredCopy> copies;
  for (std::size_t index = 0; index < regions.size(); ++index) {
    auto shard = std::make_shared<OpenedShard>();
    shard->disk = create_shard_disk(*loop, file, read_shard_ranges(*file, regions, index));
    auto store = wait_for_value<Result<std::unique_ptr<Store>>>(*loop, [&](auto completion) {
      Store::open(*loop, *shard->disk, {.is_read_only = true, .salvage_losses = &shard->losses},
                  completion);
    });
    // Another shard may hold the replica, so an error counts only if none does.
    if (!store.ok()) {
      error = store.status();
      continue;
    }
    shard->store = *std::move(store);
    const std::vector<StoredCopy> found = list_stored_copies(shard, pair_id);
    copies.insert(copies.end(), found.begin(), found.end());
    if (!shard->losses.empty() &&
        std::ranges::none_of(found, [&](const auto& copy) { return copy.matches(selector); })) {
      error = make_error(StatusCode::kDataLoss,
                         "the readable part of {} has no replica of volume {}: {}",
                         disk_path.string(), format_volume_id(pair_id), shard->losses.front());
    }
  }
  const auto newest = std::ranges::max_element(copies, {}, [&](const StoredCopy& copy) {
    return std::tuple(copy.matches(selector), copy.is_complete, copy.epoch, copy.last_sequence);
  });
  if (newest == copies.end() || !newest->matches(selector)) {
    if (!absl::IsNotFound(error) || list_copy_options(copies).empty()) return error;
    return make_selection_error(StatusCode::kNotFound,
                                "no copy of the volume on this disk matches the options", copies);
  }
  if (std::ranges::any_of(copies, [&](const StoredCopy& copy) {
        return copy.matches(selector) && copy.is_member_data() &&
               copy.record.history().history_id() != newest->record.history().history_id();
      })) {
    return make_selection_error(StatusCode::kFailedPrecondition,
                                "this disk has copies of several histories of the volume", copies);
  }
  auto summary = write_image(*loop, *newest->shard->store, newest->store_id, output_path,
                             segment_index, open_cipher);
  if (!summary.ok()) return summary;
  summary->metadata_losses = newest->shard->losses;
  summary->other_copies = list_copy_options(copies, &*newest);
  return summary;
}

}  // namespace bulkhead
