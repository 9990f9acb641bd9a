#include "agent/socket_path.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <sys/un.h>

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

std::filesystem::path get_socket_path(const std::filesystem::path& directory,
                                      const pb::AttachmentDocument& attachment) {
  if (!attachment.socket_name().empty()) return make_path(directory, attachment.socket_name());
  const std::string& volume_id = attachment.id();
  std::filesystem::path path = make_path(directory, volume_id);
  // The prefix keeps an id from naming control.sock.
  if (volume_id.starts_with("vol-") && path.native().size() <= kMaxSocketPathLength) return path;
  return make_path(directory, compute_name(volume_id));
}

std::string format_nbd_uri(const std::filesystem::path& socket_path) {
  return "nbd+unix:///?socket=" +
         absl::StrReplaceAll(encode_url_component(socket_path.native()), {{"%2F", "/"}});
}

}  // namespace bulkhead
