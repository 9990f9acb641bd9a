#pragma once

#include <optional>

#include "etcd/etcd_client.h"
#include "etcd/member_status.h"
#include "metrics/metric_set.h"

namespace bulkhead {

// Polls the database size of the member that `client` uses. etcd's own metrics need a certificate
// that could also change the records, which Prometheus must not have.
class EtcdSpaceMonitor {
 public:
  EtcdSpaceMonitor(EventLoop& loop, EtcdClient& client);

  void collect_metrics(MetricSet& metrics) const;

 private:
  void poll_member();

  EtcdClient& client_;
  std::optional<EtcdMemberStatus> status_;
  Timer timer_;
};

}  // namespace bulkhead
