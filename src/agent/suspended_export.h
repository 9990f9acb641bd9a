#pragma once

#include <vector>

#include "front_end/front_end.h"

namespace bulkhead {

// Returns a socket in whose receive queue the exports wait. Unpacking empties the queue, so no copy
// of the socket can replay a write after a later one.
Result<FileDescriptor> pack_exports(const std::vector<SuspendedExport>& exports,
                                    PayloadWriter& payloads);
// Returns no export if another process has unpacked them. An unknown format leaves them queued.
Result<std::vector<SuspendedExport>> unpack_exports(const FileDescriptor& queue);

}  // namespace bulkhead
