#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "common/token_bucket.h"
#include "protocol/admin.pb.h"
#include "protocol/rpc_client.h"

namespace bulkhead {

// Asks a zone's controller for current configs, under a retry budget: fruitless calls are limited
// to a fixed rate, however many volumes wait.
class VolumeLocator {
 public:
  // Queries are sent in this order, but each priority has a minimum rate. A repeated query is an
  // urgent one whose predecessor brought no news. A routine query expects no news.
  enum class Priority { kUrgent, kRepeated, kBackground, kRoutine };

  struct Query {
    VolumeId volume_id;
    VolumeId owner_id;  // The same for all segments of a volume.
    pb::LocateVolume credentials;
    std::uint64_t known_version = 0;
    bool is_end_of_stall = false;      // It is not paced: each follows a query that was.
    bool is_volume_available = false;  // Set by the reply.
    bool is_sent = false;
    absl::AnyInvocable<void(const Result<pb::VolumeConfig>&)> on_done;
  };

  VolumeLocator(Runtime& runtime, Network& network, std::string zone,
                std::vector<std::string> controllers);

  // The caller cancels a query by dropping it.
  void locate(const std::shared_ptr<Query>& query, Priority priority);

 private:
  // The queries of one priority. Their volumes take turns.
  struct Queue {
    void push_query(const std::shared_ptr<Query>& query);
    // Removes cancelled queries until the next one is live. Returns whether there is one.
    bool skip_cancelled_queries();
    std::shared_ptr<Query> pop_query();

    std::map<VolumeId, std::deque<std::weak_ptr<Query>>> queries_by_owner;
    std::deque<VolumeId> owner_ids;  // In the order of their turns.
    Time waiting_since;              // For its next turn.
  };

  // Null if no query waits.
  Queue* select_queue(Time now);
  [[nodiscard]] Duration get_reserve_delay(const Queue& queue, Time now) const;
  void send_queries();
  void send_query(const std::shared_ptr<Query>& query);

  Runtime& runtime_;
  RpcClient<pb::ControllerRequest, pb::ControllerReply> controller_;
  std::array<Queue, 4> queues_;  // By priority.
  TokenBucket budget_;
  Timer timer_;
};

}  // namespace bulkhead
