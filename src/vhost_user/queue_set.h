#pragma once

#include <deque>
#include <map>
#include <set>

#include "vhost_user/block_device.h"
#include "vhost_user/descriptor_events.h"
#include "vhost_user/split_ring.h"

namespace bulkhead::vhost_user {

// The queues of one device: it takes the guest's requests from them, and answers there. A queue
// that the guest has corrupted does nothing until the client stops it, as a reset of the device
// does.
class QueueSet {
 public:
  struct Handlers {
    absl::AnyInvocable<void(std::unique_ptr<BlockRequest>)> on_request;
    // is_idle() or the result of stop_queue() may have changed, or the memory has failed.
    Callback on_progress;
  };

  QueueSet(EventLoop& loop, GuestMemory& memory, std::string volume_id, Handlers handlers);

  // Call start_queues() after any of these. The index must be below kMaxQueueCount.
  void set_features(std::uint64_t features) { features_ = features; }
  Status map_in_flight_file(const FileDescriptor& file, const InFlightFile& layout);
  Status set_queue_size(std::uint32_t index, std::uint32_t size);
  void set_queue_addresses(const QueueAddresses& addresses);
  void set_queue_base(std::uint32_t index, std::uint16_t base) { get_queue(index).base = base; }
  void set_queue_kick(std::uint32_t index, std::shared_ptr<FileDescriptor> event);
  void set_queue_call(std::uint32_t index, std::shared_ptr<FileDescriptor> event);
  void set_queue_enabled(std::uint32_t index, bool is_enabled);
  // Call it at once after the memory's regions have changed.
  void relocate_rings();

  // While it is false, which it is at first, no request is taken.
  void set_running(bool is_running);
  void start_queues();
  // Takes no new request from the queue. Once it has answered the others, returns the index of the
  // next one, and needs a new kick descriptor to start again.
  std::optional<std::uint16_t> stop_queue(std::uint32_t index);
  // Does nothing from now on. The unanswered requests stay in the in-flight file.
  void abandon_queues();

  [[nodiscard]] bool has_started_queue() const;
  // Whether the guest has been told of an answer to each request that was taken.
  [[nodiscard]] bool is_idle() const;

 private:
  class Request;

  struct Queue {
    Queue(EventLoop& loop, std::uint32_t queue_index, Callback on_signaled)
        : index(queue_index), kick_watch(loop), call(loop, std::move(on_signaled)) {}

    [[nodiscard]] bool is_idle() const {
      return pending_count == 0 && !has_unchecked_answers && !call.is_pending();
    }

    const std::uint32_t index;
    std::uint32_t size = 0;
    std::optional<QueueAddresses> addresses;
    std::shared_ptr<FileDescriptor> kick;
    DescriptorWatch kick_watch;
    EventSignaler call;
    std::unique_ptr<InFlightTable> private_table;  // If the client keeps none.
    std::optional<SplitRing> ring;                 // From the queue's start until its stop.
    std::uint16_t base = 0;  // The index of the next request, while there is no ring.
    std::size_t pending_count = 0;
    bool is_enabled = false;
    bool is_stopping = false;
    bool is_corrupted = false;
    bool is_listed = false;  // In `ready_queues_`.
    bool has_unchecked_answers = false;
  };

  Queue& get_queue(std::uint32_t index);
  InFlightTable& get_in_flight_table(Queue& queue);
  InFlightTable* find_shared_table(const Queue& queue);
  void detect_lost_log(const Queue& queue);
  void start_queue(Queue& queue);
  [[nodiscard]] bool may_take_new_requests(const Queue& queue) const;
  void locate_rings(Queue& queue);
  void watch_kick(Queue& queue);
  void mark_corrupted(Queue& queue, const Status& cause);
  void add_ready_queue(Queue& queue);
  void schedule_turn();
  void take_requests();
  // Returns the count of descriptors, or 0 if the queue has no request.
  std::size_t take_request(Queue& queue);
  void answer_request(Queue& queue, const DescriptorChain& chain, BlockAnswer answer);
  void send_interrupts();

  EventLoop& loop_;
  GuestMemory& memory_;
  const std::string volume_id_;
  Handlers handlers_;
  std::uint64_t features_ = 0;
  bool is_running_ = false;
  std::unique_ptr<SharedMapping> in_flight_;
  std::map<std::uint32_t, Queue> queues_;
  std::deque<Queue*> ready_queues_;  // They may have a request, and take turns.
  std::vector<Queue*> answered_queues_;
  // While any queue shows that a migration has lost pages, all requests fail.
  std::set<std::uint32_t> lost_log_indexes_;
  std::size_t pending_descriptor_count_ = 0;
  std::uint64_t corruption_count_ = 0;
  std::uint64_t lost_log_count_ = 0;
  Timer turn_timer_;
};

}  // namespace bulkhead::vhost_user
