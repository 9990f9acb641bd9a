#pragma once

#include <memory>

#include "common/types.h"

namespace bulkhead {

// Runs `on_done` once finish() and every callback from add_callback() have been called.
class CompletionCounter {
 public:
  explicit CompletionCounter(Callback on_done)
      : state_(std::make_shared<State>(State{.on_done = std::move(on_done)})) {}

  Callback add_callback() {
    ++state_->pending_count;
    return [state = state_] { state->count_down(); };
  }

  void finish() { state_->count_down(); }

 private:
  struct State {
    void count_down() {
      if (--pending_count == 0) on_done();
    }
    std::size_t pending_count = 1;
    Callback on_done;
  };

  std::shared_ptr<State> state_;
};

}  // namespace bulkhead
