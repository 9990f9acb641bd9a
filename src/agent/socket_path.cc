#include "agent/socket_path.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "common/file_descriptor.h"
#include "http/message.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxSocketPathLength = sizeof(sockaddr_un::sun_path) - 1;
constexpr std::size_t kShortNameDigestSize = 8;

std::filesystem::path get_short_socket_path(const std::filesystem::path& directory,
                                            const std::string& volume_id) {
  const std::string digest = compute_sha256(volume_id).substr(0, kShortNameDigestSize);
  return directory / (absl::BytesToHexString(digest) + ".sock");
}

}  // namespace

Status check_socket_directory(const std::filesystem::path& directory) {
  const std::size_t length = get_short_socket_path(directory, "").native().size();
  if (length <= kMaxSocketPathLength) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "socket_directory {} is too long for Unix sockets, whose paths are limited to "
                    "{} bytes; shorten it by {} bytes",
                    directory.string(), kMaxSocketPathLength, length - kMaxSocketPathLength);
}

std::filesystem::path get_nbd_socket_path(const std::filesystem::path& directory,
                                          const std::string& volume_id) {
  std::filesystem::path path = directory / (volume_id + ".sock");
  // The prefix keeps an id from naming control.sock.
  if (volume_id.starts_with("vol-") && path.native().size() <= kMaxSocketPathLength) return path;
  return get_short_socket_path(directory, volume_id);
}

Status share_with_directory_group(const std::filesystem::path& socket_path) {
  struct stat directory {};
  if (::stat(socket_path.parent_path().c_str(), &directory) == 0 &&
      ((directory.st_mode & S_ISGID) == 0 || ::chmod(socket_path.c_str(), 0660) == 0)) {
    return {};
  }
  return make_system_error(errno, "cannot set the mode of {}", socket_path.string());
}

std::string format_nbd_uri(const std::filesystem::path& socket_path) {
  return "nbd+unix:///?socket=" +
         absl::StrReplaceAll(encode_url_component(socket_path.native()), {{"%2F", "/"}});
}

}  // namespace bulkhead
