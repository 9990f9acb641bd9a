#include "agent/attachment_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "client/attachment_document.h"
#include "common/files.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".json";

Result<pb::AttachmentDocument> load_attachment(const fs::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(json, read_secret_file(path));
  BULKHEAD_ASSIGN_OR_RETURN(attachment, parse_attachment_document(json));
  if (path.stem() != attachment.id()) {
    return make_error(StatusCode::kInvalidArgument, "it holds volume {}", attachment.id());
  }
  return attachment;
}

}  // namespace

Result<FileDescriptor> lock_directory(const fs::path& directory, const std::string& lock_name) {
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(directory));
  const fs::path path = directory / lock_name;
  FileDescriptor lock(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!lock.is_open()) return make_system_error(errno, "cannot open {}", path.string());
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return make_system_error(errno, "cannot lock {}", path.string());
  return make_error(StatusCode::kFailedPrecondition,
                    "another agent is using {}; stop it, or configure another directory",
                    directory.string());
}

Result<AttachmentStore> AttachmentStore::open(const fs::path& directory) {
  BULKHEAD_ASSIGN_OR_RETURN(lock, lock_directory(directory, "state.lock"));
  return AttachmentStore(directory, std::move(lock));
}

std::uint64_t AttachmentStore::compute_lock_id() const {
  const Result<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  struct stat attributes {};
  if (!boot_id.ok() || ::fstat(lock_.get(), &attributes) != 0) return 0;
  const std::string digest =
      compute_sha256(fmt::format("{} {} {}", *boot_id, attributes.st_dev, attributes.st_ino));
  std::uint64_t lock_id = 0;
  std::memcpy(&lock_id, digest.data(), sizeof lock_id);
  return lock_id;
}

Result<StoredAttachments> AttachmentStore::load_all() const {
  StoredAttachments stored;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().extension() != kExtension) continue;
    Result<pb::AttachmentDocument> attachment = load_attachment(entry->path());
    if (attachment.ok()) {
      stored.attachments.push_back(*std::move(attachment));
    } else {
      stored.has_skipped_file = true;
      spdlog::error("skipping {} (attach its volume again to replace it): {}",
                    entry->path().string(), get_message(attachment.status()));
    }
  }
  if (error) return make_system_error(error.value(), "cannot list {}", directory_.string());
  std::ranges::sort(stored.attachments, {}, &pb::AttachmentDocument::id);
  return stored;
}

Status AttachmentStore::save(const pb::AttachmentDocument& attachment) const {
  return write_file_atomically(get_path(attachment.id()), format_attachment_document(attachment));
}

Status AttachmentStore::remove(const std::string& id) const {
  const fs::path path = get_path(id);
  std::error_code error;
  fs::remove(path, error);
  if (error) return make_system_error(error.value(), "cannot remove {}", path.string());
  // If a crash brings the file back, the agent serves the attachment again until it has ended.
  if (const Status status = sync_parent_directory(path); !status.ok()) {
    spdlog::warn("removed {}, but not durably: {}", path.string(), get_message(status));
  }
  return {};
}

fs::path AttachmentStore::get_path(const std::string& id) const {
  return directory_ / (id + std::string(kExtension));
}

}  // namespace bulkhead
