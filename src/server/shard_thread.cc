#include "server/shard_thread.h"

#include <spdlog/spdlog.h>

#include "server/metrics.h"
#include "storage/device/shard_disk.h"

namespace bulkhead {
namespace {

constexpr Duration kAcceptancePollInterval = std::chrono::milliseconds(100);
constexpr Duration kLinkPollInterval = std::chrono::milliseconds(100);

}  // namespace

ShardThread::ShardThread(Daemon& daemon, IoContext io, std::shared_ptr<const DiskFile> file,
                         std::vector<ByteRange> ranges, NodeOptions options, Handlers handlers)
    : daemon_(daemon),
      io_(std::move(io)),
      handlers_(std::move(handlers)),
      metrics_source_(daemon.get_metrics().add_source(*io_.loop,
                                                      [this](MetricSet& metrics) {
                                                        collect_shard_metrics(
                                                            *shard_, io_.loop->get_time(), metrics);
                                                      })),
      thread_([this, file = std::move(file), ranges = std::move(ranges),
               options = std::move(options)]() mutable {
        run_shard(std::exchange(file, nullptr), std::move(ranges), std::move(options));
        io_.network.reset();
        io_.loop.reset();
        daemon_.get_loop().post(std::move(handlers_.on_exit));
      }) {}

ShardThread::~ShardThread() { stop_loop(); }

void ShardThread::request_stop() {
  if (!metrics_source_) return;
  io_.loop->post([this] {
    if (!has_reported_end_) shard_->stop([this] { report_end({}); });
  });
}

void ShardThread::run_shard(const std::shared_ptr<const DiskFile>& file,
                            std::vector<ByteRange> ranges, NodeOptions options) {
  const std::unique_ptr<Disk> disk = create_shard_disk(*io_.loop, file, std::move(ranges));
  shard_.emplace(*io_.loop, *io_.network, *disk, Shard::kNeverFormat, std::move(options),
                 std::bind_front(&ShardThread::report_end, this));
  Timer acceptance_timer(*io_.loop);
  wait_for_acceptance(acceptance_timer);
  Timer link_timer(*io_.loop);
  if (!file->is_device) wait_for_unlinking(*file, link_timer);
  io_.loop->run();
  shard_.reset();
}

void ShardThread::wait_for_acceptance(Timer& timer) {
  const Node* node = shard_->get_node();
  if (node != nullptr && node->get_lease().is_valid(io_.loop->get_time())) {
    return daemon_.get_loop().post(std::move(handlers_.on_accepted));
  }
  timer.start(kAcceptancePollInterval, [this, &timer] { wait_for_acceptance(timer); });
}

void ShardThread::wait_for_unlinking(const DiskFile& file, Timer& timer) {
  Node* node = shard_->get_node();
  if (node == nullptr || !is_unlinked(file)) {
    return timer.start(kLinkPollInterval,
                       [this, &file, &timer] { wait_for_unlinking(file, timer); });
  }
  spdlog::error(
      "{} has been deleted, so this shard takes no more writes; keep the server running until its "
      "volumes have been copied to other servers",
      file.path.string());
  node->handle_unlinked_disk();
}

// The main thread stops the loop, so that nothing that it has posted there is lost.
void ShardThread::report_end(Status status) {
  if (std::exchange(has_reported_end_, true)) return;
  daemon_.get_loop().post([this, status = std::move(status)] {
    stop_loop();
    if (!status.ok()) handlers_.on_failure(status);
  });
}

void ShardThread::stop_loop() {
  if (!metrics_source_) return;
  daemon_.get_metrics().remove_source(*std::exchange(metrics_source_, std::nullopt));
  io_.loop->post([loop = io_.loop.get()] { loop->stop(); });
}

}  // namespace bulkhead
