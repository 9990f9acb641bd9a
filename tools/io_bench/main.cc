// Measures the transport over loopback, and the disk that holds DIRECTORY, which must not exist.
// The results are in journal/event-loop.md and journal/transport-security.md.

#include <google/protobuf/wrappers.pb.h>
#include <malloc.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "common/check.h"
#include "io/file_disk.h"
#include "io/stream.h"
#include "io/tcp_network.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRunTime = 500ms;

double get_process_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Answers each frame with an empty one, on its own thread.
class Responder {
 public:
  Responder(const std::shared_ptr<TlsContext>& tls, const EventLoopOptions& options)
      : loop_(EventLoop::create(options).value()),
        address_(listen_for_streams(*loop_, {"127.0.0.1:0"}, [](auto) {}).value()->get_address()),
        listener_(create_tcp_network(*loop_, tls, Encryption::kBetweenMachines)
                      ->listen(address_, [this](auto connection) { serve(std::move(connection)); })
                      .value()),
        thread_([this] { loop_->run(); }) {}
  ~Responder() { loop_->stop(); }

  [[nodiscard]] ConnectOptions get_target() const { return {address_, Role::kServer, "a", 10s}; }

 private:
  void serve(std::unique_ptr<Connection> connection) {
    connection->set_handlers({.on_frame = [peer = connection.get()](const Frame&) {
      peer->send(google::protobuf::UInt64Value());
    }});
    connections_.push_back(std::move(connection));
  }

  std::unique_ptr<EventLoop> loop_;
  std::string address_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::unique_ptr<Listener> listener_;
  std::jthread thread_;
};

void exit_on_close(const Status& status) { BULKHEAD_CHECK(false, "{}", get_message(status)); }

void measure_frames(const std::shared_ptr<TlsContext>& tls, Encryption encryption,
                    Duration busy_poll_limit, std::size_t size, int queue_depth) {
  const Responder responder(tls, {busy_poll_limit});
  const auto loop = EventLoop::create({busy_poll_limit}).value();
  const auto connection =
      create_tcp_network(*loop, tls, encryption)->connect(responder.get_target());
  const Buffer payload = Buffer::allocate_zeroed(size);
  google::protobuf::UInt64Value message;
  connection->set_handlers({[&](const Frame&) {
                              message.set_value(message.value() + 1);
                              connection->send(message, payload);
                            },
                            exit_on_close});
  for (int index = 0; index < queue_depth; ++index) connection->send(message, payload);
  const double start_seconds = get_process_seconds();
  loop->schedule(kRunTime, [&] { loop->stop(); });
  loop->run();
  const auto count = static_cast<double>(message.value());
  const double rate = count / to_seconds(kRunTime);
  fmt::print(
      "{:9} poll={:2}us size={:7} depth={:2}: {:7.1f} us {:8.0f} frames/s {:5.0f} MiB/s "
      "{:6.1f} us CPU/frame\n",
      encryption == Encryption::kAlways ? "encrypted" : "plaintext", busy_poll_limit / 1us, size,
      queue_depth, 1e6 * queue_depth / rate, rate, rate * static_cast<double>(size) / kMiB,
      1e6 * (get_process_seconds() - start_seconds) / count);
}

void measure_handshakes(const std::shared_ptr<TlsContext>& tls, bool is_resumed) {
  constexpr int kCount = 400;
  const Responder responder(tls, {0us});
  const auto loop = EventLoop::create({0us}).value();
  const auto network = create_tcp_network(*loop, tls, Encryption::kAlways);
  std::vector<std::unique_ptr<Connection>> connections;
  const double start_seconds = get_process_seconds();
  const auto start_bytes = static_cast<double>(::mallinfo2().uordblks);
  while (connections.size() < kCount) {
    Connection& connection = *connections.emplace_back(network->connect(responder.get_target()));
    connection.set_handlers({[&](const Frame&) { loop->stop(); }, exit_on_close});
    connection.send(google::protobuf::UInt64Value());
    // A session is usable once, so connections that start together find none.
    if (is_resumed) loop->run();
  }
  int answer_count = 0;
  for (const auto& connection : connections) {
    connection->set_handlers({[&](const Frame&) {
                                if (++answer_count == kCount) loop->stop();
                              },
                              exit_on_close});
  }
  if (!is_resumed) loop->run();
  fmt::print("{} handshake, both ends: {:.0f} us CPU, {:.1f} KiB while idle\n",
             is_resumed ? "resumed" : "full",
             1e6 * (get_process_seconds() - start_seconds) / kCount,
             (static_cast<double>(::mallinfo2().uordblks) - start_bytes) / kKiB / kCount);
}

void measure_durable_writes(const std::filesystem::path& path) {
  constexpr std::uint64_t kSize = 8 * kMiB;
  const auto loop = EventLoop::create().value();
  const auto disk = open_file_disk(*loop, {path, kSize}).value();
  for (const char* pass : {"first write", "overwrite"}) {
    std::vector<Duration> latencies;
    std::function<void()> write_next = [&] {
      if (latencies.size() == kSize / kBlockSize) return loop->stop();
      const Time start = loop->get_time();
      disk->write(latencies.size() * kBlockSize, {Buffer::allocate_zeroed(kBlockSize)},
                  Disk::Durability::kDurable, [&, start](const Status& status) {
                    if (!status.ok()) exit_on_close(status);
                    latencies.push_back(loop->get_time() - start);
                    write_next();
                  });
    };
    write_next();
    loop->run();
    std::ranges::sort(latencies);
    fmt::print("durable 4 KiB {}: p50 {:.1f} us, p99 {:.1f} us\n", pass,
               1e6 * to_seconds(latencies[latencies.size() / 2]),
               1e6 * to_seconds(latencies[latencies.size() * 99 / 100]));
  }
}

void run_benchmarks(const std::filesystem::path& directory) {
  const Pki pki = Pki::open(directory, {"a"}).value();
  const auto start = std::chrono::steady_clock::now();
  const TlsFiles files = pki.issue_credentials({Role::kServer, "a", "a-1"}, {}, directory).value();
  fmt::print("issuing credentials: {:.1f} ms\n",
             1e3 * to_seconds(std::chrono::steady_clock::now() - start));
  const auto tls = TlsContext::load(files).value();
  for (const bool is_resumed : {false, true}) measure_handshakes(tls, is_resumed);
  for (const Encryption encryption : {Encryption::kBetweenMachines, Encryption::kAlways}) {
    measure_frames(tls, encryption, 0us, kBlockSize, 1);
    for (const auto& [size, queue_depth] :
         {std::pair{kBlockSize, 1}, {0, 64}, {kBlockSize, 64}, {kMiB, 8}}) {
      measure_frames(tls, encryption, EventLoopOptions().busy_poll_limit, size, queue_depth);
    }
  }
  measure_durable_writes(directory / "disk");
}

}  // namespace
}  // namespace bulkhead

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || !std::filesystem::create_directory(arguments[1])) {
    fmt::print(stderr, "usage: io-bench NEW_DIRECTORY\n");
    return 2;
  }
  bulkhead::run_benchmarks(arguments[1]);
  std::filesystem::remove_all(arguments[1]);
}
