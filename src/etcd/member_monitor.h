#pragma once

#include <optional>

#include "etcd/etcd_client.h"
#include "etcd/member_status.h"
#include "metrics/metric_set.h"

namespace bulkhead {

// Polls the state, size and certificate of one etcd member. etcd's own metrics need a certificate
// that could also change the records, which Prometheus must not have.
class EtcdMemberMonitor {
 public:
  // Receives what an operator should do about the member, after each poll that finds a problem.
  using NoticeHandler = absl::AnyInvocable<void(std::string)>;

  // `options` has the member as its only endpoint.
  EtcdMemberMonitor(EventLoop& loop, EtcdClientOptions options, NoticeHandler on_notice);

  void collect_metrics(MetricSet& metrics) const;

 private:
  [[nodiscard]] const std::string& get_endpoint() const { return options_.endpoints.front(); }
  [[nodiscard]] bool is_in_quorum() const { return status_ && status_->has_leader; }
  void poll_status();
  void post_notice();
  void poll_certificate();

  EventLoop& loop_;
  const EtcdClientOptions options_;
  NoticeHandler on_notice_;
  EtcdClient client_;
  std::optional<EtcdMemberStatus> status_;
  std::optional<WallTime> certificate_expiry_;
  std::unique_ptr<Stream> certificate_probe_;
  Time certificate_due_at_ = Time::min();
  Timer status_timer_;
};

}  // namespace bulkhead
