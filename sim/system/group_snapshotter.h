#pragma once

#include "sim/system/tenant.h"

namespace bulkhead::sim {

// Takes, reverts and deletes group snapshots of the tenants' volumes, while those go through their
// life cycles. Each tenant checks its part, and may revert to it or clone it.
class GroupSnapshotter {
 public:
  GroupSnapshotter(Workload& workload, const std::vector<std::unique_ptr<Tenant>>& tenants);

  void begin_drain() { is_draining_ = true; }

 private:
  using Continuation = std::function<void(const Result<pb::ControllerReply>&)>;
  using Members = std::map<VolumeId, Tenant*>;
  struct CreatedGroup {
    pb::SnapshotGroup group;
    Members members;
    std::uint64_t erase_count = 0;  // etcd's, before the create.
  };

  void schedule_call();
  void create_group();
  void complete_group(const CreatedGroup& created);
  // Returns false if a volume of the newest group is busy, or no longer has its snapshot.
  bool begin_revert();
  void revert_group(const CreatedGroup& created);
  void delete_group();
  void call_controller(pb::ControllerRequest request, const Members& members,
                       const Continuation& continuation);
  // Repeats the request until it has a definite result.
  void send_request(const pb::ControllerRequest& request, const Continuation& continuation);

  Workload& workload_;
  const std::vector<std::unique_ptr<Tenant>>& tenants_;
  Random random_;
  std::deque<CreatedGroup> groups_;
  std::uint64_t request_count_ = 0;
  bool is_draining_ = false;
};

}  // namespace bulkhead::sim
