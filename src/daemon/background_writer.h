#pragma once

#include <spdlog/common.h>
#include <spdlog/details/log_msg.h>

#include <cstddef>
#include <cstdint>
#include <memory>

namespace bulkhead {

// Passes log messages to a sink on its own thread, so that a blocked output blocks no caller and no
// exit. (spdlog's asynchronous logger joins its thread, and its flush does not wait.) Thread-safe.
class BackgroundWriter {
 public:
  BackgroundWriter(spdlog::sink_ptr output, std::size_t max_pending_bytes);
  BackgroundWriter(const BackgroundWriter&) = delete;
  ~BackgroundWriter();

  // Returns false, and drops `message`, if it would exceed `max_pending_bytes`.
  bool try_write(const spdlog::details::log_msg& message);
  // Waits until the earlier messages are written, or until the output stops making progress.
  void flush();
  // Includes messages that the sink failed to write.
  [[nodiscard]] std::uint64_t get_dropped_count() const;

 private:
  struct State;
  std::shared_ptr<State> state_;  // Shared with the thread, which is detached.
};

// Writes with write(2). A thread that is blocked inside stdio would block the process's exit.
spdlog::sink_ptr create_descriptor_sink(int descriptor);

}  // namespace bulkhead
