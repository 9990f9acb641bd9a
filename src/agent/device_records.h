#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "agent/attachment_store.h"

namespace bulkhead {

// Copies of the attachments that have a ublk device, in a directory that lasts until the reboot, as
// the devices do. An agent that has lost its state learns from them when a device's attachment
// ends. Errors are only logged. Calls block.
class DeviceRecords {
 public:
  // The directory is created with the first record.
  explicit DeviceRecords(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::vector<pb::AttachmentDocument> load_records();
  // Ignores an attachment with another protocol.
  void save_record(const pb::AttachmentDocument& attachment);
  void remove_record(const std::string& id);

 private:
  Status open_store();

  const std::filesystem::path directory_;
  std::optional<AttachmentStore> store_;
};

}  // namespace bulkhead
