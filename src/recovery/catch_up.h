#pragma once

#include <map>
#include <optional>

#include "recovery/pacer.h"
#include "recovery/repairer.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Sends a peer the writes that it lacks, and applies those that a peer sends. A write is sent as
// the present content of its range: what later writes put there is durable on the sender, and they
// follow. The rate is the node's rejoin share plus the grants for re-mirroring these volumes, since
// the missing writes restore a pair sooner than a copy does. A relay paces its own bytes.
class CatchUp {
 public:
  // Returns null unless the node has a grant to re-mirror the volume.
  using FindGrantedPacer = absl::AnyInvocable<Pacer*(PairId)>;

  CatchUp(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links, Pacer& pacer,
          FindGrantedPacer find_granted_pacer, Repairer& repairer);

  // The replica is unpaired and durable, and `peer_sequence` is at least its committed sequence.
  void start_sending(Replica& replica, Sequence peer_sequence);
  void handle_link_change(const PeerLink& link);
  // `relay` has carried the message, unless it is null.
  void handle_write(NodeId sender, const PeerChannel* relay, const pb::PeerMessage& message,
                    const Buffer& payload);
  void update_replica(PairId id);

  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Job {
    Epoch epoch;
    Sequence next_sequence;
    std::shared_ptr<PeerChannel> link;
    bool is_reading = false;
    bool is_repair_failed = false;
    std::optional<ReadResult> content;  // Of next_sequence.
    // Of the bad blocks of next_sequence, by offset.
    std::map<std::uint64_t, Repairer::Substitute> substitutes;
    std::vector<std::uint64_t>
        unchanged_blocks;         // The bad blocks of `content` that the peer has marked.
    bool has_substitute = false;  // In `content`.
    std::uint64_t piece_offset = 0;
    CallbackScope scope;
  };
  struct PartialWrite {
    Sequence sequence;
    Buffer data;
    std::uint64_t received_size = 0;
  };

  // The write that the job sends next, or null if the job is finished or obsolete.
  const UncommittedWrite* find_next_write(PairId id, const Job& job);
  void send_pieces();
  void send_relayed_pieces();
  void read_content(PairId id, Job& job, const UncommittedWrite& write);
  void handle_content(PairId id, ReadResult content);
  void request_substitutes(PairId id, Job& job, const std::vector<std::uint64_t>& offsets);
  // Returns the size of the piece.
  std::uint64_t send_piece(PairId id, Job& job, const UncommittedWrite& write,
                           std::uint64_t max_size);
  void schedule_sending(Duration delay);
  // Returns false, and appends nothing, if one of the unchanged blocks has no mark.
  bool append_write(Replica& replica, const pb::CatchUpWrite& write, Buffer data);
  // Adds a piece, and returns the data if the write is now whole.
  std::optional<Buffer> assemble_write(PairId id, const pb::CatchUpWrite& write,
                                       const Buffer& payload);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  Pacer& pacer_;
  FindGrantedPacer find_granted_pacer_;
  Repairer& repairer_;
  std::map<PairId, Job> jobs_;
  std::map<PairId, PartialWrite> partial_writes_;

  std::uint64_t sent_bytes_ = 0;
  Timer send_timer_;
  Timer relay_timer_{runtime_};
};

}  // namespace bulkhead
