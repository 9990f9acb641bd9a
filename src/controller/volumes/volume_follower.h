#pragma once

#include <map>
#include <memory>
#include <vector>

#include "controller/state/volume_table.h"
#include "coordination/prefix_reader.h"
#include "io/runtime.h"

namespace bulkhead {

// Keeps a standby's copy of the volume records current, so that a takeover reads only the latest
// changes instead of every record.
//
// Each RecordWriter transaction stores its changes in one key, with a link to the slot's previous
// transaction. The follower polls the slots, follows the links back through etcd's history, and
// applies what it finds in revision order. It loads everything again if a link is broken, by
// compaction or by a restore. A load reads only the volumes' own keys, so the table may lack the
// deferred batches of that time, which ZoneLoader adds.
class VolumeFollower {
 public:
  static constexpr Duration kPollInterval = std::chrono::seconds(1);

  using TableCallback = absl::AnyInvocable<void(VolumeTable)>;

  VolumeFollower(Runtime& runtime, Etcd& etcd);

  // Continues from a table that has every change up to `slots`, instead of loading one. Call it
  // before the event loop runs.
  void resume_from(VolumeTable table, const std::vector<Etcd::Entry>& slots,
                   std::int64_t format_revision);
  // Hands over the table once it has caught up with the time of this call, and stops following.
  void take_table(TableCallback callback);

 private:
  // The last transaction of each slot, by the slot's key.
  using Slots = std::map<std::string, Etcd::Entry>;

  void poll_slots();
  void handle_slots(const Etcd::RangeReply& reply);
  void start_load();
  void read_volumes(const std::string& prefix, Callback on_read);
  void read_next_partition();
  void read_changes(const std::string& slot_key, std::int64_t revision);
  void apply_changes();
  Status apply_entry(const std::string& key, const std::string& value);
  Status apply_deferred_batch(const std::string& key, const std::string& value);
  void finish_round();
  void abandon_round(const Status& failure, bool is_table_valid);

  Etcd& etcd_;
  VolumeTable table_;
  // The table has every change up to `slots_`, and perhaps later ones. Empty before a load.
  std::optional<Slots> slots_;
  std::int64_t format_revision_ = 0;
  TableCallback on_table_;

  // A round reads the slots, and then either all records or the changes up to those slots.
  bool is_last_round_ = false;
  Slots next_slots_;
  std::size_t pending_read_count_ = 0;
  std::vector<std::string> unread_partitions_;
  std::vector<std::unique_ptr<PrefixReader>> readers_;
  std::map<std::int64_t, pb::ChangeBatch> batches_by_revision_;

  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
