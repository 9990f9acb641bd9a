#pragma once

#include <optional>

#include "common/types.h"
#include "protocol/pair_history.pb.h"

namespace bulkhead {

// The recent cutovers of one replica's data. Between two cutovers, the members hold prefixes of one
// sequence of writes. A cutover continues its source's prefix and reuses every later number.
class PairHistory {
 public:
  // Keeps a replica's record within the store's limit on metadata.
  static constexpr int kMaxCutoverCount = 24;

  // How a history continues an earlier one.
  struct Descent {
    // Up to here, a sequence number names the same write in both. Empty if no recorded cutover
    // separates them.
    std::optional<Sequence> shared_sequence;
    int cutover_count = 0;
    // Whether the first of these cutovers, which ended the earlier history's pair, has proof.
    bool has_proof = true;
    std::optional<std::uint64_t> writer_number;  // Of that cutover, if it is recorded.
    bool has_proof_throughout = true;
    // False if the descent is only presumed, because a program without histories made a cutover.
    bool is_recorded = true;
  };

  // What a client has stated in opening a session on the node `node_id`.
  struct WriterReport {
    NodeId node_id;
    Epoch epoch;
    std::uint64_t writer_number = 0;
    Sequence acknowledged_sequence;
  };

  // The history of a new volume.
  PairHistory() = default;
  explicit PairHistory(pb::CutoverList list) : list_(std::move(list)) { truncate_list(); }
  // Every program records `cutover_epoch`, the epoch of the last cutover, but not all keep `list`.
  PairHistory(pb::CutoverList list, Epoch cutover_epoch);
  // Descends from no other history. `ancestry` is the promoted copy's history.
  static PairHistory create_promoted(std::uint64_t history_id, NodeId node_id, Sequence sequence,
                                     const PairHistory& ancestry = {});

  void append_cutover(const pb::Cutover& cutover);
  // Proves the cutovers during which the client was the writer. Returns whether any lacked proof.
  bool prove_cutovers(const WriterReport& report);

  [[nodiscard]] const pb::CutoverList& get_list() const { return list_; }
  [[nodiscard]] std::uint64_t get_id() const { return list_.history_id(); }
  // 0 for the first pair.
  [[nodiscard]] Epoch get_cutover_epoch() const;
  // The epoch of the last cutover before the write `sequence`, or 0.
  [[nodiscard]] Epoch find_cutover_epoch_before(Sequence sequence) const;
  // Empty unless this history is known to equal or continue `earlier`.
  [[nodiscard]] std::optional<Descent> find_descent(const PairHistory& earlier) const;
  // The cutovers before and after its promotions, as one history.
  [[nodiscard]] PairHistory include_ancestry() const;
  // Like find_descent(), but also across promotions that follow the cutover which ended `earlier`.
  // A promotion may drop acknowledged writes, so this is no reason to release a replica.
  [[nodiscard]] std::optional<Descent> find_block_descent(const PairHistory& earlier) const;
  // Whether a cutover since `earlier` may have dropped an acknowledged write of a replica with that
  // history, which has committed `sequence` and knows no later writer than `writer_number`.
  [[nodiscard]] bool may_drop_acknowledged_write(const PairHistory& earlier, Sequence sequence,
                                                 std::uint64_t writer_number) const;

 private:
  void truncate_list();
  // The index of the first cutover that `earlier` lacks.
  [[nodiscard]] std::optional<int> find_first_later_index(const PairHistory& earlier) const;

  pb::CutoverList list_;
};

// Where a replica's data stands.
struct ReplicaPosition {
  PairHistory history;
  Sequence last_sequence;
  Sequence committed_sequence;

  // Whether `peer`, a member of the same config, proves that this lacks a write that both stored.
  [[nodiscard]] bool lacks_writes_of(const ReplicaPosition& peer) const;
  // The same for a former member with `writer_number`: a cutover since its removal has dropped such
  // a write without proof that it was unacknowledged, or a promotion has ended this history.
  [[nodiscard]] bool lacks_writes_of_ancestor(const ReplicaPosition& former,
                                              std::uint64_t writer_number) const;
  // Whether `peer`, a member of the same config, has nothing that this lacks.
  [[nodiscard]] bool covers_peer(const ReplicaPosition& peer) const;
};

}  // namespace bulkhead
