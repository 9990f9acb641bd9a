#include "agent/suspended_export.h"

#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <deque>

#include "client/attachment_document.h"
#include "common/types.h"
#include "io/descriptor_passing.h"

namespace bulkhead {
namespace {

namespace protobuf = google::protobuf;

// The first message has this text, a memory file with each export's SavedExport, and the payload
// file. The following messages carry each export's listener and then its descriptors.
constexpr std::string_view kFormatName = "bulkhead exports 3";
// For a state that release 0.4.0 can continue. Earlier releases wrote it without the attachment.
constexpr std::string_view kCompatibleFormatName = "bulkhead exports 2";
// Only release 0.4.0 writes it.
constexpr std::string_view kPieceFormatName = "bulkhead exports 2 with pieces";
constexpr std::string_view kContinuationText = "sockets";
constexpr int kFileBufferSize = 256 * kKiB;

std::string_view choose_format_name(const std::vector<SuspendedExport>& exports) {
  for (const SuspendedExport& entry : exports) {
    if (!is_usable_by_previous_release(entry.state.attachment())) return kFormatName;
    for (const pb::SavedConnection& connection : entry.state.connections()) {
      if (connection.is_piece_pending() || connection.has_piece_error() ||
          connection.is_read_header_sent()) {
        return kFormatName;
      }
    }
  }
  return kCompatibleFormatName;
}

bool has_descriptors(const SuspendedExport& entry) {
  return entry.state.attachment().protocol() != pb::AttachmentDocument::UBLK;
}

bool has_attachments(const FileDescriptor& file) {
  protobuf::io::FileInputStream input(file.get(), kFileBufferSize);
  pb::SavedExport first;
  const bool is_empty = !protobuf::util::ParseDelimitedFromZeroCopyStream(&first, &input, nullptr);
  ::lseek(file.get(), 0, SEEK_SET);
  return is_empty || first.has_attachment();
}

Result<FileDescriptor> write_states(const std::vector<SuspendedExport>& exports) {
  FileDescriptor file(::memfd_create("exports", MFD_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "cannot create a memory file");
  protobuf::io::FileOutputStream output(file.get(), kFileBufferSize);
  for (const SuspendedExport& entry : exports) {
    pb::SavedExport state = entry.state;
    for (int index = 0; has_descriptors(entry) && index < state.connections_size(); ++index) {
      state.mutable_connections(index)->set_further_descriptor_count(
          entry.descriptors[index].size() - 1);
    }
    protobuf::util::SerializeDelimitedToZeroCopyStream(state, &output);
  }
  if (!output.Flush()) return make_system_error(output.GetErrno(), "cannot write a memory file");
  ::lseek(file.get(), 0, SEEK_SET);
  return file;
}

Result<std::vector<SuspendedExport>> read_exports(std::deque<FileDescriptor> descriptors) {
  const auto take_descriptor = [&] {
    FileDescriptor descriptor = std::move(descriptors.front());
    descriptors.pop_front();
    return descriptor;
  };
  const FileDescriptor file = take_descriptor();
  BULKHEAD_ASSIGN_OR_RETURN(payloads, PayloadReader::map_file(take_descriptor()));
  protobuf::io::FileInputStream input(file.get(), kFileBufferSize);
  const Status mismatch =
      absl::DataLossError("the previous agent's saved exports do not match their descriptors");
  std::vector<SuspendedExport> exports;
  bool is_at_end = false;
  for (pb::SavedExport state;
       protobuf::util::ParseDelimitedFromZeroCopyStream(&state, &input, &is_at_end);) {
    SuspendedExport& entry = exports.emplace_back();
    entry.state = std::exchange(state, {});
    entry.payloads = payloads;
    if (!has_descriptors(entry)) {
      entry.descriptors.resize(entry.state.connections_size());
      continue;
    }
    if (descriptors.empty()) return mismatch;
    entry.listener = take_descriptor();
    for (const pb::SavedConnection& connection : entry.state.connections()) {
      if (connection.further_descriptor_count() >= descriptors.size()) return mismatch;
      auto& own = entry.descriptors.emplace_back(connection.further_descriptor_count() + 1);
      std::ranges::generate(own, take_descriptor);
    }
  }
  if (!is_at_end || !descriptors.empty()) return mismatch;
  return exports;
}

}  // namespace

Result<FileDescriptor> pack_exports(const std::vector<SuspendedExport>& exports,
                                    PayloadWriter& payloads) {
  BULKHEAD_RETURN_IF_ERROR(payloads.write_payloads());
  std::array<int, 2> pair{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, pair.data()) != 0) {
    return make_system_error(errno, "cannot create a socket pair");
  }
  const FileDescriptor sender(pair[0]);
  FileDescriptor queue(pair[1]);
  BULKHEAD_ASSIGN_OR_RETURN(file, write_states(exports));
  BULKHEAD_RETURN_IF_ERROR(send_descriptors(sender.get(), choose_format_name(exports),
                                            std::array{file.get(), payloads.get_file().get()}));
  std::vector<int> descriptors;
  for (const SuspendedExport& entry : exports) {
    if (has_descriptors(entry)) descriptors.push_back(entry.listener.get());
    for (const std::vector<FileDescriptor>& own : entry.descriptors) {
      for (const FileDescriptor& descriptor : own) descriptors.push_back(descriptor.get());
    }
  }
  for (std::span<const int> rest = descriptors; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), kMaxPassedDescriptorCount);
    BULKHEAD_RETURN_IF_ERROR(
        send_descriptors(sender.get(), kContinuationText, rest.first(count), MSG_DONTWAIT));
    rest = rest.subspan(count);
  }
  return queue;
}

Result<std::vector<SuspendedExport>> unpack_exports(const FileDescriptor& queue) {
  BULKHEAD_ASSIGN_OR_RETURN(first, receive_descriptors(queue.get(), MSG_PEEK | MSG_DONTWAIT));
  // A process that died while unpacking leaves only sockets, which are closed below.
  const bool is_complete = (first.text == kFormatName || first.text == kCompatibleFormatName ||
                            first.text == kPieceFormatName) &&
                           first.descriptors.size() == 2;
  if (!is_complete && !first.text.empty() && first.text != kContinuationText) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the previous agent saved its connections as {:?}, but this program reads "
                      "only {:?}; install that agent's version again, or stop and start the "
                      "service, which closes the connections",
                      first.text, kFormatName);
  }
  if (is_complete && !has_attachments(first.descriptors[0])) {
    return absl::FailedPreconditionError(
        "the previous agent is older than release 0.4.0; install 0.4.0 first, or stop and start "
        "the service, which closes the connections");
  }
  std::deque<FileDescriptor> descriptors;
  while (true) {
    BULKHEAD_ASSIGN_OR_RETURN(message, receive_descriptors(queue.get(), MSG_DONTWAIT));
    if (message.text.empty()) break;
    std::ranges::move(message.descriptors, std::back_inserter(descriptors));
  }
  if (!is_complete) return std::vector<SuspendedExport>();
  return read_exports(std::move(descriptors));
}

}  // namespace bulkhead
