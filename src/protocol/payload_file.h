#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "common/buffer.h"
#include "common/file_descriptor.h"
#include "common/status.h"
#include "protocol/saved_state.pb.h"

namespace bulkhead {

// A payload file that this process has inherited. Each of its payloads shares the ownership.
struct PayloadMapping {
  FileDescriptor file;
  std::span<std::uint8_t> content;
};

// Collects the data of requests and replies in a memory file, for the next agent process. A buffer
// is written only once, so most can be written before the pause of an upgrade begins.
class PayloadWriter {
 public:
  // Appends to `inherited` unless it is null, so that its payloads are neither copied nor freed.
  explicit PayloadWriter(std::shared_ptr<const PayloadMapping> inherited = nullptr);

  // Thread-safe. It keeps a reference to `payload`, and copies nothing.
  pb::SavedPayload add_payload(const Buffer& payload);
  // Writes the payloads that were added since the previous call.
  Status write_payloads();
  // Open after write_payloads() has succeeded.
  [[nodiscard]] const FileDescriptor& get_file() const {
    return inherited_ != nullptr ? inherited_->file : file_;
  }

 private:
  std::shared_ptr<const PayloadMapping> inherited_;
  std::mutex mutex_;
  // By address and size. The references in payloads_ prevent the reuse of an address.
  absl::flat_hash_map<std::pair<const std::uint8_t*, std::size_t>, std::uint64_t> offsets_;
  std::vector<Buffer> payloads_;  // In the order of the file.
  std::uint64_t total_size_ = 0;
  std::size_t written_count_ = 0;
  FileDescriptor file_;
};

// Maps such a file without copying it. Its memory is freed with the last payload.
class PayloadReader {
 public:
  static Result<PayloadReader> map_file(FileDescriptor file);

  [[nodiscard]] Buffer get_payload(const pb::SavedPayload& saved) const;
  [[nodiscard]] std::weak_ptr<const PayloadMapping> get_mapping() const { return mapping_; }

 private:
  std::shared_ptr<const PayloadMapping> mapping_;  // Null for an empty file.
};

}  // namespace bulkhead
