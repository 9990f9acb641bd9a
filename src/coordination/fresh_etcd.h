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
    etcd_.read_range(std::move(request), timeout, require_minimum_revision(std::move(completion)));
  }

  void read_log_position(Duration timeout,
                         absl::AnyInvocable<void(Result<LogPosition>)> completion) override {
    etcd_.read_log_position(timeout, require_minimum_revision(std::move(completion)));
  }

  void commit(Transaction transaction, Duration timeout,
              absl::AnyInvocable<void(Result<TransactionReply>)> completion) override {
    etcd_.commit(std::move(transaction), timeout, std::move(completion));
  }

 private:
  template <typename Reply>
  absl::AnyInvocable<void(Result<Reply>)> require_minimum_revision(
      absl::AnyInvocable<void(Result<Reply>)> completion) const {
    return [minimum = minimum_revision_,
            completion = std::move(completion)](Result<Reply> reply) mutable {
      if (reply.ok() && reply->revision < minimum) {
        reply = make_error(StatusCode::kUnavailable,
                           "etcd answered from revision {} after committing {}", reply->revision,
                           minimum);
      }
      completion(std::move(reply));
    };
  }

  Etcd& etcd_;
  std::int64_t minimum_revision_ = 0;
};

}  // namespace bulkhead
