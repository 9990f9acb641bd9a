#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/attachment_store.h"
#include "agent/control_client.h"
#include "agent/device_numbers.h"
#include "agent/device_records.h"
#include "agent/export_thread.h"
#include "agent/front_end_protocol.h"

namespace bulkhead {

// The agent's attachments: it stores them and spreads them over the export threads. It runs on the
// main loop, which carries no tenant I/O and so may block on the disk.
class AttachmentTable {
 public:
  AttachmentTable(EventLoop& loop, AttachmentStore store, std::filesystem::path socket_directory,
                  std::vector<IoContext> thread_contexts, const SealingKey& sealing_key);
  AttachmentTable(const AttachmentTable&) = delete;
  AttachmentTable& operator=(const AttachmentTable&) = delete;

  // Exports the attachments of the previous run, with the connections that it has passed on.
  void restore(const StoredAttachments& stored, std::vector<SuspendedExport> suspended_exports);
  // Idempotent. A later attachment of a volume replaces the earlier one. If the volume is being
  // detached, it waits for the drain. An attachment keeps its first `protocol`, by default NBD.
  void add(const pb::AttachmentDocument& attachment, std::optional<FrontEndProtocol> protocol,
           absl::AnyInvocable<void(Result<ExportedVolume>)> on_done);
  // `on_done` receives whether the writes in progress have completed within a few seconds.
  // Fails while the volume has a client.
  void settle(const std::string& volume_id, absl::AnyInvocable<void(Result<bool>)> on_done);
  // Like a repeated add(), for an attachment whose attach call cannot be repeated. It asks the
  // zone.
  void refresh(const std::string& volume_id,
               absl::AnyInvocable<void(Result<ExportedVolume>)> on_done);
  // `on_done` receives whether the servers store any data of the volume.
  void query_data(const std::string& volume_id, absl::AnyInvocable<void(Result<bool>)> on_done);

  // `on_done` receives whether the volume was attached, after its requests have drained. With an
  // `attachment_number`, any other attachment of the volume stays.
  void remove(const std::string& volume_id, std::optional<std::uint64_t> attachment_number,
              absl::AnyInvocable<void(Result<bool>)> on_done);
  [[nodiscard]] std::vector<ExportedVolume> list() const;
  // Before the process exits: stores what has changed, and blocks briefly to settle the volumes.
  void stop_exports();
  // Instead of stop_exports(): keeps the connections and their requests for the next process.
  std::vector<SuspendedExport> suspend_exports(PayloadWriter& payloads);
  // Adds the data that suspend_exports() would add now. The exports keep serving.
  void collect_payloads(PayloadWriter& payloads);
  void register_metrics(MetricsEndpoint& endpoint) {
    for (const auto& thread : threads_) thread->register_metrics(endpoint);
  }

 private:
  struct Entry {
    pb::AttachmentDocument attachment;
    ExportThread::ExportId export_id = 0;
    std::size_t thread_index = 0;
    bool is_unserved = false;  // See EndpointAddress. It is neither stored nor suspended.
  };
  using StatusCallback = AttachedVolume::WriteCallback;
  struct ExportCall {
    explicit ExportCall(Runtime& runtime) : timer(runtime) {}
    StatusCallback on_done;
    Timer timer;
  };
  using EntryMap = std::map<std::string, Entry>;

  Result<ExportedVolume> save_and_export(pb::AttachmentDocument attachment,
                                         std::optional<FrontEndProtocol> protocol);
  Result<ExportedVolume> save_entry(const std::string& volume_id);
  void save_after_refresh(const std::string& volume_id,
                          absl::AnyInvocable<void(Result<ExportedVolume>)> on_done);
  // Returns a completion for an export's thread. `on_done` runs on the main loop, with
  // DEADLINE_EXCEEDED if that completion does not run within `timeout`.
  StatusCallback start_export_call(Duration timeout, StatusCallback on_done);
  void wait_for_device(const Entry& entry,
                       absl::AnyInvocable<void(Result<ExportedVolume>)> on_done);
  [[nodiscard]] Status check_unused(const Entry& entry) const;
  [[nodiscard]] std::set<std::uint32_t> list_device_numbers() const;
  void remove_if_ended(const Entry& entry, absl::AnyInvocable<void(Result<bool>)> on_done);
  Status start_export(const pb::AttachmentDocument& attachment,
                      SuspendedExport* suspended = nullptr, bool is_unserved = false);
  void keep_unserved_device(const pb::AttachmentDocument& attachment);
  Result<ExportedVolume> serve_kept_device(EntryMap::iterator entry,
                                           pb::AttachmentDocument attachment);
  void stop_export(EntryMap::iterator entry, VolumeExport::DrainReason reason,
                   Duration drain_timeout, Callback on_stopped);
  VolumeHandlers make_handlers(const std::string& volume_id, ExportThread::ExportId export_id);
  Entry* find_entry(const std::string& volume_id, ExportThread::ExportId export_id);
  void save_later(const std::string& volume_id);
  void save_next_config();
  void save_remaining_configs();
  Status save_config(const std::string& volume_id);
  [[nodiscard]] ExportedVolume describe(const pb::AttachmentDocument& attachment) const;

  EventLoop& loop_;
  AttachmentStore store_;
  const std::uint64_t lock_id_;
  std::filesystem::path socket_directory_;
  DeviceNumbers device_numbers_;
  DeviceRecords device_records_{socket_directory_ / "devices"};
  SealingKey sealing_key_;
  EntryMap entries_;
  // Callbacks that wait for the drain of a volume, by volume id.
  std::map<std::string, std::vector<Callback>> draining_;
  std::map<std::uint64_t, ExportCall> export_calls_;
  std::uint64_t last_export_call_id_ = 0;
  std::set<std::string> unsaved_ids_;
  std::string last_saved_id_;  // Also if that attempt failed.
  Timer save_timer_;
  ExportThread::ExportId last_export_id_ = 0;
  std::vector<std::size_t> export_counts_;  // By thread.
  std::vector<std::unique_ptr<ExportThread>> threads_;
};

}  // namespace bulkhead
