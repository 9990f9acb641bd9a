#pragma once

#include <map>
#include <vector>

#include "common/callback_scope.h"
#include "recovery/copy_source.h"

namespace bulkhead {

// Keeps one CopySource for each grant, and makes sure that every seal has a proposal to lift it.
class CopyManager {
 public:
  struct Handlers {
    absl::AnyInvocable<void(const pb::Proposal&)> send_proposal;
    Callback on_report_change;
    absl::AnyInvocable<void(Replica&, std::uint64_t)> limit_writes;  // See CopyContext.
    absl::AnyInvocable<bool()> can_stream;                           // Likewise.
    absl::AnyInvocable<bool()> can_compare_standbys;
  };

  CopyManager(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
              const Lease& lease, IoScheduler& scheduler, BandwidthAccount& account,
              DelayProber& prober, ChecksumReader& checksum_reader,
              ComparisonPacer& comparison_pacer, std::uint64_t mtu, Handlers handlers);

  void set_compression(bool is_enabled) { context_.compresses_pieces = is_enabled; }
  void set_stream_memory(std::uint64_t byte_count) {
    context_.streams.set_memory_limit(byte_count);
  }
  void apply_grants(const pb::Grants& grants, Time expires_at);
  void update_replica(PairId id);
  void handle_message(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void handle_link_change(const PeerLink& link);
  // Call on a new connection to the controller, too.
  void repeat_proposals();

  Pacer* find_remirror_pacer(PairId id);
  [[nodiscard]] std::optional<pb::CopyReport> describe_copy(PairId id) const;
  [[nodiscard]] std::uint64_t get_copied_bytes() const { return context_.copied_bytes; }
  [[nodiscard]] const StreamPool& get_streams() const { return context_.streams; }
  [[nodiscard]] std::uint64_t get_wire_bytes() const { return context_.wire_bytes; }
  [[nodiscard]] std::uint64_t sum_granted_rates() const;

 private:
  struct Seal {
    Epoch epoch;
    Time progressed_at;
    std::optional<pb::Proposal::Kind> proposed_kind;
    bool is_flushing_promotion = false;
  };

  void flush_promotion(PairId id, Seal& seal);
  void update_seal(PairId id);
  void update_retained_node(PairId id);
  void schedule_repetition();

  CopyContext context_;
  Handlers handlers_;
  std::map<PairId, CopySource> copies_;
  std::map<PairId, Seal> seals_;
  absl::btree_set<PairId> releasing_ids_;
  Timer proposal_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
