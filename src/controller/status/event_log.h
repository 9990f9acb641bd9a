#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/token_bucket.h"
#include "controller/state/record_writer.h"
#include "coordination/prefix_reader.h"
#include "protocol/activity.pb.h"

namespace bulkhead {

// The zone's latest failovers, copies and stalls. It is read from etcd and appended to it in the
// background, so that neither a takeover nor a failover waits for it.
class EventLog {
 public:
  static constexpr std::uint64_t kBatchSize = 256;  // The events of one etcd key.
  static constexpr std::uint64_t kMaxBatchCount = 2048;

  EventLog(Runtime& runtime, Etcd& etcd, RecordWriter& writer);

  void start_loading();
  // The event happened `age` ago.
  void record_event(pb::Event event, Duration age = Duration::zero());
  // Whether an event may have a line in the process's log too. In a storm, formatting the lines
  // that the log drops would take a tenth of the leader's time.
  [[nodiscard]] bool try_admit_log_line();
  // Fills only the entries' events. A `volume_id` of 0 selects all.
  [[nodiscard]] Result<pb::EventPage> list_events(VolumeId volume_id,
                                                  const pb::ListEvents& request) const;

 private:
  // An event's batch number times kBatchSize, plus its position there. 0 is no event's index.
  using Index = std::uint64_t;

  struct Batch {
    pb::EventBatch stored;
    // For each event, the previous one of the same volume.
    std::vector<Index> previous_indexes;
    std::int64_t latest_unix_ms = 0;  // Of this batch and all earlier ones.
  };

  Status load_batch(const Etcd::Entry& entry);
  void handle_loaded(const Status& status);
  void append_event(std::uint64_t batch_number, pb::Event event);
  void add_new_event(pb::Event event);
  void drop_oldest_batch();
  [[nodiscard]] Index find_last_index(Index limit) const;
  void store_batches();

  Runtime& runtime_;
  Etcd& etcd_;
  RecordWriter& writer_;
  std::optional<PrefixReader> reader_;
  bool is_loaded_ = false;
  std::vector<pb::Event> events_during_load_;
  std::map<std::uint64_t, Batch> batches_;
  absl::flat_hash_map<VolumeId, Index> latest_indexes_;
  std::set<std::uint64_t> unstored_numbers_;  // Of the batches to write or delete.
  bool is_storing_ = false;
  TokenBucket log_lines_;
  Timer timer_;
};

}  // namespace bulkhead
