#include "agent/socket_path.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "http/message.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxSocketPathLength = sizeof(sockaddr_un::sun_path) - 1;
constexpr std::size_t kNameDigestSize = 8;

std::string compute_name(std::string_view input) {
  return absl::BytesToHexString(compute_sha256(input).substr(0, kNameDigestSize));
}

std::filesystem::path make_path(const std::filesystem::path& directory, const std::string& name) {
  return directory / (name + ".sock");
}

}  // namespace

Status check_socket_directory(const std::filesystem::path& directory) {
  const std::size_t length = make_path(directory, compute_name("")).native().size();
  if (length <= kMaxSocketPathLength) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "socket_directory {} is too long for Unix sockets, whose paths are limited to "
                    "{} bytes; shorten it by {} bytes",
                    directory.string(), kMaxSocketPathLength, length - kMaxSocketPathLength);
}

std::string derive_socket_name(const pb::AttachmentDocument& attachment) {
  return compute_name(fmt::format("socket {} {} {}", attachment.id(),
                                  attachment.config().attachment_number(),
                                  attachment.config().attachment_secret()));
}

std::filesystem::path get_nbd_socket_path(const std::filesystem::path& directory,
                                          const pb::AttachmentDocument& attachment) {
  if (!attachment.socket_name().empty()) return make_path(directory, attachment.socket_name());
  const std::string& volume_id = attachment.id();
  std::filesystem::path path = make_path(directory, volume_id);
  // The prefix keeps an id from naming control.sock.
  if (volume_id.starts_with("vol-") && path.native().size() <= kMaxSocketPathLength) return path;
  return make_path(directory, compute_name(volume_id));
}

bool is_same_socket_path(const std::filesystem::path& first, const std::filesystem::path& second) {
  std::error_code error;
  return first.filename() == second.filename() &&
         std::filesystem::equivalent(first.parent_path(), second.parent_path(), error);
}

Status share_with_directory_group(const std::filesystem::path& socket_path) {
  struct stat directory {};
  // An inherited socket may be older than the directory's group.
  if (::stat(socket_path.parent_path().c_str(), &directory) == 0 &&
      ((directory.st_mode & S_ISGID) == 0 ||
       (::chown(socket_path.c_str(), static_cast<uid_t>(-1), directory.st_gid) == 0 &&
        ::chmod(socket_path.c_str(), 0660) == 0))) {
    return {};
  }
  return make_system_error(errno, "cannot set the mode of {}", socket_path.string());
}

std::string format_nbd_uri(const std::filesystem::path& socket_path) {
  return "nbd+unix:///?socket=" +
         absl::StrReplaceAll(encode_url_component(socket_path.native()), {{"%2F", "/"}});
}

}  // namespace bulkhead
