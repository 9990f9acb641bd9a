#pragma once

#include <deque>
#include <memory>

#include "protocol/membership.pb.h"
#include "protocol/recovery.pb.h"
#include "recovery/chunk_sender.h"
#include "recovery/copy_comparer.h"
#include "recovery/delay_prober.h"
#include "recovery/lost_block_finder.h"
#include "recovery/pacer.h"
#include "recovery/piece_compressor.h"
#include "recovery/standby_stream.h"
#include "recovery/usable_rate.h"
#include "recovery/write_throttle.h"
#include "replication/lease.h"
#include "replication/replica_table.h"

namespace bulkhead {

// What the copies of one node share.
struct CopyContext {
  Runtime& runtime;
  Store& store;
  ReplicaTable& replicas;
  PeerLinks& links;
  const Lease& lease;
  BandwidthAccount& account;
  DelayProber& prober;
  ChecksumReader& checksum_reader;
  ComparisonPacer& comparison_pacer;
  std::uint64_t mtu = 0;
  // Has the pair's primary hold the volume's writer to a rate, in bytes per second.
  absl::AnyInvocable<void(Replica&, std::uint64_t)> limit_writes;
  // A copy has reached a state that placement or the controller should hear of.
  absl::AnyInvocable<void(PairId)> on_state_change;
  absl::AnyInvocable<bool()> can_stream;            // Whether the zone's feature level permits it.
  absl::AnyInvocable<bool()> can_compare_standbys;  // Likewise.
  bool compresses_pieces = true;
  std::uint64_t copied_bytes = 0;  // As sent, so after compression.
  std::uint64_t wire_bytes = 0;    // With the protocol's overhead.
  CopyQueues read_queues;
  StreamPool streams;
};

// Copies one replica to one candidate at the granted rate, seals the epoch, and has the candidate
// completed (docs/internals/copies.md).
class CopySource {
 public:
  CopySource(CopyContext& context, const Replica& replica, const pb::CopyGrant& grant);
  CopySource(const CopySource&) = delete;
  CopySource& operator=(const CopySource&) = delete;
  ~CopySource();

  // `grant` has the target that the copy was created with.
  void renew_grant(const pb::CopyGrant& grant, Time expires_at);
  void revoke_grant();
  void handle_message(const pb::PeerMessage& message, Buffer payload);
  void handle_link_change(const PeerLink& link);
  void schedule_step(Duration delay = Duration::zero());

  // Whether the copy has lost its purpose: the replica or its peer changed, or the pair rejoined.
  [[nodiscard]] bool is_obsolete() const;
  // Whether it has sealed the present epoch and may still win it.
  [[nodiscard]] bool is_cutting_over() const;
  // Whether its cutover waits for this node's own disk.
  [[nodiscard]] bool is_flushing() const { return is_flushing_; }
  // Of the epochs that this copy has sealed.
  [[nodiscard]] int get_seal_count() const { return seal_count_; }
  // Set once the candidate is complete.
  [[nodiscard]] std::optional<pb::Proposal> get_proposal() const;
  [[nodiscard]] pb::CopyReport get_report() const;
  // Null unless it has a grant to re-mirror.
  [[nodiscard]] Pacer* find_remirror_pacer();
  [[nodiscard]] std::uint64_t get_copy_id() const { return copy_id_; }
  [[nodiscard]] NodeId get_target_node_id() const { return NodeId(grant_.target().node_id()); }

 private:
  enum class State { kIdle, kListing, kCopying, kSealing, kSealed, kFinishing, kComplete };

  [[nodiscard]] Replica* find_replica() const;
  [[nodiscard]] bool has_grant() const;
  [[nodiscard]] bool has_sent_everything() const;
  [[nodiscard]] std::vector<BadBlock> list_unsent_marks(std::size_t limit) const;
  // Whether the candidate keeps data that this attempt does not read and send shortly before.
  [[nodiscard]] bool is_reusing_data() const;
  [[nodiscard]] bool is_streaming() const;
  [[nodiscard]] bool is_background() const;
  // Whether the replica or the grant has changed so that the copy must begin again.
  [[nodiscard]] bool is_attempt_outdated(const Replica& replica) const;
  [[nodiscard]] WriteObserver* get_write_observer() const;
  [[nodiscard]] std::uint64_t get_written_bytes() const;
  void sample_write_rate();
  // Gives the grant's rate to the pacer, or to the stream.
  void assign_rate();
  void update_stream(Replica& replica);
  void handle_stream_lag();
  // Whether the candidate has yet to be compared, which a standby is only in the background.
  [[nodiscard]] bool needs_comparison() const;
  void advance_comparison(Replica& replica);
  bool try_send_checksum_request(const pb::ChecksumRequest& request);
  void run_step();
  void begin_copy(Replica& replica);
  void send_changed_config(const Replica& replica);
  [[nodiscard]] std::uint64_t compute_window_size() const;
  void send_data();
  void send_piece(ChunkSender::Piece piece);
  [[nodiscard]] bool should_yield() const;
  void compress_piece(ChunkSender::Piece& piece);
  void add_origins(ChunkSender::Piece& piece);
  void request_dirty_list();
  void send_block_query();
  // Both return true while the candidate is being searched for a block that this replica has lost.
  bool search_next_sent_block();
  bool search_next_marked_block();
  // Returns whether a standby's pass must begin again, to let the peer repair its next chunk.
  bool defer_error_markers();
  std::optional<ChunkSender::Piece> take_piece();
  std::optional<ChunkSender::Piece> take_marks();
  [[nodiscard]] bool should_seal(const Replica& replica);
  [[nodiscard]] bool can_seal(const Replica& replica) const;
  [[nodiscard]] bool is_final_pass_short() const;
  void throttle_writer(Replica& replica);
  bool wait_for_repairs(const Replica& replica);
  void seal_epoch(Replica& replica);
  void finish_copy(Replica& replica);
  void complete_copy();
  void flush_store(Callback on_flushed);
  void handle_chunk_list(const pb::ChunkList& list);
  // Forgets the progress, which the next attempt recovers from the candidate's watermarks.
  void restart_copy(Duration delay);
  void set_state(State state);
  void send_message(const pb::PeerMessage& message, Buffer payload = {});

  CopyContext& context_;
  PairId pair_id_;
  std::uint64_t instance_;
  pb::CopyGrant grant_;
  Time grant_expires_at_ = Time::min();
  std::shared_ptr<PeerLink> link_;
  Pacer pacer_;
  UsableRateEstimator usable_rate_;

  State state_ = State::kIdle;
  std::optional<pb::CopyFailure> failure_;
  Time retry_at_ = Time::min();
  std::uint64_t copy_id_ = 0;
  std::uint64_t begun_size_ = 0;
  std::uint64_t begun_volume_size_ = 0;  // After a cancelled resize, the replica may be larger.
  Sequence begun_revert_sequence_;
  bool is_begun_as_standby_ = false;
  pb::PlacementRules::Standby begun_standby_rule_{};
  std::uint64_t sent_config_version_ = 0;
  Time paused_until_ = Time::min();  // See StandbyPacer.
  Epoch sealed_epoch_;
  bool is_flushing_ = false;
  int seal_count_ = 0;
  std::unique_ptr<ChunkSender> sender_;
  std::unique_ptr<StandbyStream> stream_;    // It observes the writes in the sender's place.
  std::unique_ptr<LostBlockFinder> finder_;  // If the candidate may have such a block.
  std::uint64_t next_searched_offset_ = 0;   // Among the marks.
  // See ChunkList.compared_end_index. Empty if the candidate cannot be compared.
  std::optional<std::uint64_t> compared_end_index_;
  std::unique_ptr<CopyComparer> comparer_;
  CallbackScope attempt_scope_;
  std::optional<ChunkSender::Piece> next_piece_;
  Time next_piece_due_at_;
  std::uint64_t next_mark_offset_ = 0;
  bool is_list_requested_ = false;
  Time next_progress_at_ = Time::min();
  std::deque<std::uint64_t> unacknowledged_sizes_;
  std::uint64_t unacknowledged_bytes_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  std::optional<std::uint64_t> first_pass_count_;  // The pieces sent until little was left.
  WriteThrottle throttle_;
  std::optional<PieceCompressor> compressor_;
  std::uint64_t sampled_written_bytes_ = 0;
  std::uint64_t written_bytes_per_second_ = 0;
  Time write_rate_sampled_at_;
  std::optional<Time> repair_deadline_;
  // Both outlast an attempt. See defer_error_markers().
  std::uint64_t last_mark_count_ = 0;
  Time marks_changed_at_ = Time::min();
  Time step_due_at_;
  Timer step_timer_;
};

}  // namespace bulkhead
