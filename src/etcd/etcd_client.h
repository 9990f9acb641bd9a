#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "http/client.h"
#include "io/etcd.h"

namespace bulkhead {

struct EtcdClientOptions {
  std::vector<std::string> endpoints;  // "host:port"; at least one.
  std::shared_ptr<TlsContext> tls;
  // Members must present this zone's etcd identity.
  std::string zone;
};

// The production Etcd, over the JSON gateway. It uses one member until that member fails, or
// stalls while another answers. It repeats reads until their timeout, and never a transaction.
class EtcdClient final : public Etcd {
 public:
  enum class Retry { kNever, kUntilTimeout };
  using BodyCompletion = absl::AnyInvocable<void(Result<std::string>)>;

  EtcdClient(EventLoop& loop, const EtcdClientOptions& options);

  void read_range(RangeRequest request, Duration timeout,
                  absl::AnyInvocable<void(Result<RangeReply>)> completion) override;
  void commit(Transaction transaction, Duration timeout,
              absl::AnyInvocable<void(Result<TransactionReply>)> completion) override;
  void read_log_position(Duration timeout,
                         absl::AnyInvocable<void(Result<LogPosition>)> completion) override;

  // Posts JSON to any path of the gateway, such as "/v3/cluster/member/list".
  void call(std::string path, std::string body, Retry retry, Duration timeout,
            BodyCompletion completion);

 private:
  struct Member {
    std::string endpoint;
    std::unique_ptr<HttpClient> requests;
    // A separate pool, so that a probe does not queue behind the requests that it diagnoses.
    std::unique_ptr<HttpClient> probes;
  };
  struct Call {
    explicit Call(Runtime& runtime) : timer(runtime) {}

    HttpRequest request;
    Retry retry = Retry::kNever;
    Time deadline;
    BodyCompletion completion;
    std::size_t attempt_count = 0;
    std::size_t member_index = 0;
    HttpClient::RequestId request_id = 0;
    // Detects a stall during an attempt, and delays the next attempt after a failure.
    Timer timer;
  };

  void send_attempt(std::uint64_t call_id);
  void watch_for_stall(Call& call);
  void handle_response(std::uint64_t call_id, Result<HttpResponse> response);
  void fail_attempt(std::uint64_t call_id, const Status& status);
  void complete_call(std::uint64_t call_id, Result<std::string> result);
  void probe_members();
  void handle_probe_success(std::size_t member_index);
  void switch_member(std::size_t member_index);

  EventLoop& loop_;
  std::vector<Member> members_;
  std::size_t current_index_ = 0;
  std::map<std::uint64_t, Call> calls_;
  std::uint64_t call_count_ = 0;
  Time next_probe_time_;
  bool is_current_member_suspected_ = false;
  Timer switch_timer_;
};

}  // namespace bulkhead
