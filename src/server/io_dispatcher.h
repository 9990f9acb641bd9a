#pragma once

#include <memory>

#include "common/callback_scope.h"
#include "io/runtime.h"
#include "scheduling/io_scheduler.h"

namespace bulkhead {

// Owns a node's IoScheduler and keeps its timer. Flows and tickets may outlive it.
class IoDispatcher {
 public:
  explicit IoDispatcher(Runtime& runtime)
      : timer_(runtime),
        scheduler_(std::make_shared<IoScheduler>(scope_.wrap([this, &runtime](Duration delay) {
          timer_.start(delay, [this, &runtime] { scheduler_->dispatch(runtime.get_time()); });
        }))) {}

  [[nodiscard]] IoScheduler& get_scheduler() const { return *scheduler_; }

 private:
  Timer timer_;
  CallbackScope scope_;
  std::shared_ptr<IoScheduler> scheduler_;
};

}  // namespace bulkhead
