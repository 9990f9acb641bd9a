#include "agent/export_thread.h"

#include <algorithm>

#include "client/host_link_window.h"

namespace bulkhead {

ExportThread::ExportThread(IoContext context, std::uint64_t lock_id, const SealingKey& sealing_key)
    : context_(std::move(context)),
      client_(*context_.loop, *context_.network, lock_id),
      memory_pool_(*context_.loop),
      thread_([this] { run(); }) {
  static const auto process_window = std::make_shared<HostLinkWindow>();
  context_.loop->post([this, sealing_key] {
    client_.set_sealing_key(sealing_key);
    client_.set_host_link_window(process_window);
  });
}

// The kernel's removal of a device waits for this thread's answers, and the thread's exit waits for
// that removal.
void ExportThread::run() {
  context_.loop->run();
  is_stopping_ = true;
  while (std::ranges::any_of(
      exports_, [](const auto& entry) { return entry.second.is_removing_endpoint(); })) {
    context_.loop->run();
  }
  exports_.clear();
}

ExportThread::~ExportThread() {
  context_.loop->stop();
  thread_.join();
}

template <typename Function>
auto ExportThread::run_and_wait(Function function) {
  std::packaged_task task(std::move(function));
  auto result = task.get_future();
  context_.loop->post([task = std::move(task)]() mutable { task(); });
  return result.get();
}

Status ExportThread::add_export(ExportId id, const pb::AttachmentDocument& attachment,
                                const EndpointAddress& address, VolumeHandlers handlers) {
  return run_and_wait([&] {
    Status status = create_export(id, attachment, address, std::move(handlers)).start();
    if (!status.ok()) exports_.erase(id);
    return status;
  });
}

void ExportThread::resume_export(ExportId id, pb::AttachmentDocument attachment,
                                 EndpointAddress address, SuspendedExport suspended,
                                 VolumeHandlers handlers) {
  context_.loop->post([this, id, attachment = std::move(attachment), address = std::move(address),
                       suspended = std::move(suspended), handlers = std::move(handlers)]() mutable {
    create_export(id, attachment, address, std::move(handlers)).resume(std::move(suspended));
  });
}

VolumeExport& ExportThread::create_export(ExportId id, const pb::AttachmentDocument& attachment,
                                          const EndpointAddress& address, VolumeHandlers handlers) {
  return exports_
      .try_emplace(id, *context_.loop, client_, memory_pool_, attachment, address,
                   std::move(handlers))
      .first->second;
}

void ExportThread::wait_for_endpoint(ExportId id, AttachedVolume::WriteCallback on_done) {
  run_and_wait([&] { exports_.at(id).wait_for_endpoint(std::move(on_done)); });
}

void ExportThread::collect_payloads(PayloadWriter& payloads) {
  run_and_wait([&] {
    for (const auto& [id, volume_export] : exports_) volume_export.collect_payloads(payloads);
  });
}

std::future<SuspendedExport> ExportThread::suspend_export(ExportId id, PayloadWriter& payloads) {
  std::promise<SuspendedExport> promise;
  std::future<SuspendedExport> result = promise.get_future();
  context_.loop->post([this, id, &payloads, promise = std::move(promise)]() mutable {
    exports_.at(id).suspend(payloads,
                            [promise = std::move(promise)](SuspendedExport suspended) mutable {
                              promise.set_value(std::move(suspended));
                            });
  });
  return result;
}

std::size_t ExportThread::count_clients(ExportId id) {
  return run_and_wait([&] { return exports_.at(id).count_clients(); });
}

void ExportThread::refresh_attachment(ExportId id, const pb::VolumeConfig& config) {
  run_and_wait([&] { exports_.at(id).refresh_attachment(config); });
}

void ExportThread::refresh_config(ExportId id, AttachedVolume::WriteCallback on_done) {
  run_and_wait([&] { exports_.at(id).refresh_config(std::move(on_done)); });
}

void ExportThread::query_data(ExportId id, absl::AnyInvocable<void(Result<bool>)> on_done) {
  run_and_wait([&] { exports_.at(id).query_data(0, std::move(on_done)); });
}

void ExportThread::remove_export(ExportId id, VolumeExport::DrainReason reason,
                                 Duration drain_timeout, Callback on_removed) {
  run_and_wait([&] {
    exports_.at(id).drain(reason, drain_timeout,
                          [this, id, on_removed = std::move(on_removed)]() mutable {
                            exports_.erase(id);
                            on_removed();
                            if (is_stopping_) context_.loop->stop();
                          });
  });
}

void ExportThread::settle_export(ExportId id, Callback on_settled) {
  run_and_wait([&] { exports_.at(id).settle_requests(std::move(on_settled)); });
}

void ExportThread::add_controllers(std::string zone, std::vector<std::string> addresses) {
  context_.loop->post([this, zone = std::move(zone), addresses = std::move(addresses)] {
    client_.add_controllers(zone, addresses);
  });
}

void ExportThread::register_metrics(MetricsEndpoint& endpoint) {
  endpoint.add_source(*context_.loop, [this](MetricSet& metrics) {
    const StallSummary stalls = client_.summarize_stalls();
    metrics.add_gauge("agent_attachments", "Attached volumes.", exports_.size());
    metrics.add_gauge("agent_stalled_volumes", "Volumes whose oldest request stays unanswered.",
                      stalls.volume_count);
    metrics.raise_gauge("agent_longest_stall_seconds", "The wait of the oldest such request.",
                        to_seconds(stalls.longest_stall));
  });
}

}  // namespace bulkhead
