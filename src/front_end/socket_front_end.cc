#include "front_end/socket_front_end.h"

#include <sys/stat.h>
#include <unistd.h>

#include "io/socket_listener.h"

namespace bulkhead {

Status SocketFrontEnd::open_listener() {
  BULKHEAD_ASSIGN_OR_RETURN(socket, open_unix_listener(socket_path_));
  listener_ = start_accepting(make_unix_address(socket_path_), std::move(socket));
  return {};
}

Status SocketFrontEnd::create_endpoint() {
  BULKHEAD_RETURN_IF_ERROR(open_listener());
  return share_with_directory_group(socket_path_);
}

void SocketFrontEnd::release_endpoint(SuspendedExport& suspended) {
  suspended.listener = listener_->release_socket();
  suspended.state.set_socket_path(socket_path_);
}

Status SocketFrontEnd::adopt_endpoint(SuspendedExport& suspended) {
  Status status;
  if (!is_same_socket_path(socket_path_, suspended.state.socket_path())) status = open_listener();
  if (!status.ok()) socket_path_ = suspended.state.socket_path();
  if (listener_ == nullptr) {
    listener_ = start_accepting(make_unix_address(socket_path_), std::move(suspended.listener));
  }
  status.Update(share_with_directory_group(socket_path_));
  return status;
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

}  // namespace bulkhead
