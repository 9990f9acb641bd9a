#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include <list>
#include <map>
#include <set>

#include "common/files.h"
#include "protocol/leader_link.h"
#include "protocol/placement.pb.h"
#include "protocol/recovery.pb.h"
#include "tools/placement_driver/driver.h"

namespace bulkhead::placement_driver {
namespace {

constexpr std::size_t kCallerCount = 8;
constexpr std::uint64_t kRequestsPerVolume = 4;  // The first of them has expired.
constexpr std::uint64_t kRequestTimeoutMs = 5000;
constexpr Duration kTimeout = std::chrono::seconds(60);

using NumberRange = std::pair<std::uint64_t, std::uint64_t>;

// One connection's part of the backlog. Request 1 finds the leader, and its answer releases the
// others. After a lost connection, all that are unanswered are sent again.
class Sender {
 public:
  struct Protocol {
    absl::AnyInvocable<void(LeaderLink&, std::uint64_t number, bool is_first)> send_request;
    // Returns the inclusive range of the request numbers that the frame answers, or nothing if a
    // standby sent it.
    absl::AnyInvocable<std::optional<NumberRange>(const Frame&)> handle_reply;
    Callback on_finished;
  };

  Sender(EventLoop& loop, Network& network, LeaderOptions leader, std::uint64_t request_count,
         Protocol protocol)
      : loop_(loop),
        protocol_(std::move(protocol)),
        link_(loop, network, std::move(leader),
              {.on_connecting = [this] { send_probe(); },
               .on_frame = [this](const Frame& frame) { handle_frame(frame); },
               .on_disconnected = [](const Status&) {}}) {
    for (std::uint64_t number = 1; number <= request_count; ++number) {
      unanswered_numbers_.insert(unanswered_numbers_.end(), number);
    }
    link_.start();
  }

  [[nodiscard]] std::size_t get_unanswered_count() const { return unanswered_numbers_.size(); }

 private:
  void send_probe() {
    has_found_leader_ = false;
    if (!unanswered_numbers_.empty()) {
      protocol_.send_request(link_, *unanswered_numbers_.begin(), true);
    }
  }

  void handle_frame(const Frame& frame) {
    if (unanswered_numbers_.empty()) return;
    const std::optional<NumberRange> range = protocol_.handle_reply(frame);
    if (!range) return link_.redirect();
    const auto [first, last] = *range;
    unanswered_numbers_.erase(unanswered_numbers_.lower_bound(first),
                              unanswered_numbers_.upper_bound(last));
    if (!std::exchange(has_found_leader_, true)) {
      for (const std::uint64_t number : unanswered_numbers_) {
        protocol_.send_request(link_, number, false);
      }
    }
    if (!unanswered_numbers_.empty()) return;
    loop_.schedule(Duration::zero(), [this] {
      link_.stop();
      protocol_.on_finished();
    });
  }

  EventLoop& loop_;
  Protocol protocol_;
  std::set<std::uint64_t> unanswered_numbers_;
  bool has_found_leader_ = false;
  LeaderLink link_;
};

class Backlog {
 public:
  Backlog(EventLoop& loop, const BacklogOptions& options)
      : loop_(loop),
        options_(options),
        leader_{.addresses = options.addresses,
                .role = Role::kPlacement,
                .zone = options.zone,
                .maximum_backoff = std::chrono::milliseconds(100)} {}

  Result<nlohmann::json> run() {
    BULKHEAD_ASSIGN_OR_RETURN(text, read_file(options_.report_file));
    const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
    for (const std::string& line : lines) {
      BULKHEAD_RETURN_IF_ERROR(add_reporter(nlohmann::json::parse(line), get_share(lines.size())));
    }
    for (std::size_t index = 0; index < kCallerCount; ++index) {
      BULKHEAD_RETURN_IF_ERROR(add_caller(get_share(kCallerCount)));
    }
    Timer timeout(loop_);
    timeout.start(kTimeout, [this] { loop_.stop(); });
    loop_.run();

    std::size_t unanswered_count = 0;
    for (const Sender& sender : senders_) unanswered_count += sender.get_unanswered_count();
    return nlohmann::json{
        {"request_count", request_count_},
        {"unanswered_count", unanswered_count},
        {"create_count_by_outcome", create_count_by_outcome_},
        {"placed_volume_count", placed_nodes_.size()},
        {"placed_duplicate_count", placed_duplicate_count_},
        {"inconsistent_reply_count", inconsistent_reply_count_},
        {"finished_at", to_seconds(std::chrono::steady_clock::now().time_since_epoch())}};
  }

 private:
  [[nodiscard]] std::uint64_t get_share(std::size_t sender_count) const {
    return (options_.request_count / 2 + sender_count - 1) / sender_count;
  }

  Status add_reporter(const nlohmann::json& server, std::uint64_t request_count) {
    pb::NodeToPlacement message;
    if (!google::protobuf::util::JsonStringToMessage(server.at("report").dump(),
                                                     message.mutable_report())
             .ok()) {
      return absl::InvalidArgumentError("--reports has a `report` that is not a NodeReport");
    }
    const pb::NodeDescription description = message.report().description();
    return add_sender(server.at("tls_directory").get<std::string>(), request_count,
                      {.send_request =
                           [=](LeaderLink& link, std::uint64_t number, bool is_first) mutable {
                             pb::NodeReport& report = *message.mutable_report();
                             report.set_number(number);
                             report.clear_description();
                             if (is_first) *report.mutable_description() = description;
                             link.send(message);
                           },
                       // A report supersedes all earlier ones.
                       .handle_reply = [](const Frame& frame) -> std::optional<NumberRange> {
                         pb::PlacementToNode reply;
                         if (!frame.parse_into(reply) || reply.is_not_leader()) return std::nullopt;
                         return NumberRange(0, reply.grants().report_number());
                       }});
  }

  Status add_caller(std::uint64_t request_count) {
    const auto get_volume_id = [first_id = loop_.get_random() / 2](std::uint64_t number) {
      return first_id + (number - 1) / kRequestsPerVolume;
    };
    return add_sender(
        options_.tls_directory, request_count,
        {.send_request =
             [=](LeaderLink& link, std::uint64_t number, bool) {
               pb::PlacementRequest request;
               request.set_request_id(number);
               request.set_timeout_ms(number % kRequestsPerVolume == 1 ? 0 : kRequestTimeoutMs);
               request.mutable_place_volume()->set_volume_id(get_volume_id(number));
               request.mutable_place_volume()->set_size_bytes(kBlockSize);
               link.send(request);
             },
         .handle_reply =
             [=, this](const Frame& frame) {
               pb::PlacementReply reply;
               if (!frame.parse_into(reply)) return NumberRange(0, 0);
               record_reply(PairId(get_volume_id(reply.request_id())), reply);
               return NumberRange(reply.request_id(), reply.request_id());
             }});
  }

  void record_reply(PairId pair_id, const pb::PlacementReply& reply) {
    ++create_count_by_outcome_[reply.is_not_leader()
                                   ? "NOT_LEADER"
                                   : absl::StatusCodeToString(
                                         static_cast<StatusCode>(reply.error().code()))];
    if (!reply.has_placed()) return;
    const std::pair nodes(NodeId(reply.placed().primary_node_id()),
                          NodeId(reply.placed().mirror_node_id()));
    const auto [first_reply, is_new] = placed_nodes_.try_emplace(pair_id, nodes);
    if (!is_new) ++placed_duplicate_count_;
    if (first_reply->second != nodes) ++inconsistent_reply_count_;
  }

  Status add_sender(const std::filesystem::path& tls_directory, std::uint64_t request_count,
                    Sender::Protocol protocol) {
    BULKHEAD_ASSIGN_OR_RETURN(network, create_network(loop_, tls_directory));
    networks_.push_back(std::move(network));
    protocol.on_finished = [this] {
      if (++finished_count_ == senders_.size()) loop_.stop();
    };
    senders_.emplace_back(loop_, *networks_.back(), leader_, request_count, std::move(protocol));
    request_count_ += request_count;
    return {};
  }

  EventLoop& loop_;
  const BacklogOptions& options_;
  const LeaderOptions leader_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::list<Sender> senders_;
  std::size_t finished_count_ = 0;
  std::uint64_t request_count_ = 0;
  std::map<std::string, std::uint64_t> create_count_by_outcome_;
  std::map<PairId, std::pair<NodeId, NodeId>> placed_nodes_;
  std::uint64_t placed_duplicate_count_ = 0;
  std::uint64_t inconsistent_reply_count_ = 0;
};

}  // namespace

Result<nlohmann::json> run_backlog(EventLoop& loop, const BacklogOptions& options) {
  return Backlog(loop, options).run();
}

}  // namespace bulkhead::placement_driver
