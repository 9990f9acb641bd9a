#pragma once

#include "io/etcd.h"

namespace bulkhead {

// Fails a read that a member answers from a state before a known revision, as one that was paused
// can. A new leader thus loads everything that its predecessors committed.
class FreshEtcd final : public Etcd {
 public:
  explicit FreshEtcd(Etcd& etcd) : etcd_(etcd) {}

  // For the reads that begin from now on. Reset it with the term: a restore lowers the revisions.
  void set_minimum_revision(std::int64_t revision) { minimum_revision_ = revision; }

  void read_range(RangeRequest request, Duration timeout,
                  absl::AnyInvocable<void(Result<RangeReply>)> completion) override {
    etcd_.read_range(std::move(request), timeout,
                     [minimum = minimum_revision_,
                      completion = std::move(completion)](Result<RangeReply> reply) mutable {
                       if (reply.ok() && reply->revision < minimum) {
                         reply = make_error(StatusCode::kUnavailable,
                                            "etcd answered from revision {} after committing {}",
                                            reply->revision, minimum);
                       }
                       completion(std::move(reply));
                     });
  }

  void commit(Transaction transaction, Duration timeout,
              absl::AnyInvocable<void(Result<TransactionReply>)> completion) override {
    etcd_.commit(std::move(transaction), timeout, std::move(completion));
  }

 private:
  Etcd& etcd_;
  std::int64_t minimum_revision_ = 0;
};

}  // namespace bulkhead
