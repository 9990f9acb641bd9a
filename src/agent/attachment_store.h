#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

struct StoredAttachments {
  std::vector<pb::AttachmentDocument> attachments;
  bool has_skipped_file = false;
};

// The agent's durable state: one owner-only JSON file per attachment. Calls block on the disk.
class AttachmentStore {
 public:
  // Creates `directory` if need be, and locks it against a second agent.
  static Result<AttachmentStore> open(const std::filesystem::path& directory);

  // Equal for the processes that take this lock until the host reboots. 0 if it is unknown.
  [[nodiscard]] std::uint64_t compute_lock_id() const;
  // Logs and skips a file that it cannot use, so that the other volumes are still served.
  [[nodiscard]] Result<StoredAttachments> load_all() const;
  [[nodiscard]] Status save(const pb::AttachmentDocument& attachment) const;
  // A failure leaves the file in place.
  [[nodiscard]] Status remove(const std::string& id) const;

 private:
  AttachmentStore(std::filesystem::path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path get_path(const std::string& id) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

// Creates `directory` as owner-only unless it exists, and takes an exclusive lock on its file
// `lock_name` that lasts as long as the returned descriptor.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory,
                                      const std::string& lock_name);

}  // namespace bulkhead
