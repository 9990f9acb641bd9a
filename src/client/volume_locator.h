#pragma once

#include <array>
#include <deque>
#include <memory>

#include "common/token_bucket.h"
#include "protocol/admin.pb.h"
#include "protocol/rpc_client.h"

namespace bulkhead {

// Asks a zone's controller for current configs, under a retry budget: fruitless calls are limited
// to a fixed rate, however many volumes wait.
class VolumeLocator {
 public:
  // Most calls go to the first priority that has a query. A routine query expects no news.
  enum class Priority { kUrgent, kBackground, kRoutine };

  struct Query {
    VolumeId volume_id;
    pb::LocateVolume credentials;
    std::uint64_t known_version = 0;
    bool is_volume_available = false;  // Set by the reply.
    bool is_sent = false;
    absl::AnyInvocable<void(const Result<pb::VolumeConfig>&)> on_done;
  };

  VolumeLocator(Runtime& runtime, Network& network, std::string zone,
                std::vector<std::string> controllers);

  // The caller cancels a query by dropping it.
  void locate(const std::shared_ptr<Query>& query, Priority priority);
  void locate(const std::shared_ptr<Query>& query, bool is_urgent) {
    locate(query, is_urgent ? Priority::kUrgent : Priority::kBackground);
  }

 private:
  using Queue = std::deque<std::weak_ptr<Query>>;

  Queue* select_queue();
  void send_queries();
  void send_query(const std::shared_ptr<Query>& query);

  Runtime& runtime_;
  RpcClient<pb::ControllerRequest, pb::ControllerReply> controller_;
  std::array<Queue, 3> queues_;  // By priority.
  std::size_t sent_count_ = 0;
  TokenBucket budget_;
  Timer timer_;
};

}  // namespace bulkhead
