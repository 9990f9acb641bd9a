#pragma once

#include <vector>

#include "common/file_descriptor.h"
#include "common/types.h"
#include "protocol/payload_file.h"

namespace bulkhead {

// An export on its way from one agent process to the next.
struct SuspendedExport {
  pb::SavedExport state;
  FileDescriptor listener{};
  std::vector<std::vector<FileDescriptor>> descriptors;  // Of each of the state's connections.
  PayloadReader payloads{};                              // Only in the next process.
};

// The endpoint of one protocol, at which clients reach a volume. It adds a FrontEndConnection to
// the VolumeServer for each of them. Destroying it leaves the connections.
class FrontEnd {
 public:
  virtual ~FrontEnd() = default;

  virtual Status create_endpoint() = 0;
  // `on_done` runs once clients can use the endpoint, or with the reason why they cannot.
  virtual void wait_for_endpoint(absl::AnyInvocable<void(const Status&)> on_done) { on_done({}); }
  // Stops adding connections, and removes the endpoint unless it outlives the process.
  virtual void close_endpoint() = 0;
  // Removes one that does, after close_endpoint() at the end of the attachment. The front end must
  // exist until `on_removed` has returned.
  virtual void remove_endpoint(Callback on_removed) { on_removed(); }
  // Stops adding connections, and moves the endpoint into `suspended`.
  virtual void release_endpoint(SuspendedExport& suspended) = 0;
  // Instead of create_endpoint(). After an error it still serves the inherited endpoint.
  virtual Status adopt_endpoint(SuspendedExport& suspended) = 0;
  // Adds a connection that continues `saved`. It takes no request before resume_requests().
  virtual void restore_connection(const pb::SavedConnection& saved,
                                  std::vector<FileDescriptor> descriptors,
                                  const PayloadReader& payloads) = 0;
};

}  // namespace bulkhead
