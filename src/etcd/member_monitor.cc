#include "etcd/member_monitor.h"

namespace bulkhead {
namespace {

constexpr Duration kStatusInterval = std::chrono::seconds(2);
constexpr Duration kStatusTimeout = std::chrono::seconds(5);
constexpr Duration kCertificateInterval = std::chrono::minutes(10);
// As in the alert rules.
constexpr auto kExpiryWarningTime = std::chrono::days(30);

}  // namespace

EtcdMemberMonitor::EtcdMemberMonitor(EventLoop& loop, EtcdClientOptions options,
                                     NoticeHandler on_notice)
    : loop_(loop),
      options_(std::move(options)),
      on_notice_(std::move(on_notice)),
      client_(loop, options_),
      status_timer_(loop) {
  poll_status();
}

void EtcdMemberMonitor::collect_metrics(MetricSet& metrics) const {
  const MetricSet::Labels labels{{"member", get_endpoint()}};
  metrics.add_gauge("etcd_member_up", "Whether the etcd member answers and has a leader.",
                    is_in_quorum(), labels);
  if (certificate_expiry_) {
    metrics.add_gauge("etcd_certificate_expiry_timestamp_seconds",
                      "When the etcd member's certificate expires.",
                      std::chrono::system_clock::to_time_t(*certificate_expiry_), labels);
  }
  if (!status_) return;
  metrics.raise_gauge("etcd_database_bytes", "The size of the largest etcd member's database file.",
                      static_cast<double>(status_->database_bytes));
  metrics.raise_gauge("etcd_full", "Whether etcd refuses writes for lack of space.",
                      status_->has_space_alarm ? 1 : 0);
  if (status_->has_space_alarm) metrics.add_problem("etcd is full");
}

void EtcdMemberMonitor::poll_status() {
  client_.call(kEtcdStatusPath, "{}", EtcdClient::Retry::kNever, kStatusTimeout,
               [this](const Result<std::string>& body) {
                 const auto status = body.ok() ? decode_member_status(*body) : body.status();
                 status_ = status.ok() ? std::optional(*status) : std::nullopt;
                 // A member that returns may have a new certificate.
                 if (!status_) certificate_due_at_ = Time::min();
                 if (status_ && loop_.get_time() >= certificate_due_at_) poll_certificate();
                 post_notice();
                 status_timer_.start(kStatusInterval, [this] { poll_status(); });
               });
}

void EtcdMemberMonitor::post_notice() {
  if (!is_in_quorum()) {
    on_notice_(fmt::format(
        "etcd member {} is down or has no leader: start it, or see `bulkhead etcd status`",
        get_endpoint()));
  } else if (certificate_expiry_ &&
             *certificate_expiry_ - loop_.get_wall_time() < kExpiryWarningTime) {
    on_notice_(fmt::format("the certificate of etcd member {} expires within {} days: renew it",
                           get_endpoint(), kExpiryWarningTime.count()));
  }
}

void EtcdMemberMonitor::poll_certificate() {
  // A resumed session would show the certificate of its first handshake, so the key is new.
  certificate_probe_ = connect_stream(loop_, {.address = get_endpoint(),
                                              .tls = options_.tls,
                                              .role = Role::kEtcd,
                                              .zone = options_.zone,
                                              .session_key = std::to_string(loop_.get_random())});
  certificate_probe_->set_handlers(
      {.on_connected =
           [this] {
             certificate_expiry_ = certificate_probe_->get_peer_expiry();
             certificate_due_at_ = loop_.get_time() + kCertificateInterval;
             certificate_probe_.reset();
           },
       .on_closed = [this](const Status&) { certificate_probe_.reset(); }});
}

}  // namespace bulkhead
