#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "io/event_loop.h"
#include "io/stream.h"
#include "tests/unit/common/loopback_host.h"

namespace bulkhead {

inline std::string make_random_text(std::size_t size, unsigned seed = 1) {
  std::minstd_rand random(seed);
  std::string text(size, '\0');
  for (char& character : text) character = static_cast<char>(random() >> 8U);
  return text;
}

class LoopTestBase : public testing::Test {
 protected:
  void run_for(Duration duration) {
    loop_->schedule(duration, [this] { loop_->stop(); });
    loop_->run();
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const Time deadline = loop_->get_time() + std::chrono::seconds(30);
    while (!condition() && loop_->get_time() < deadline) run_for(std::chrono::microseconds(200));
    return condition();
  }

  std::string find_free_address() {
    return listen_for_streams(*loop_, {.address = get_private_loopback_host() + ":0"}, [](auto) {})
        .value()
        ->get_address();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
};

}  // namespace bulkhead
