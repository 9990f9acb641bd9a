#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/callback_scope.h"
#include "protocol/membership.pb.h"
#include "protocol/recovery.pb.h"
#include "recovery/checksum_reader.h"
#include "recovery/copy_inbox.h"
#include "recovery/dirty_chunk_lister.h"
#include "replication/replica_table.h"
#include "transport/inbound_peers.h"

namespace bulkhead {

// Receives copies into candidates, and turns those that nobody continues into caches.
class CopyTarget {
 public:
  // `query_configs` asks the controller for the present configs of volumes.
  CopyTarget(Runtime& runtime, Store& store, ReplicaTable& replicas, InboundPeers& inbound,
             IoScheduler& scheduler, ChecksumReader& checksum_reader,
             absl::AnyInvocable<void(const std::vector<PairId>&)> query_configs,
             absl::AnyInvocable<void(const pb::Proposal&)> send_proposal);

  void handle_message(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void handle_inbound_closed(NodeId node_id);
  void update_replica(PairId id);

  // Has the chunks of these bad blocks copied again. `replica` is an incomplete candidate.
  void invalidate_blocks(const Replica& replica, const std::vector<std::uint64_t>& offsets);

  [[nodiscard]] std::optional<pb::CandidateReport> describe_candidate(PairId id) const;
  // Whether a running copy has cleared the chunk of `offset` on a standby, and is refilling it.
  [[nodiscard]] bool is_refilling_chunk(PairId id, std::uint64_t offset) const;

 private:
  // The latest BeginCopy owns a candidate, so the writes of two sources never mix.
  struct Candidate {
    std::uint64_t instance = 0;
    NodeId source;  // 0 while no copy is running.
    std::uint64_t copy_id = 0;
    std::uint64_t received_count = 0;
    std::uint64_t acknowledged_count = 0;
    Time paused_until = Time::min();  // See StandbyPacer. It delays acknowledgements.
    bool is_flush_pending = false;
    std::uint64_t completing_copy_id = 0;  // Its source waits for the flush of its completion.
    bool is_out_of_space = false;          // For what it shares with clones, or has to keep.
    bool may_overcommit = false;
    CopySourceFacts source_facts;
    std::optional<std::uint64_t> refilled_chunk_index;
    // The blocks that a checksum has shown to differ from those that the source has lost.
    std::set<std::uint64_t> outdated_offsets;
    std::shared_ptr<DirtyChunkLister> lister;  // Of the latest list.
    std::uint64_t probed_frame_count = 0;      // What the source had sent at the last probe.
    Time idle_since;  // The last message or probe of a running copy, or its end.
  };

  // From the source of a copy, which pays for the reply and waits for it.
  void handle_block_query(NodeId sender, const pb::PeerMessage& message);
  void apply_message(CopyInbox::Entry& entry);
  void begin_copy(NodeId sender, const pb::PeerMessage& message);
  // Null unless the copy owns a candidate that is incomplete.
  Replica* find_copy_replica(PairId id, NodeId source, std::uint64_t copy_id);
  void start_chunk_list(const Replica& replica, std::uint64_t first_index);
  void continue_chunk_list(PairId id, bool is_first_list);
  void answer_checksum_request(Replica& replica, const pb::ChecksumRequest& request);
  bool install_data(Replica& replica, CopyInbox::Entry& entry);
  bool install_piece(Replica& replica, CopyInbox::Entry& entry);
  bool install_batch(Replica& replica, CopyInbox::Entry& entry);
  bool install_trim(const Replica& replica, ByteRange range, Sequence version);
  void record_progress(Replica& replica, const pb::CopyData& data);
  // Both return false for lack of space.
  bool unshare_marked_block(PairId id, CopyInbox::Entry& entry, std::uint64_t offset);
  bool retain_replaced_blocks(const Replica& replica, const CopyInbox::Entry& entry);
  [[nodiscard]] bool is_own_block_kept(PairId id, const pb::CopyData& data,
                                       int bad_block_index) const;
  [[nodiscard]] Sequence choose_version(PairId id, const pb::CopyData& data) const;
  bool clear_following_chunks(const Replica& replica, const pb::CopyData& data, Sequence version);
  bool make_room_for_install(PairId id, ByteRange range);
  // For each of the chunks that one message changes.
  bool make_room_for_chunk(const Replica& replica, ByteRange range);
  void install_payload(const Replica& replica, const CopyInbox::Entry& entry, Sequence version);
  // Returns false if the piece has to wait for a flush.
  bool acknowledge_early(PairId id, const CopyInbox::Entry& entry);
  void acknowledge_data(PairId id);
  void send_acknowledgement(PairId id, std::uint64_t count);
  bool finish_copy(Replica& replica, const pb::FinishCopy& finish);
  void send_failure(NodeId source, const pb::PeerMessage& request, pb::CopyFailure failure,
                    Sequence required_sequence = {});
  void abandon_candidate(Candidate& candidate);
  // Returns whether it has just found the previous probe unanswered.
  bool probe_source(PairId id, Candidate& candidate);
  void reclaim_candidates();
  void release_candidate(PairId id);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  InboundPeers& inbound_;
  IoScheduler& scheduler_;
  ChecksumReader& checksum_reader_;
  absl::AnyInvocable<void(const std::vector<PairId>&)> query_configs_;
  absl::AnyInvocable<void(const pb::Proposal&)> send_proposal_;
  std::map<PairId, Candidate> candidates_;
  CopyInbox inbox_;
  std::uint64_t early_acknowledged_bytes_ = 0;  // Of all copies, and not yet durable.
  Time next_cache_query_at_ = Time::min();
  Timer reclaim_timer_;
  CallbackScope callbacks_;
};

}  // namespace bulkhead
