#include "etcd/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "etcd/gateway_codec.h"
#include "etcd/member_status.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr const char* kRangePath = "/v3/kv/range";
constexpr const char* kTransactionPath = "/v3/kv/txn";

// A request that takes this long causes a probe of all members.
constexpr Duration kStallThreshold = 150ms;
// The current member may answer its probe this much later than another member.
constexpr Duration kProbeGracePeriod = 150ms;
constexpr Duration kProbeInterval = 500ms;
// The limit of the random delay after every member has failed a read.
constexpr Duration kMaxRetryDelay = 200ms;
constexpr std::size_t kMaxReplySize = 512 * kMiB;

HttpRequest make_post_request(std::string path, std::string body) {
  return {"POST", std::move(path), {{"Content-Type", "application/json"}}, std::move(body)};
}

// Whether any member would give the same answer. kResourceExhausted is not such an error: a member
// that lags in applying its log returns it too.
bool is_request_error(const Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsOutOfRange(status) ||
         absl::IsFailedPrecondition(status) || absl::IsNotFound(status);
}

}  // namespace

EtcdClient::EtcdClient(EventLoop& loop, const EtcdClientOptions& options)
    : loop_(loop), switch_timer_(loop) {
  BULKHEAD_CHECK(!options.endpoints.empty());
  for (const std::string& endpoint : options.endpoints) {
    const HttpClientOptions http_options{.connect = {.address = endpoint,
                                                     .tls = options.tls,
                                                     .role = Role::kEtcd,
                                                     .zone = options.zone},
                                         .max_body_size = kMaxReplySize};
    members_.push_back({endpoint, std::make_unique<HttpClient>(loop, http_options),
                        std::make_unique<HttpClient>(loop, http_options)});
  }
}

void EtcdClient::read_range(RangeRequest request, Duration timeout,
                            absl::AnyInvocable<void(Result<RangeReply>)> completion) {
  call(kRangePath, encode_range_request(request), Retry::kUntilTimeout, timeout,
       [completion = std::move(completion)](const Result<std::string>& body) mutable {
         completion(body.ok() ? decode_range_reply(*body) : body.status());
       });
}

void EtcdClient::commit(Transaction transaction, Duration timeout,
                        absl::AnyInvocable<void(Result<TransactionReply>)> completion) {
  call(kTransactionPath, encode_transaction(transaction), Retry::kNever, timeout,
       [completion = std::move(completion)](const Result<std::string>& body) mutable {
         completion(body.ok() ? decode_transaction_reply(*body) : body.status());
       });
}

void EtcdClient::read_log_position(Duration timeout,
                                   absl::AnyInvocable<void(Result<LogPosition>)> completion) {
  call(kEtcdStatusPath, "{}", Retry::kUntilTimeout, timeout,
       [completion = std::move(completion)](const Result<std::string>& body) mutable {
         const Result<EtcdMemberStatus> status =
             body.ok() ? decode_member_status(*body) : body.status();
         if (!status.ok()) return completion(status.status());
         completion(LogPosition{status->raft_index, status->revision});
       });
}

void EtcdClient::call(std::string path, std::string body, Retry retry, Duration timeout,
                      BodyCompletion completion) {
  Call& call = calls_.try_emplace(++call_count_, loop_).first->second;
  call.request = make_post_request(std::move(path), std::move(body));
  call.retry = retry;
  call.deadline = loop_.get_time() + timeout;
  call.completion = std::move(completion);
  send_attempt(call_count_);
}

void EtcdClient::send_attempt(std::uint64_t call_id) {
  Call& call = calls_.at(call_id);
  ++call.attempt_count;
  call.member_index = current_index_;
  call.request_id = members_[current_index_].requests->send(
      call.retry == Retry::kNever ? std::exchange(call.request, {}) : call.request,
      std::max(call.deadline - loop_.get_time(), Duration::zero()),
      [this, call_id](Result<HttpResponse> response) {
        handle_response(call_id, std::move(response));
      });
  watch_for_stall(call);
}

void EtcdClient::watch_for_stall(Call& call) {
  call.timer.start(kStallThreshold, [this, &call] {
    probe_members();
    watch_for_stall(call);
  });
}

void EtcdClient::handle_response(std::uint64_t call_id, Result<HttpResponse> response) {
  if (response.ok() && response->status == 200) {
    return complete_call(call_id, std::move(response->body));
  }
  const Status status = response.ok() ? decode_gateway_error(*response) : response.status();
  if (response.ok() && is_request_error(status)) return complete_call(call_id, status);
  if (calls_.at(call_id).member_index == current_index_) {
    current_index_ = (current_index_ + 1) % members_.size();
    is_current_member_suspected_ = false;
    switch_timer_.stop();
  }
  fail_attempt(call_id, status);
}

void EtcdClient::fail_attempt(std::uint64_t call_id, const Status& status) {
  Call& call = calls_.at(call_id);
  call.request_id = 0;
  const bool has_tried_all = call.attempt_count % members_.size() == 0;
  const Duration delay = has_tried_all ? draw_jitter(loop_, kMaxRetryDelay) : Duration::zero();
  if (call.retry == Retry::kNever || loop_.get_time() + delay >= call.deadline) {
    return complete_call(call_id,
                         make_error(status.code(), "etcd member {}: {}",
                                    members_[call.member_index].endpoint, get_message(status)));
  }
  call.timer.start(delay, [this, call_id] { send_attempt(call_id); });
}

void EtcdClient::complete_call(std::uint64_t call_id, Result<std::string> result) {
  BodyCompletion completion = std::move(calls_.extract(call_id).mapped().completion);
  completion(std::move(result));
}

// A probe is a linearizable read, so a member that is cut off from the quorum fails it too.
void EtcdClient::probe_members() {
  if (members_.size() == 1 || loop_.get_time() < next_probe_time_) return;
  next_probe_time_ = loop_.get_time() + kProbeInterval;
  is_current_member_suspected_ = true;
  const HttpRequest request = make_post_request(kRangePath, encode_range_request({"probe"}));
  for (std::size_t index = 0; index < members_.size(); ++index) {
    members_[index].probes->send(request, kProbeInterval,
                                 [this, index](const Result<HttpResponse>& response) {
                                   if (response.ok() && response->status == 200) {
                                     handle_probe_success(index);
                                   }
                                 });
  }
}

void EtcdClient::handle_probe_success(std::size_t member_index) {
  if (member_index == current_index_) {
    is_current_member_suspected_ = false;
    switch_timer_.stop();
  }
  if (!is_current_member_suspected_ || switch_timer_.is_pending()) return;
  switch_timer_.start(kProbeGracePeriod, [this, member_index] { switch_member(member_index); });
}

void EtcdClient::switch_member(std::size_t member_index) {
  const std::size_t stalled_index = std::exchange(current_index_, member_index);
  is_current_member_suspected_ = false;
  spdlog::warn("etcd member {} has stalled; using {}", members_[stalled_index].endpoint,
               members_[member_index].endpoint);
  for (auto& [call_id, call] : calls_) {
    if (call.member_index != stalled_index || call.request_id == 0) continue;
    members_[stalled_index].requests->cancel(std::exchange(call.request_id, 0));
    // Deferred, because a completion may destroy this client.
    call.timer.start({}, [this, id = call_id] {
      fail_attempt(id, absl::UnavailableError("no reply while another member answers"));
    });
  }
}

}  // namespace bulkhead
