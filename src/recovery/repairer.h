#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "protocol/membership.pb.h"
#include "recovery/holder_locator.h"
#include "recovery/pacer.h"
#include "recovery/snapshot_prober.h"
#include "replication/replica_table.h"
#include "replication/replicator.h"

namespace bulkhead {

// Marks a member's bad blocks and replaces them with its peer's or another holder's, within the
// node's rejoin share. A block is taken unless this replica has had a write to it since it asked.
class Repairer {
 public:
  // Receives false if no replica has the block, otherwise true: read it again.
  using Completion = absl::AnyInvocable<void(bool)>;
  // The peer's content of a block, which may lack an uncommitted write.
  struct Substitute {
    Buffer data;
    bool is_bad = false;  // The peer has a mark, and `data` is the placeholder of its block.
  };
  using SubstituteHandler = std::function<void(std::uint64_t offset, Substitute)>;
  using RepairedBlocks = std::map<std::uint64_t, Buffer>;  // By their offset.

  // The controller answers `query_config` with an update that has the volume's former members.
  Repairer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links, Pacer& pacer,
           Replicator& replicator, HolderLocator& locator,
           absl::AnyInvocable<void(PairId)> query_config);
  Repairer(const Repairer&) = delete;
  Repairer& operator=(const Repairer&) = delete;
  ~Repairer();

  // Waits for as long as the peer is away. `completion` is for the last block. A block with an
  // uncommitted write is repaired only once the peer has that write. Until then it stays bad, and
  // the peer's content goes to `on_substitute`, if given. Each stored block is added to
  // `repaired_blocks`, if given.
  void repair_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets,
                     Completion completion, const SubstituteHandler& on_substitute = {},
                     const std::shared_ptr<RepairedBlocks>& repaired_blocks = nullptr);
  // Asks each replica once for a marked block. Does nothing and returns false if too many repairs
  // are under way. A failure counts as a loss only if `is_first_attempt`.
  bool try_repair(Replica& replica, std::uint64_t offset, bool is_first_attempt);
  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void apply_update(const pb::ConfigUpdate& update);
  void schedule_requests();

  [[nodiscard]] std::size_t get_pending_count() const { return repairs_.size(); }
  [[nodiscard]] std::uint64_t get_repaired_count() const { return repaired_count_; }
  // The repairs without those of blocks that another member's disk has lost.
  [[nodiscard]] std::uint64_t get_own_repaired_count() const { return own_repaired_count_; }
  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }

 private:
  using BlockAddress = std::pair<PairId, std::uint64_t>;

  // A node, and whether it is asked as the peer. The peer's node may also have a retained image.
  using HolderKey = std::pair<NodeId, bool>;

  // The latest request to one holder. A repetition keeps its id, so a slow reply still counts.
  struct Request {
    std::shared_ptr<PeerChannel> link;
    std::uint64_t id = 0;
    Time first_sent_at;
    Time sent_at = Time::min();
    Duration timeout{};  // Of a single attempt.
    Epoch epoch;
    std::uint64_t message_size = 0;
    bool is_for_peer = false;
    bool uses_acknowledged_origin = false;
    bool is_for_substitute = false;
    bool is_outstanding = false;
    bool is_answered = false;          // This request or an earlier one.
    bool rules_out_checksums = false;  // See FetchedBlock.
  };
  // A pair's wait for former members. It spans the single attempts of its repairs.
  struct Search {
    Epoch epoch;
    Time started_at;
    std::optional<std::vector<NodeId>> former_member_ids = {};  // As in Repair.
  };
  // In the order of increasing urgency.
  enum class Progress { kFinished, kWaiting, kBlocked };

  struct Repair final : WriteObserver {
    virtual ~Repair() = default;
    void observe_write(ByteRange written) override { is_overwritten |= written.overlaps(range); }

    [[nodiscard]] std::vector<std::uint32_t> list_checksums() const;
    // Keeps `data` and returns true if it has one of the checksums.
    bool offer_by_checksum(const Buffer& data);

    ByteRange range;
    std::uint64_t instance = 0;
    bool is_overwritten = false;
    bool is_confirmed = false;
    bool is_awaited = false;  // Otherwise it is a single attempt.
    bool is_counted = false;  // In attempt_count_.
    bool reports_loss = false;
    bool is_bad_on_former_member = false;
    // The inherited mark for which the member that it depends on has answered BAD.
    std::optional<BlockOrigin> exhausted_origin;
    bool is_missing_on_peer = false;
    bool is_inherited_on_peer = false;
    bool is_own_fault = false;  // The block is unreadable, and no error marker from a copy.
    // Of content that would be an exact or an inexact block: this replica's own lost checksum, and
    // those of the holders whose block would be one if it were not bad.
    std::vector<std::uint32_t> exact_checksums;
    std::vector<std::uint32_t> inexact_checksums;
    // The controller's last answer. See pb::FormerMembers.
    std::optional<std::vector<NodeId>> former_member_ids;
    // The last epoch in which the peer reported an inherited mark on the block.
    Epoch peer_marked_epoch;
    // Content that only a write may store. The removed member's differs by an unacknowledged write.
    Buffer exact_block;
    Buffer inexact_block;
    // Of the last acknowledged content, if the marked one is a lost, unacknowledged write.
    std::optional<BlockOrigin> acknowledged_origin;
    Time started_at;
    std::map<HolderKey, Request> requests;
    std::vector<Completion> completions;
    std::vector<std::weak_ptr<RepairedBlocks>> recipients;
    SubstituteHandler on_substitute;
    CallbackScope scope;
  };

  Repair& start_repair(Replica& replica, std::uint64_t offset);
  void confirm_bad_block(const BlockAddress& address, ReadResult content);
  // Searches this node's images, and then lets the repair send its requests.
  void search_own_images(PairId id, Repair& repair);
  // Returns whether the checksum is new, in which case every holder is asked again.
  bool learn_checksum(PairId id, Repair& repair, std::uint32_t checksum, bool is_exact);
  // Null if the repair is obsolete.
  Replica* find_replica(const BlockAddress& address, const Repair& repair);
  void send_requests();
  Progress request_from_holders(Replica& replica, Repair& repair);
  Progress request_block(Replica& replica, Repair& repair, const pb::Member& holder,
                         bool is_for_peer);
  void follow_earlier_origin(Replica& replica, Repair& repair, const BlockOrigin& origin,
                             bool is_exact);
  void adopt_peer_origin(Replica& replica, std::uint64_t offset, const BlockOrigin& origin);
  // The nodes besides the peer that may have the block: the former members, and, once the peer
  // cannot supply it, every node with an image of the pair.
  [[nodiscard]] std::vector<const pb::Member*> list_other_holders(const Replica& replica,
                                                                  const Repair& repair) const;
  bool locate_holders(PairId id, const Repair& repair);
  // Whether the search for those is under way, or one that can be reached has yet to answer.
  bool awaits_holder(const Replica& replica, const Repair& repair);
  // For a block that the peer lacks too.
  bool may_survive(Replica& replica, const Repair& repair);
  // Whether the block's checksum shows that no server which may return has it.
  bool is_lost_for_good(const Replica& replica, const Repair& repair);
  void query_former_members(PairId id);
  void release_earlier_pairs(Replica& replica, Repair& repair);
  void report_loss(PairId id, const Repair& repair);
  // Whether the wait for former members is over. It asks the controller which may still return.
  bool check_last_copy_timeout(PairId id, const Repair& repair);
  // Returns whether it has stored the block.
  bool try_offered_blocks(Replica& replica, Repair& repair);
  void store_block(Replica& replica, const Repair& repair, Buffer data);
  void count_repair(const Repair& repair);
  void pass_substitute(Replica& replica, Repair& repair, Substitute substitute);
  void handle_missing_block(Replica& replica, Repair& repair, const Request& request,
                            pb::FetchedBlock::Outcome outcome);
  void finish_repair(const BlockAddress& address, bool is_readable);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  Pacer& pacer_;
  Replicator& replicator_;
  HolderLocator& locator_;
  absl::AnyInvocable<void(PairId)> query_config_;
  std::set<PairId> queried_ids_;  // Until query_timer_ expires.
  Timer query_timer_;
  SnapshotProber snapshot_prober_{store_, replicas_};
  std::map<BlockAddress, Repair> repairs_;
  std::map<PairId, Search> searches_;
  // Of the holders that are slower than kAttemptTimeout.
  std::map<NodeId, Duration> attempt_timeouts_;
  // The repairs take turns, because some wait for others, also for those of the peer.
  BlockAddress last_requested_address_;
  std::size_t attempt_count_ = 0;
  std::uint64_t repaired_count_ = 0;
  std::uint64_t own_repaired_count_ = 0;
  std::uint64_t lost_count_ = 0;
  Timer request_timer_;
};

}  // namespace bulkhead
