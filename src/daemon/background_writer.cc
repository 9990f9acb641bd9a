#include "daemon/background_writer.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "common/files.h"

namespace bulkhead {
namespace {

constexpr Duration kFlushProgressTimeout = std::chrono::seconds(3);

class DescriptorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit DescriptorSink(int descriptor) : descriptor_(descriptor) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (!write_all(descriptor_, {line.data(), line.size()})) {
      spdlog::throw_spdlog_ex("cannot write a log line", errno);
    }
  }

  void flush_() override {}

  int descriptor_;
};

}  // namespace

struct BackgroundWriter::State {
  spdlog::sink_ptr output;
  std::size_t max_pending_bytes = 0;
  std::mutex mutex;
  std::condition_variable changed;
  // The first one stays while it is being written.
  std::deque<spdlog::details::log_msg_buffer> messages;
  std::size_t pending_bytes = 0;
  std::uint64_t finished_count = 0;
  std::uint64_t dropped_count = 0;
  bool is_stalled = false;  // A flush has timed out on the first message.
  bool is_closed = false;

  [[nodiscard]] bool write_message(const spdlog::details::log_msg& message) const {
    try {
      output->log(message);
      output->flush();
      return true;
    } catch (const spdlog::spdlog_ex&) {
      return false;
    }
  }

  void run() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return is_closed || !messages.empty(); });
      if (is_closed) return;
      const spdlog::details::log_msg& message = messages.front();
      lock.unlock();
      const bool is_written = write_message(message);
      lock.lock();
      if (!is_written) ++dropped_count;
      pending_bytes -= message.payload.size();
      messages.pop_front();
      ++finished_count;
      is_stalled = false;
      changed.notify_all();
    }
  }
};

BackgroundWriter::BackgroundWriter(spdlog::sink_ptr output, std::size_t max_pending_bytes)
    : state_(std::make_shared<State>()) {
  state_->output = std::move(output);
  state_->max_pending_bytes = max_pending_bytes;
  // The thread inherits the mask, and must not take a signal that the daemon reads from a signalfd.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  std::thread([state = state_] { state->run(); }).detach();
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

BackgroundWriter::~BackgroundWriter() {
  flush();
  const std::lock_guard lock(state_->mutex);
  state_->is_closed = true;
  state_->changed.notify_all();
}

bool BackgroundWriter::try_write(const spdlog::details::log_msg& message) {
  const std::lock_guard lock(state_->mutex);
  if (state_->pending_bytes + message.payload.size() > state_->max_pending_bytes) {
    ++state_->dropped_count;
    return false;
  }
  state_->pending_bytes += message.payload.size();
  state_->messages.emplace_back(message);
  state_->changed.notify_all();
  return true;
}

void BackgroundWriter::flush() {
  std::unique_lock lock(state_->mutex);
  const std::uint64_t target_count = state_->finished_count + state_->messages.size();
  while (state_->finished_count < target_count && !state_->is_stalled) {
    const std::uint64_t count = state_->finished_count;
    state_->is_stalled = !state_->changed.wait_for(lock, kFlushProgressTimeout,
                                                   [&] { return state_->finished_count != count; });
  }
}

std::uint64_t BackgroundWriter::get_dropped_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->dropped_count;
}

spdlog::sink_ptr create_descriptor_sink(int descriptor) {
  return std::make_shared<DescriptorSink>(descriptor);
}

}  // namespace bulkhead
