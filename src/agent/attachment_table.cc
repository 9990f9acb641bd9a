#include "agent/attachment_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <latch>

#include "agent/agent_key.h"
#include "agent/socket_path.h"
#include "client/attachment_document.h"
#include "ublk/host_devices.h"

namespace bulkhead {
namespace {

using DrainReason = VolumeExport::DrainReason;

// A degraded volume holds its writes indefinitely. They were never acknowledged, so may be dropped.
constexpr Duration kDrainTimeout = std::chrono::seconds(5);
// Every volume of the host waits for the exit, so a stalled one must not prolong it.
constexpr Duration kExitTimeout = std::chrono::milliseconds(500);
// Below the timeout of AgentClient.
constexpr Duration kDeviceTimeout = std::chrono::seconds(25);
// A stored config only saves a call to the controller after a restart, so it is not urgent.
constexpr Duration kSaveInterval = std::chrono::milliseconds(5);
constexpr Duration kSaveRetryInterval = std::chrono::seconds(1);

}  // namespace

AttachmentTable::AttachmentTable(EventLoop& loop, AttachmentStore store,
                                 std::filesystem::path socket_directory,
                                 std::vector<IoContext> thread_contexts,
                                 const SealingKey& sealing_key)
    : loop_(loop),
      store_(std::move(store)),
      lock_id_(store_.compute_lock_id()),
      socket_directory_(std::move(socket_directory)),
      device_numbers_(loop, lock_id_),
      sealing_key_(sealing_key),
      save_timer_(loop),
      export_counts_(thread_contexts.size()) {
  for (IoContext& context : thread_contexts) {
    threads_.push_back(std::make_unique<ExportThread>(std::move(context), lock_id_, sealing_key));
  }
}

void AttachmentTable::restore(const StoredAttachments& stored,
                              std::vector<SuspendedExport> suspended_exports) {
  const auto restore_export = [this](const pb::AttachmentDocument& attachment,
                                     SuspendedExport* suspended) {
    if (const Status status = start_export(attachment, suspended); !status.ok()) {
      spdlog::error("cannot export volume {}: {}", attachment.id(), get_message(status));
      keep_unserved_device(attachment);
    }
  };
  for (SuspendedExport& suspended : suspended_exports) {
    restore_export(pb::AttachmentDocument(suspended.state.attachment()), &suspended);
  }
  for (const auto& [id, entry] : entries_) unsaved_ids_.insert(id);
  for (const pb::AttachmentDocument& attachment : stored.attachments) {
    const auto entry = entries_.find(attachment.id());
    if (entry == entries_.end()) {
      restore_export(attachment, nullptr);
    } else if (entry->second.attachment.SerializeAsString() == attachment.SerializeAsString()) {
      unsaved_ids_.erase(attachment.id());
    }
  }
  for (const pb::AttachmentDocument& attachment : device_records_.load_records()) {
    if (!entries_.contains(attachment.id())) keep_unserved_device(attachment);
    if (!entries_.contains(attachment.id())) device_records_.remove_record(attachment.id());
  }
  // A skipped file may name any of them.
  if (!stored.has_skipped_file) device_numbers_.remove_other_devices(list_device_numbers());
  save_timer_.start(kSaveInterval, [this] { save_next_config(); });
}

// The device may have a user with buffered writes, so only the end of its attachment removes it.
void AttachmentTable::keep_unserved_device(const pb::AttachmentDocument& attachment) {
  if (attachment.protocol() != pb::AttachmentDocument::UBLK ||
      std::ranges::count(ublk::list_device_numbers(), attachment.device_number()) == 0) {
    return;
  }
  spdlog::error("the requests of {} wait until volume {} can be exported or is detached",
                ublk::get_device_path(attachment.device_number()), attachment.id());
  start_export(attachment, nullptr, /*is_unserved=*/true).IgnoreError();  // It cannot fail.
}

// `attachment` repeats that of `entry`, perhaps with a key that this agent can unseal.
Result<ExportedVolume> AttachmentTable::serve_kept_device(EntryMap::iterator entry,
                                                          pb::AttachmentDocument attachment) {
  BULKHEAD_RETURN_IF_ERROR(check_data_key(attachment, sealing_key_));
  const pb::AttachmentDocument& kept = entry->second.attachment;
  attachment.set_protocol(kept.protocol());
  attachment.set_device_number(kept.device_number());
  attachment.set_socket_name(kept.socket_name());
  BULKHEAD_RETURN_IF_ERROR(store_.save(attachment));
  stop_export(entry, DrainReason::kExit, Duration::zero(), [] {});
  BULKHEAD_RETURN_IF_ERROR(start_export(attachment));
  return describe(attachment);
}

void AttachmentTable::add(const pb::AttachmentDocument& attachment,
                          std::optional<FrontEndProtocol> protocol,
                          absl::AnyInvocable<void(Result<ExportedVolume>)> on_done) {
  const auto draining = draining_.find(attachment.id());
  if (draining != draining_.end()) {
    draining->second.emplace_back(
        [this, attachment, protocol, on_done = std::move(on_done)]() mutable {
          add(attachment, protocol, std::move(on_done));
        });
    return;
  }
  const bool was_exported = entries_.contains(attachment.id());
  Result<ExportedVolume> volume = save_and_export(attachment, protocol);
  if (volume.ok() && !volume->device_path.empty()) {
    return wait_for_device(entries_.at(attachment.id()), std::move(on_done));
  }
  if (!volume.ok() || !was_exported) return on_done(std::move(volume));
  save_after_refresh(attachment.id(), std::move(on_done));
}

// After an error the attachment stays, and its export keeps trying.
void AttachmentTable::wait_for_device(const Entry& entry,
                                      absl::AnyInvocable<void(Result<ExportedVolume>)> on_done) {
  auto on_live = [this, volume_id = entry.attachment.id(),
                  path = ublk::get_device_path(entry.attachment.device_number()),
                  on_done = std::move(on_done)](const Status& status) mutable {
    if (status.ok()) return save_after_refresh(volume_id, std::move(on_done));
    on_done(make_error(StatusCode::kUnavailable, "{} is not ready: {}", path, get_message(status)));
  };
  threads_[entry.thread_index]->wait_for_endpoint(
      entry.export_id, start_export_call(kDeviceTimeout, std::move(on_live)));
}

// A hand-back's attachment number must be durable before the reply. The export has posted it to
// `loop_` by now, so the entry has it when this callback runs.
void AttachmentTable::save_after_refresh(const std::string& volume_id,
                                         absl::AnyInvocable<void(Result<ExportedVolume>)> on_done) {
  loop_.post([this, volume_id, on_done = std::move(on_done)]() mutable {
    on_done(save_entry(volume_id));
  });
}

void AttachmentTable::refresh(const std::string& volume_id,
                              absl::AnyInvocable<void(Result<ExportedVolume>)> on_done) {
  const auto found = entries_.find(volume_id);
  if (found == entries_.end()) {
    return on_done(
        make_error(StatusCode::kFailedPrecondition, "volume {} is not attached", volume_id));
  }
  auto on_refreshed = [this, volume_id, export_id = found->second.export_id,
                       on_done = std::move(on_done)](const Status& status) mutable {
    const Entry* entry = find_entry(volume_id, export_id);
    if (!status.ok() || entry == nullptr) {
      return on_done(make_error(StatusCode::kUnavailable, "cannot refresh volume {}: {}", volume_id,
                                status.ok() ? "its export has stopped" : get_message(status)));
    }
    // Only one segment may have heard of the attachment number.
    threads_[entry->thread_index]->refresh_attachment(export_id, entry->attachment.config());
    save_after_refresh(volume_id, std::move(on_done));
  };
  threads_[found->second.thread_index]->refresh_config(
      found->second.export_id, start_export_call(kDrainTimeout, std::move(on_refreshed)));
}

Result<ExportedVolume> AttachmentTable::save_entry(const std::string& volume_id) {
  const auto entry = entries_.find(volume_id);
  if (entry == entries_.end()) {
    return make_error(StatusCode::kUnavailable, "the export of volume {} has stopped", volume_id);
  }
  BULKHEAD_RETURN_IF_ERROR(save_config(volume_id));
  return describe(entry->second.attachment);
}

Result<ExportedVolume> AttachmentTable::save_and_export(pb::AttachmentDocument attachment,
                                                        std::optional<FrontEndProtocol> protocol) {
  const std::string id = attachment.id();
  const pb::VolumeConfig& config = attachment.config();
  const auto existing = entries_.find(id);
  const pb::VolumeConfig& existing_config = existing != entries_.end()
                                                ? existing->second.attachment.config()
                                                : pb::VolumeConfig::default_instance();
  // A live migration changes the number of an attachment, and gives its peer the holder's.
  const bool is_same = config.attachment_secret() == existing_config.attachment_secret();
  if (!is_same &&
      std::pair(config.attachment_number(), config.change_count()) <
          std::pair(existing_config.attachment_number(), existing_config.change_count())) {
    return make_error(StatusCode::kFailedPrecondition,
                      "attachment {} of volume {} has ended; the current one is {}",
                      config.attachment_number(), id, existing_config.attachment_number());
  }
  if (is_same && protocol && protocol != existing->second.attachment.protocol()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} is attached through {}; detach it to change the protocol", id,
                      format_front_end_protocol(existing->second.attachment.protocol()));
  }
  for (const auto& thread : threads_) {
    thread->add_controllers(attachment.zone(),
                            {attachment.controllers().begin(), attachment.controllers().end()});
  }
  if (is_same && existing->second.is_unserved)
    return serve_kept_device(existing, std::move(attachment));
  if (is_same) {
    threads_[existing->second.thread_index]->refresh_attachment(existing->second.export_id, config);
    return describe(existing->second.attachment);
  }
  // The earlier attachment has ended, whatever becomes of this one.
  if (existing != entries_.end())
    stop_export(existing, DrainReason::kDetach, Duration::zero(), [] {});
  attachment.set_socket_name(derive_socket_name(attachment));
  attachment.set_protocol(protocol.value_or(pb::AttachmentDocument::NBD));
  Status status;
  if (protocol == pb::AttachmentDocument::UBLK) {
    const Result<std::uint32_t> number = device_numbers_.draw_number(list_device_numbers());
    attachment.set_device_number(number.value_or(0));
    status = number.status();
  }
  if (status.ok()) status = store_.save(attachment);
  if (status.ok()) status = start_export(attachment);
  if (!status.ok()) {
    status.Update(store_.remove(id));
    return status;
  }
  spdlog::info("attached volume {}", id);
  return describe(attachment);
}

std::set<std::uint32_t> AttachmentTable::list_device_numbers() const {
  std::set<std::uint32_t> numbers;
  for (const auto& [id, entry] : entries_) numbers.insert(entry.attachment.device_number());
  return numbers;
}

Status AttachmentTable::check_unused(const Entry& entry) const {
  const pb::AttachmentDocument& attachment = entry.attachment;
  std::optional<std::string> user;
  if (attachment.protocol() == pb::AttachmentDocument::UBLK) {
    user = ublk::find_device_user(attachment.device_number());
  } else if (const std::size_t count = threads_[entry.thread_index]->count_clients(entry.export_id);
             count > 0) {
    user = fmt::format("{} {} connection{}", count,
                       attachment.protocol() == pb::AttachmentDocument::NBD ? "NBD" : "vhost-user",
                       count == 1 ? "" : "s");
  }
  if (!user) return {};
  return make_error(StatusCode::kFailedPrecondition, "volume {} is in use by {}", attachment.name(),
                    *user);
}

void AttachmentTable::settle(const std::string& volume_id,
                             absl::AnyInvocable<void(Result<bool>)> on_done) {
  const auto entry = entries_.find(volume_id);
  if (entry == entries_.end()) return on_done(true);
  if (Status status = check_unused(entry->second); !status.ok()) return on_done(std::move(status));
  StatusCallback finish_call = start_export_call(
      kDrainTimeout,
      [on_done = std::move(on_done)](const Status& status) mutable { on_done(status.ok()); });
  threads_[entry->second.thread_index]->settle_export(
      entry->second.export_id,
      [finish_call = std::move(finish_call)]() mutable { finish_call(Status()); });
}

void AttachmentTable::query_data(const std::string& volume_id,
                                 absl::AnyInvocable<void(Result<bool>)> on_done) {
  constexpr Duration kQueryTimeout = std::chrono::seconds(25);
  const auto entry = entries_.find(volume_id);
  if (entry == entries_.end()) {
    return on_done(
        make_error(StatusCode::kFailedPrecondition, "volume {} is not attached", volume_id));
  }
  // The export's thread sets it before it posts a success.
  const auto has_data = std::make_shared<bool>();
  StatusCallback finish_call = start_export_call(
      kQueryTimeout, [has_data, on_done = std::move(on_done)](const Status& status) mutable {
        on_done(status.ok() ? Result<bool>(*has_data) : status);
      });
  threads_[entry->second.thread_index]->query_data(
      entry->second.export_id,
      [has_data, finish_call = std::move(finish_call)](const Result<bool>& result) mutable {
        *has_data = result.value_or(true);
        finish_call(result.status());
      });
}

AttachmentTable::StatusCallback AttachmentTable::start_export_call(Duration timeout,
                                                                   StatusCallback on_done) {
  const std::uint64_t call_id = ++last_export_call_id_;
  const auto finish_call = [this, call_id](const Status& status) {
    if (auto node = export_calls_.extract(call_id)) node.mapped().on_done(status);
  };
  ExportCall& call = export_calls_.try_emplace(call_id, loop_).first->second;
  call.on_done = std::move(on_done);
  call.timer.start(timeout, [finish_call] {
    finish_call(absl::DeadlineExceededError("neither its primary nor the controller has answered"));
  });
  return [this, finish_call](const Status& status) {
    loop_.post([finish_call, status] { finish_call(status); });
  };
}

// Until its handover, the destination of a live migration has the source's attachment number, and
// so had every earlier destination. The number then names only an attachment that has ended.
void AttachmentTable::remove_if_ended(const Entry& entry,
                                      absl::AnyInvocable<void(Result<bool>)> on_done) {
  auto on_refreshed = [this, volume_id = entry.attachment.id(), export_id = entry.export_id,
                       on_done = std::move(on_done)](const Status& status) mutable {
    if (status.ok()) return on_done(false);
    if (find_entry(volume_id, export_id) == nullptr) {
      if (entries_.contains(volume_id)) return on_done(true);  // A later one has replaced it.
    } else if (!absl::IsPermissionDenied(status)) {
      return on_done(make_error(StatusCode::kUnavailable,
                                "cannot tell whether the attachment of volume {} has ended: {}",
                                volume_id, get_message(status)));
    }
    remove(volume_id, std::nullopt, std::move(on_done));
  };
  threads_[entry.thread_index]->refresh_config(
      entry.export_id, start_export_call(kDrainTimeout, std::move(on_refreshed)));
}

void AttachmentTable::remove(const std::string& volume_id,
                             std::optional<std::uint64_t> attachment_number,
                             absl::AnyInvocable<void(Result<bool>)> on_done) {
  const auto entry = entries_.find(volume_id);
  if (entry == entries_.end()) {
    const auto draining = draining_.find(volume_id);
    if (draining == draining_.end()) return on_done(false);
    draining->second.emplace_back([on_done = std::move(on_done)]() mutable { on_done(true); });
    return;
  }
  if (attachment_number &&
      *attachment_number != entry->second.attachment.config().attachment_number()) {
    return on_done(false);
  }
  if (const pb::Attachment& attachment = entry->second.attachment.config().attachment();
      attachment_number && attachment.is_read_only() && attachment.has_peer() &&
      !attachment.peer().is_source()) {
    return remove_if_ended(entry->second, std::move(on_done));
  }
  if (Status status = store_.remove(volume_id); !status.ok()) return on_done(std::move(status));
  spdlog::info("detaching volume {}", volume_id);
  draining_[volume_id].emplace_back([on_done = std::move(on_done)]() mutable { on_done(true); });
  stop_export(entry, DrainReason::kDetach, kDrainTimeout, [this, volume_id] {
    loop_.post([this, volume_id] {
      auto waiters = draining_.extract(volume_id);
      for (Callback& waiter : waiters.mapped()) waiter();
    });
  });
}

std::vector<ExportedVolume> AttachmentTable::list() const {
  std::vector<ExportedVolume> volumes;
  volumes.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) volumes.push_back(describe(entry.attachment));
  return volumes;
}

Status AttachmentTable::start_export(const pb::AttachmentDocument& attachment,
                                     SuspendedExport* suspended, bool is_unserved) {
  if (!is_unserved) BULKHEAD_RETURN_IF_ERROR(check_data_key(attachment, sealing_key_));
  const auto thread_index =
      static_cast<std::size_t>(std::ranges::min_element(export_counts_) - export_counts_.begin());
  const ExportThread::ExportId export_id = ++last_export_id_;
  ExportThread& thread = *threads_[thread_index];
  VolumeHandlers handlers = make_handlers(attachment.id(), export_id);
  const EndpointAddress address{get_socket_path(socket_directory_, attachment),
                                get_device_identity(attachment, lock_id_), is_unserved};
  if (suspended != nullptr) {
    thread.resume_export(export_id, attachment, address, std::move(*suspended),
                         std::move(handlers));
  } else {
    BULKHEAD_RETURN_IF_ERROR(
        thread.add_export(export_id, attachment, address, std::move(handlers)));
  }
  ++export_counts_[thread_index];
  entries_[attachment.id()] = {attachment, export_id, thread_index, is_unserved};
  device_records_.save_record(attachment);
  return {};
}

// `on_stopped` runs on the export's thread.
void AttachmentTable::stop_export(EntryMap::iterator entry, DrainReason reason,
                                  Duration drain_timeout, Callback on_stopped) {
  const std::size_t thread_index = entry->second.thread_index;
  threads_[thread_index]->remove_export(entry->second.export_id, reason, drain_timeout,
                                        std::move(on_stopped));
  --export_counts_[thread_index];
  if (reason == DrainReason::kDetach) device_records_.remove_record(entry->first);
  unsaved_ids_.erase(entry->first);
  entries_.erase(entry);
}

// The handlers run on the export's thread, and pass each event to the main loop.
VolumeHandlers AttachmentTable::make_handlers(const std::string& volume_id,
                                              ExportThread::ExportId export_id) {
  const auto handle_config = [this, volume_id, export_id](const pb::VolumeConfig& config) {
    loop_.post([this, volume_id, export_id, config] {
      Entry* entry = find_entry(volume_id, export_id);
      if (entry == nullptr) return;
      store_config(entry->attachment, config);
      save_later(volume_id);
    });
  };
  const auto handle_controllers = [this, volume_id,
                                   export_id](const std::vector<std::string>& addresses) {
    loop_.post([this, volume_id, export_id, addresses] {
      Entry* entry = find_entry(volume_id, export_id);
      if (entry == nullptr) return;
      entry->attachment.mutable_controllers()->Assign(addresses.begin(), addresses.end());
      save_later(volume_id);
    });
  };
  const auto handle_end = [this, volume_id, export_id](const Status& reason) {
    loop_.post([this, volume_id, export_id, reason] {
      if (find_entry(volume_id, export_id) == nullptr) return;
      spdlog::warn("dropping volume {}: {}", volume_id, get_message(reason));
      remove(volume_id, std::nullopt, [](const Result<bool>& result) {
        if (!result.ok()) spdlog::error("{}", get_message(result.status()));
      });
    });
  };
  return {.on_config_changed = handle_config,
          .on_controllers_changed = handle_controllers,
          .on_ended = handle_end};
}

AttachmentTable::Entry* AttachmentTable::find_entry(const std::string& volume_id,
                                                    ExportThread::ExportId export_id) {
  const auto found = entries_.find(volume_id);
  return found != entries_.end() && found->second.export_id == export_id ? &found->second : nullptr;
}

void AttachmentTable::save_later(const std::string& volume_id) {
  unsaved_ids_.insert(volume_id);
  if (!save_timer_.is_pending()) save_next_config();
}

// Saves one at a time, so that control calls are answered while many volumes fail over.
void AttachmentTable::save_next_config() {
  if (unsaved_ids_.empty()) return;
  // In turns, so that a file that cannot be written does not hold up the others.
  const auto next = unsaved_ids_.upper_bound(last_saved_id_);
  last_saved_id_ = next != unsaved_ids_.end() ? *next : *unsaved_ids_.begin();
  const Duration delay = save_config(last_saved_id_).ok() ? kSaveInterval : kSaveRetryInterval;
  save_timer_.start(delay, [this] { save_next_config(); });
}

void AttachmentTable::save_remaining_configs() {
  for (const std::string& id : std::set(unsaved_ids_)) save_config(id).IgnoreError();
}

Status AttachmentTable::save_config(const std::string& volume_id) {
  const Entry& entry = entries_.at(volume_id);
  device_records_.save_record(entry.attachment);
  Status status = entry.is_unserved ? Status() : store_.save(entry.attachment);
  if (status.ok()) {
    unsaved_ids_.erase(volume_id);
  } else {
    spdlog::warn("cannot store the config of volume {}: {}", volume_id, get_message(status));
  }
  return status;
}

void AttachmentTable::stop_exports() {
  save_remaining_configs();
  const auto latch = std::make_shared<std::latch>(std::ssize(entries_));
  while (!entries_.empty()) {
    stop_export(entries_.begin(), DrainReason::kExit, kExitTimeout,
                [latch] { latch->count_down(); });
  }
  latch->wait();
}

void AttachmentTable::collect_payloads(PayloadWriter& payloads) {
  for (const auto& thread : threads_) thread->collect_payloads(payloads);
}

std::vector<SuspendedExport> AttachmentTable::suspend_exports(PayloadWriter& payloads) {
  save_remaining_configs();
  std::vector<std::future<SuspendedExport>> results;
  results.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) {
    if (entry.is_unserved) continue;
    results.push_back(threads_[entry.thread_index]->suspend_export(entry.export_id, payloads));
  }
  std::vector<SuspendedExport> exports;
  exports.reserve(results.size());
  for (auto& result : results) exports.push_back(result.get());
  return exports;
}

ExportedVolume AttachmentTable::describe(const pb::AttachmentDocument& attachment) const {
  const std::filesystem::path socket_path = get_socket_path(socket_directory_, attachment);
  const FrontEndProtocol protocol = attachment.protocol();
  return {.id = attachment.id(),
          .name = attachment.name(),
          .zone = attachment.zone(),
          .nbd_uri = protocol == pb::AttachmentDocument::NBD ? format_nbd_uri(socket_path) : "",
          .vhost_user_socket =
              protocol == pb::AttachmentDocument::VHOST_USER_BLK ? socket_path.string() : "",
          .device_path = protocol == pb::AttachmentDocument::UBLK
                             ? ublk::get_device_path(attachment.device_number())
                             : "",
          .attachment_number = attachment.config().attachment_number()};
}

}  // namespace bulkhead
