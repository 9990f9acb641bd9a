#include "etcd/space_monitor.h"

namespace bulkhead {
namespace {

constexpr Duration kStatusInterval = std::chrono::seconds(2);
constexpr Duration kStatusTimeout = std::chrono::seconds(10);

}  // namespace

EtcdSpaceMonitor::EtcdSpaceMonitor(EventLoop& loop, EtcdClient& client)
    : client_(client), timer_(loop) {
  poll_member();
}

void EtcdSpaceMonitor::collect_metrics(MetricSet& metrics) const {
  if (!status_) return;
  metrics.add_gauge("etcd_database_bytes", "The size of an etcd member's database file.",
                    status_->database_bytes);
  metrics.add_gauge("etcd_full", "Whether etcd refuses writes for lack of space.",
                    status_->has_space_alarm);
  if (status_->has_space_alarm) metrics.add_problem("etcd is full");
}

void EtcdSpaceMonitor::poll_member() {
  client_.call(kEtcdStatusPath, "{}", EtcdClient::Retry::kUntilTimeout, kStatusTimeout,
               [this](const Result<std::string>& body) {
                 const auto status = body.ok() ? decode_member_status(*body) : body.status();
                 status_ = status.ok() ? std::optional(*status) : std::nullopt;
                 timer_.start(kStatusInterval, [this] { poll_member(); });
               });
}

}  // namespace bulkhead
