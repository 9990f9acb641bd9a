#pragma once

#include <vector>

#include "common/callback_scope.h"
#include "io/etcd.h"
#include "io/runtime.h"
#include "protocol/placement.pb.h"

namespace bulkhead::placement {

// The leader's copy of the placement record in etcd. Updates are fenced, batched and serialized.
class RecordStore {
 public:
  // An error leaves the record unchanged.
  using Mutation = absl::AnyInvocable<Status(pb::PlacementRecord&)>;
  using Completion = absl::AnyInvocable<void(const Status&)>;
  // Sees the record once it is loaded and after every change. An error means that it is unusable,
  // and it is then read again later.
  using Observer = absl::AnyInvocable<Status(const pb::PlacementRecord&)>;

  RecordStore(Runtime& runtime, Etcd& etcd, Etcd::Condition fence, Observer observer);

  // After an error from etcd the update may still take effect.
  void update_record(Mutation mutation, Completion completion);
  // Does nothing while the store is busy, so repeat it.
  void raise_format_version(std::uint32_t version);
  [[nodiscard]] bool is_busy() const { return is_busy_; }

 private:
  struct Update {
    Mutation mutation;
    Completion completion;
  };

  void read_record(bool must_rewrite);
  Status load_record(const Etcd::RangeReply& reply);
  void write_record();

  Etcd& etcd_;
  const Etcd::Condition fence_;
  Observer observer_;
  pb::PlacementRecord record_;
  std::int64_t revision_ = 0;
  std::vector<Update> updates_;
  bool is_busy_ = true;
  Timer retry_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead::placement
