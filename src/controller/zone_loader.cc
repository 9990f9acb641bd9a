#include "controller/zone_loader.h"

#include "controller/etcd_keys.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMinPartitionedNodeCount = 64;
constexpr std::size_t kConcurrentReadCount = 16;

Status make_malformed_error(const Etcd::Entry& entry) {
  return make_error(StatusCode::kDataLoss, "etcd key {} is malformed: restore etcd from a backup",
                    entry.key);
}

}  // namespace

std::vector<std::string> list_volume_partitions() {
  std::vector<std::string> prefixes;
  for (int byte = 0; byte <= 0xff; ++byte) {
    prefixes.push_back(fmt::format("{}{:02x}", kVolumePrefix, byte));
  }
  return prefixes;
}

ZoneLoader::ZoneLoader(Etcd& etcd, ZoneState& zone, absl::AnyInvocable<void(Status)> on_done)
    : etcd_(etcd), zone_(zone), on_done_(std::move(on_done)) {
  read_prefix(kControllerPrefix, &ZoneLoader::load_controller_entry, [this] {
    read_prefix(kNodePrefix, &ZoneLoader::load_node, [this] { start_volumes(); });
  });
}

void ZoneLoader::read_prefix(const std::string& prefix, EntryLoader load_entry, Callback on_read) {
  readers_.push_back(std::make_unique<PrefixReader>(
      etcd_, prefix,
      [this, load_entry](const Etcd::Entry& entry) { return (this->*load_entry)(entry); },
      [this, on_read = std::move(on_read)](Status status) mutable {
        status.ok() ? on_read() : finish(std::move(status));
      }));
}

void ZoneLoader::start_volumes() {
  unread_partitions_ = zone_.nodes.get_nodes().size() < kMinPartitionedNodeCount
                           ? std::vector<std::string>{kVolumePrefix}
                           : list_volume_partitions();
  unfinished_partition_count_ = unread_partitions_.size();
  for (std::size_t index = 0; index < kConcurrentReadCount; ++index) read_next_partition();
}

void ZoneLoader::read_next_partition() {
  if (unread_partitions_.empty()) return;
  read_prefix(unread_partitions_.back(), &ZoneLoader::load_volume, [this] {
    if (--unfinished_partition_count_ == 0) return store_format();
    read_next_partition();
  });
  unread_partitions_.pop_back();
}

void ZoneLoader::store_format() {
  if (has_format_) return finish(Status());
  zone_.writer.write(RecordWriter::Priority::kReconfiguration, {kFormatKey, kFormatVersion},
                     [this] { finish(Status()); });
}

void ZoneLoader::finish(Status status) {
  readers_.clear();
  on_done_(std::move(status));
}

Status ZoneLoader::load_controller_entry(const Etcd::Entry& entry) {
  if (entry.key == kFormatKey) {
    has_format_ = true;
    if (entry.value.starts_with(kRestoringFormat)) {
      return absl::FailedPreconditionError("'bulkhead etcd restore' has not finished");
    }
    if (entry.value != kFormatVersion) {
      return make_error(StatusCode::kFailedPrecondition,
                        "etcd holds format version {} and this release reads version {}: run the "
                        "release that wrote it",
                        entry.value, kFormatVersion);
    }
  } else if (entry.key == kRebuildKey) {
    zone_.needs_rebuild = true;
  } else if (entry.key.starts_with(kWriteSlotPrefix)) {
    zone_.writer.load_slot(entry);
  } else if (entry.key.starts_with(kRevocationPrefix)) {
    pb::Revocation revocation;
    if (!revocation.ParseFromString(entry.value)) return make_malformed_error(entry);
    zone_.revocations.load_revocation(revocation);
  }
  return {};
}

Status ZoneLoader::load_node(const Etcd::Entry& entry) {
  pb::NodeRecord record;
  if (!record.ParseFromString(entry.value)) return make_malformed_error(entry);
  zone_.nodes.load_record(std::move(record));
  return {};
}

Status ZoneLoader::load_volume(const Etcd::Entry& entry) {
  pb::VolumeRecord record;
  if (!record.ParseFromString(entry.value) || record.volume_id() == 0) {
    return make_malformed_error(entry);
  }
  zone_.volumes.publish(std::move(record));
  return {};
}

}  // namespace bulkhead
