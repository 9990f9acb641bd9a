#include "vhost_user/guest_memory.h"

#include <algorithm>
#include <cstring>

namespace bulkhead::vhost_user {

Status GuestMemory::map_regions(std::span<const MemoryRegion> regions,
                                std::span<const std::shared_ptr<FileDescriptor>> files) {
  std::vector<MappedRegion> mapped;
  std::uint64_t total_size = 0;
  for (const MemoryRegion& region : regions) {
    if (region.size > kMaxSize - total_size || region.guest_address > ~region.size) {
      return make_error(StatusCode::kInvalidArgument,
                        "the memory region at {:#x} with size {} overflows, or raises the total "
                        "above {} bytes",
                        region.guest_address, region.size, kMaxSize);
    }
    total_size += region.size;
    BULKHEAD_ASSIGN_OR_RETURN(mapping,
                              map_file(*files[mapped.size()], {region.size, region.file_offset}));
    mapped.push_back({region.guest_address, region.client_address, std::move(mapping)});
  }
  regions_ = std::move(mapped);
  return {};
}

Status GuestMemory::map_log(const FileDescriptor& file, FileRange range) {
  if (range.size > kMaxLogSize) {
    return make_error(StatusCode::kInvalidArgument, "the dirty log's size {} exceeds {} bytes",
                      range.size, kMaxLogSize);
  }
  BULKHEAD_ASSIGN_OR_RETURN(mapping, map_file(file, range));
  log_ = std::move(mapping);
  return {};
}

Result<std::unique_ptr<SharedMapping>> GuestMemory::map_file(const FileDescriptor& file,
                                                             FileRange range) {
  return SharedMapping::map_file(file, range, has_failed_);
}

void GuestMemory::release_page_tables() const {
  for (const MappedRegion& region : regions_) region.mapping->release_page_tables();
}

// The fence also keeps the compiler from reading the guest's memory again in place of a copy.
bool GuestMemory::has_failed() const {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return has_failed_.load(std::memory_order_relaxed);
}

template <typename Function>
bool GuestMemory::visit_parts(std::uint64_t address, std::uint64_t length,
                              Function visit_part) const {
  for (std::uint64_t offset = 0; offset < length;) {
    const auto region = std::ranges::find_if(regions_, [&](const MappedRegion& candidate) {
      return address - candidate.guest_address < candidate.mapping->get_bytes().size();
    });
    if (region == regions_.end()) return false;
    const std::span rest = region->mapping->get_bytes().subspan(address - region->guest_address);
    const std::span part = rest.first(std::min(rest.size(), length - offset));
    visit_part(part, offset);
    address += part.size();
    offset += part.size();
  }
  return true;
}

bool GuestMemory::contains_range(std::uint64_t address, std::uint64_t length) const {
  return visit_parts(address, length, [](std::span<std::uint8_t>, std::uint64_t) {});
}

bool GuestMemory::read_bytes(std::uint64_t address, std::span<std::uint8_t> bytes) const {
  const auto copy_part = [&](std::span<std::uint8_t> part, std::uint64_t offset) {
    std::memcpy(&bytes[offset], part.data(), part.size());
  };
  return !has_failed() && visit_parts(address, bytes.size(), copy_part) && !has_failed();
}

bool GuestMemory::write_bytes(std::uint64_t address, std::span<const std::uint8_t> bytes) {
  const auto copy_part = [&](std::span<std::uint8_t> part, std::uint64_t offset) {
    std::memcpy(part.data(), &bytes[offset], part.size());
    log_write(address + offset, part.size());
  };
  return !has_failed() && visit_parts(address, bytes.size(), copy_part) && !has_failed();
}

void GuestMemory::log_write(std::uint64_t address, std::uint64_t length) {
  if (!is_logging_) return;
  const std::span log = log_ ? log_->get_bytes() : std::span<std::uint8_t>();
  const std::uint64_t first_page = address / kLogPageSize;
  const std::uint64_t last_page = first_page + (address % kLogPageSize + length - 1) / kLogPageSize;
  if (last_page / 8 >= log.size()) {
    has_failed_ = true;
    return;
  }
  for (std::uint64_t page = first_page; page <= last_page;) {
    const std::atomic_ref bits(log[page / 8]);
    if (page % 8 == 0 && last_page - page >= 7) {
      bits.store(0xff, std::memory_order_release);
      page += 8;
    } else {
      bits.fetch_or(1U << (page++ % 8), std::memory_order_release);
    }
  }
}

void GuestMemory::log_all_pages() {
  for (const MappedRegion& region : regions_) {
    log_write(region.guest_address, region.mapping->get_bytes().size());
  }
}

std::uint8_t* GuestMemory::find_client_range(std::uint64_t address, std::uint64_t length) const {
  for (const MappedRegion& region : regions_) {
    const std::span bytes = region.mapping->get_bytes();
    const std::uint64_t offset = address - region.client_address;
    if (offset < bytes.size() && length <= bytes.size() - offset) return &bytes[offset];
  }
  return nullptr;
}

}  // namespace bulkhead::vhost_user
