#pragma once

#include <vector>

#include "vhost_user/shared_mapping.h"

namespace bulkhead::vhost_user {

// A guest's memory, and the log of the pages that this process changes during a live migration. The
// guest supplies every address and length, and can change the content at any time.
class GuestMemory {
 public:
  // Both bound the part of the agent's address space that one client takes.
  static constexpr std::uint64_t kMaxSize = std::uint64_t{4} << 40;
  static constexpr std::uint64_t kMaxLogSize = std::uint64_t{4} << 30;

  // Replaces the regions, and so invalidates the results of find_client_range().
  Status map_regions(std::span<const MemoryRegion> regions,
                     std::span<const std::shared_ptr<FileDescriptor>> files);
  Status map_log(const FileDescriptor& file, FileRange range);
  // For another file of the same client. Its failure counts as this memory's.
  Result<std::unique_ptr<SharedMapping>> map_file(const FileDescriptor& file, FileRange range);
  void release_page_tables() const;
  void set_logging(bool is_enabled) { is_logging_ = is_enabled; }

  // Whether writes can be made and logged.
  [[nodiscard]] bool is_ready() const { return !regions_.empty() && (!is_logging_ || log_); }
  // An access has reached no memory, or a change could not be logged. This is final.
  [[nodiscard]] bool has_failed() const;

  [[nodiscard]] bool contains_range(std::uint64_t address, std::uint64_t length) const;
  // Both return false if the range is not within the regions, or if has_failed().
  [[nodiscard]] bool read_bytes(std::uint64_t address, std::span<std::uint8_t> bytes) const;
  [[nodiscard]] bool write_bytes(std::uint64_t address, std::span<const std::uint8_t> bytes);
  // Call it after a write through find_client_range().
  void log_write(std::uint64_t address, std::uint64_t length);
  // Like log_write(), it does nothing while the logging is off.
  void log_all_pages();
  [[nodiscard]] bool has_log() const { return log_ != nullptr; }

  // Null unless the range of the client's address space is within one region.
  [[nodiscard]] std::uint8_t* find_client_range(std::uint64_t address, std::uint64_t length) const;

 private:
  struct MappedRegion {
    std::uint64_t guest_address = 0;
    std::uint64_t client_address = 0;
    std::unique_ptr<SharedMapping> mapping;
  };

  // Passes each region's part of the range, and its offset in the range.
  template <typename Function>
  bool visit_parts(std::uint64_t address, std::uint64_t length, Function visit_part) const;

  std::atomic<bool> has_failed_ = false;
  std::vector<MappedRegion> regions_;
  std::unique_ptr<SharedMapping> log_;
  bool is_logging_ = false;
};

}  // namespace bulkhead::vhost_user
