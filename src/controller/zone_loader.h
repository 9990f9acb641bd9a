#pragma once

#include <memory>
#include <vector>

#include "controller/zone_state.h"
#include "coordination/prefix_reader.h"

namespace bulkhead {

// Fills an empty ZoneState from etcd. The pages need no common revision, because earlier leaders
// are fenced and this one has not written yet.
class ZoneLoader {
 public:
  // `on_done` must not destroy the loader.
  ZoneLoader(Etcd& etcd, ZoneState& zone, absl::AnyInvocable<void(Status)> on_done);

 private:
  using EntryLoader = Status (ZoneLoader::*)(const Etcd::Entry&);

  void read_prefix(const std::string& prefix, EntryLoader load_entry, Callback on_read);
  void start_volumes();
  void read_next_partition();
  void store_format();
  void finish(Status status);
  Status load_controller_entry(const Etcd::Entry& entry);
  Status load_node(const Etcd::Entry& entry);
  Status load_volume(const Etcd::Entry& entry);

  Etcd& etcd_;
  ZoneState& zone_;
  absl::AnyInvocable<void(Status)> on_done_;
  std::vector<std::unique_ptr<PrefixReader>> readers_;
  std::vector<std::string> unread_partitions_;
  std::size_t unfinished_partition_count_ = 0;
  bool has_format_ = false;
};

// Key prefixes that together cover all volumes. etcd 3.4 walks a whole range for each page of it,
// so a large zone is read as many small ranges; ids are random, which keeps them even.
std::vector<std::string> list_volume_partitions();

}  // namespace bulkhead
