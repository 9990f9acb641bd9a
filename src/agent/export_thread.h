#pragma once

#include <future>
#include <map>
#include <memory>
#include <thread>

#include "agent/volume_export.h"
#include "daemon/daemon.h"
#include "encryption/sealing.h"

namespace bulkhead {

// A thread that serves a share of the attachments, from the front end to the storage servers, so
// that no request passes between threads. Call it from another thread; callbacks run on this one.
class ExportThread {
 public:
  using ExportId = std::uint64_t;

  // See BlockClient for `lock_id`.
  ExportThread(IoContext context, std::uint64_t lock_id, const SealingKey& sealing_key);
  ExportThread(const ExportThread&) = delete;
  ExportThread& operator=(const ExportThread&) = delete;
  ~ExportThread();

  // Returns when a socket accepts connections. A device follows later.
  Status add_export(ExportId id, const pb::AttachmentDocument& attachment,
                    const EndpointAddress& address, VolumeHandlers handlers);
  // Returns at once, so that the threads resume their exports in parallel.
  void resume_export(ExportId id, pb::AttachmentDocument attachment, EndpointAddress address,
                     SuspendedExport suspended, VolumeHandlers handlers);
  // `on_done` may never run if the export is removed first.
  void wait_for_endpoint(ExportId id, AttachedVolume::WriteCallback on_done);
  void collect_payloads(PayloadWriter& payloads);
  std::future<SuspendedExport> suspend_export(ExportId id, PayloadWriter& payloads);
  std::size_t count_clients(ExportId id);
  void refresh_attachment(ExportId id, const pb::VolumeConfig& config);
  // `on_done` may never run if the export is removed first.
  void refresh_config(ExportId id, AttachedVolume::WriteCallback on_done);
  // Likewise.
  void query_data(ExportId id, absl::AnyInvocable<void(Result<bool>)> on_done);
  // Returns when the socket is gone. `on_removed` runs after the export has drained.
  void remove_export(ExportId id, VolumeExport::DrainReason reason, Duration drain_timeout,
                     Callback on_removed);
  // `on_settled` never runs if the export is removed first.
  void settle_export(ExportId id, Callback on_settled);
  void add_controllers(std::string zone, std::vector<std::string> addresses);
  void register_metrics(MetricsEndpoint& endpoint);

 private:
  template <typename Function>
  auto run_and_wait(Function function);
  void run();

  VolumeExport& create_export(ExportId id, const pb::AttachmentDocument& attachment,
                              const EndpointAddress& address, VolumeHandlers handlers);

  IoContext context_;
  BlockClient client_;
  MemoryPool memory_pool_;
  std::map<ExportId, VolumeExport> exports_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace bulkhead
