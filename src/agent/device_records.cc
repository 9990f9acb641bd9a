#include "agent/device_records.h"

#include <spdlog/spdlog.h>

namespace bulkhead {
namespace {

void log_record_error(const Status& status) {
  if (!status.ok()) spdlog::warn("cannot keep the ublk devices' records: {}", get_message(status));
}

}  // namespace

Status DeviceRecords::open_store() {
  if (store_) return {};
  BULKHEAD_ASSIGN_OR_RETURN(store, AttachmentStore::open(directory_));
  store_.emplace(std::move(store));
  return {};
}

std::vector<pb::AttachmentDocument> DeviceRecords::load_records() {
  std::error_code error;
  if (!std::filesystem::exists(directory_, error)) return {};
  const Status status = open_store();
  Result<StoredAttachments> stored = status.ok() ? store_->load_all() : status;
  log_record_error(stored.status());
  return stored.ok() ? std::move(stored->attachments) : std::vector<pb::AttachmentDocument>();
}

void DeviceRecords::save_record(const pb::AttachmentDocument& attachment) {
  if (attachment.protocol() != pb::AttachmentDocument::UBLK) return;
  const Status status = open_store();
  log_record_error(status.ok() ? store_->save(attachment) : status);
}

void DeviceRecords::remove_record(const std::string& id) {
  if (store_) log_record_error(store_->remove(id));
}

}  // namespace bulkhead
