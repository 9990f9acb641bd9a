#pragma once

#include <deque>
#include <memory>

#include "scheduling/io_scheduler.h"

namespace bulkhead {

// Starts the disk operations of one class of copies in order, as the scheduler admits them.
class CopyQueue {
 public:
  CopyQueue(IoScheduler& scheduler, IoClass io_class, IoKind kind, const std::string& tenant = {})
      : flow_(scheduler.open_flow(io_class, tenant)), kind_(kind) {
    flow_->set_ready_handler([this](Time now) { start_operations(now); });
  }
  CopyQueue(const CopyQueue&) = delete;
  CopyQueue& operator=(const CopyQueue&) = delete;
  ~CopyQueue() { flow_->set_ready_handler(nullptr); }

  // `start` may run inside the call. It keeps the ticket until the operation has finished.
  void submit_operation(std::uint64_t size, Time now, absl::AnyInvocable<void(IoTicket)> start) {
    waiting_operations_.push_back({size, std::move(start)});
    start_operations(now);
  }

 private:
  struct Operation {
    std::uint64_t size = 0;
    absl::AnyInvocable<void(IoTicket)> start;
  };

  void start_operations(Time now) {
    while (!waiting_operations_.empty()) {
      IoTicket ticket = flow_->try_start(kind_, waiting_operations_.front().size, now);
      if (!ticket) return;
      Operation operation = std::move(waiting_operations_.front());
      waiting_operations_.pop_front();
      operation.start(std::move(ticket));
    }
  }

  std::shared_ptr<IoFlow> flow_;
  IoKind kind_;
  std::deque<Operation> waiting_operations_;
};

// The reads or the writes of all copies of a node.
class CopyQueues {
 public:
  CopyQueues(IoScheduler& scheduler, IoKind kind)
      : scheduler_(scheduler),
        urgent_(scheduler, IoClass::kUrgentCopy, kind),
        background_(scheduler, IoClass::kBackgroundCopy, kind) {}

  IoScheduler& get_scheduler() { return scheduler_; }
  CopyQueue& select_queue(bool is_background) { return is_background ? background_ : urgent_; }

 private:
  IoScheduler& scheduler_;
  CopyQueue urgent_;
  CopyQueue background_;
};

}  // namespace bulkhead
