#pragma once

#include <map>
#include <memory>

#include "io/network.h"
#include "protocol/data.pb.h"
#include "recovery/snapshot_holder_tracker.h"
#include "replication/lease.h"
#include "replication/replica_table.h"
#include "scheduling/copy_queue.h"

namespace bulkhead {

// Answers one connection's SnapshotRequests. A cut never changes, so either member replies without
// a proof of its role. Destroying it drops the requests that have no reply yet.
class SnapshotReader {
 public:
  SnapshotReader(Runtime& runtime, Store& store, ReplicaTable& replicas, IoScheduler& scheduler,
                 const Lease& lease, SnapshotHolderTracker& holders,
                 const std::vector<std::string>& controllers, Connection& connection)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        scheduler_(scheduler),
        lease_(lease),
        holders_(holders),
        controllers_(controllers),
        connection_(connection) {}

  void handle_request(const pb::ClientMessage& message);

 private:
  // The ids of the cuts that a request names. They must be the same when it ends.
  using CutIds = std::pair<std::uint64_t, std::uint64_t>;

  [[nodiscard]] Result<CutIds> check_request(const pb::ClientMessage& message) const;
  // Whether this node would have heard of the deletion of the requested snapshot.
  [[nodiscard]] bool has_lease(const pb::ClientMessage& message) const;
  void start_request(const pb::ClientMessage& message, IoTicket ticket);
  // ABORTED while a former member may supply the block, so that the client asks again. Otherwise
  // DATA_LOSS.
  Status make_bad_block_error(ImageId image, std::uint64_t offset);
  void finish_request(const pb::ClientMessage& message, CutIds cut_ids, Result<pb::IoReply> reply,
                      Buffer payload = {});
  void send_reply(const pb::ClientMessage& message, Result<pb::IoReply> reply, Buffer payload = {});

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  IoScheduler& scheduler_;
  const Lease& lease_;
  SnapshotHolderTracker& holders_;
  const std::vector<std::string>& controllers_;
  Connection& connection_;
  std::map<std::string, CopyQueue> queues_;  // By tenant.
  std::size_t outstanding_count_ = 0;
  CallbackScope scope_;
};

}  // namespace bulkhead
