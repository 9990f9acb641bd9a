#pragma once

#include <vector>

#include "common/file_descriptor.h"
#include "protocol/payload_file.h"

namespace bulkhead {

// An export on its way from one agent process to the next.
struct SuspendedExport {
  pb::SavedExport state;
  FileDescriptor listener;
  std::vector<FileDescriptor> sockets;  // One for each of the state's connections.
  PayloadReader payloads{};             // Set by unpack_exports().
};

// Returns a socket in whose receive queue the exports wait. Unpacking empties the queue, so no copy
// of the socket can replay a write after a later one.
Result<FileDescriptor> pack_exports(const std::vector<SuspendedExport>& exports,
                                    PayloadWriter& payloads);
// Returns no export if another process has unpacked them. An unknown format leaves them queued.
Result<std::vector<SuspendedExport>> unpack_exports(const FileDescriptor& queue);

}  // namespace bulkhead
