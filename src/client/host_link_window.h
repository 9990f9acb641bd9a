#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "common/types.h"

namespace bulkhead {

// Bounds the bytes in flight on a host's link while that link is saturated, and grants them in FIFO
// order. TCP would divide the link by connection, and starve those that lose packets. It is
// thread-safe. See journal/saturated-host-link-is-shared-unevenly.md.
class HostLinkWindow {
 public:
  using GrantId = std::uint64_t;

  static constexpr std::uint64_t kGrantSize = kMaxIoSize;

  // A ping to `address` has waited behind data that advanced.
  void report_congestion(const std::string& address, Time now);
  [[nodiscard]] bool is_active(Time now) const { return now < active_until_.load(); }

  // Queues a request for kGrantSize bytes. Each id must be finished or cancelled.
  GrantId request_grant();
  // Whether `id` has left the queue.
  bool poll_grant(GrantId id, Time now);
  // Returns the unused part of a grant.
  void shrink_grant(GrantId id, std::uint64_t used_size);
  void finish_grant(GrantId id, Time now);
  void cancel_grant(GrantId id);

 private:
  struct Grant {
    std::uint64_t size = kGrantSize;
    Time granted_at;
  };
  using GrantMap = std::map<GrantId, Grant>;

  void remove_and_adapt(GrantMap::iterator grant, Time now);

  std::mutex mutex_;
  std::atomic<Time> active_until_ = Time::min();
  std::string last_address_;
  Time last_reported_at_ = Time::min();
  // The first and the last time, without a long gap, at which two addresses reported in a row.
  Time shared_since_;
  Time last_shared_at_ = Time::min();
  // What was sent before the activation has no grant. It goes first, at most until then.
  Time drain_deadline_ = Time::min();

  std::uint64_t size_ = 0;
  std::uint64_t granted_size_ = 0;
  GrantId last_id_ = 0;
  GrantId last_granted_id_ = 0;
  GrantMap grants_;  // Those after `last_granted_id_` are the queue.
};

}  // namespace bulkhead
