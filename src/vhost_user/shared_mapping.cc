#include "vhost_user/shared_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <mutex>

#include "front_end/cleanup_thread.h"

namespace bulkhead::vhost_user {
namespace {

constexpr std::size_t kReleaseStepSize = 8 * kMiB;

// The kernel sends SIGBUS to the thread that made the access, so the handler needs no lock.
constinit thread_local SharedMapping* first_mapping = nullptr;
struct sigaction previous_bus_action;

}  // namespace

Result<std::unique_ptr<SharedMapping>> SharedMapping::map_file(const FileDescriptor& file,
                                                               FileRange range,
                                                               std::atomic<bool>& has_failed) {
  static std::once_flag handler_flag;
  std::call_once(handler_flag, [] {
    struct sigaction action {};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(SIGBUS, &action, &previous_bus_action);
  });
  struct stat attributes {};
  struct statfs file_system {};
  // Only tmpfs and hugetlbfs have seals. A page fault in another file could block the thread.
  if (::fcntl(file.get(), F_GET_SEALS) < 0 || ::fstat(file.get(), &attributes) != 0 ||
      ::fstatfs(file.get(), &file_system) != 0) {
    return absl::InvalidArgumentError("shared memory must be a memfd, or in tmpfs or hugetlbfs");
  }
  const auto file_size = static_cast<std::uint64_t>(attributes.st_size);
  if (range.size == 0 || range.offset > file_size || range.size > file_size - range.offset) {
    return make_error(StatusCode::kInvalidArgument,
                      "offset {} with size {} is not a range of a memory file of {} bytes",
                      range.offset, range.size, file_size);
  }
  const auto page_size = static_cast<std::size_t>(file_system.f_bsize);
  const std::uint64_t start = round_down(range.offset, page_size);
  const std::uint64_t size = round_up(range.offset + range.size, page_size) - start;
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                         file.get(), static_cast<off_t>(start));
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map {} bytes", size);
  ::madvise(address, size, MADV_DONTDUMP);  // A core dump of the agent holds no guest's memory.
  const std::span pages(static_cast<std::uint8_t*>(address), size);
  return std::unique_ptr<SharedMapping>(new SharedMapping(
      pages, pages.subspan(range.offset - start, range.size), page_size, has_failed));
}

SharedMapping::SharedMapping(std::span<std::uint8_t> pages, std::span<std::uint8_t> bytes,
                             std::size_t page_size, std::atomic<bool>& has_failed)
    : pages_(pages),
      bytes_(bytes),
      page_size_(page_size),
      has_failed_(has_failed),
      next_(std::exchange(first_mapping, this)) {}

SharedMapping::~SharedMapping() {
  SharedMapping** link = &first_mapping;
  while (*link != this) link = &(*link)->next_;
  *link = next_;
  release_page_tables();
  schedule_cleanup_task([pages = pages_] { ::munmap(pages.data(), pages.size()); });
}

// In steps, because each may delay the other threads' changes of the address space.
void SharedMapping::release_page_tables() const {
  schedule_cleanup_task([pages = pages_, step = std::max(page_size_, kReleaseStepSize)] {
    for (std::size_t offset = 0; offset < pages.size(); offset += step) {
      ::madvise(&pages[offset], std::min(step, pages.size() - offset), MADV_DONTNEED);
    }
  });
}

void SharedMapping::handle_bus_error(int signal_number, siginfo_t* details, void*) {
  const bool is_fault = details->si_code > 0;  // Otherwise a process has sent it.
  for (SharedMapping* mapping = first_mapping; is_fault && mapping != nullptr;
       mapping = mapping->next_) {
    const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(details->si_addr) -
                                  reinterpret_cast<std::uintptr_t>(mapping->pages_.data());
    if (offset >= mapping->pages_.size()) continue;
    mapping->has_failed_ = true;
    if (::mmap(&mapping->pages_[round_down(offset, mapping->page_size_)], mapping->page_size_,
               PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1,
               0) != MAP_FAILED) {
      return;
    }
  }
  ::sigaction(signal_number, &previous_bus_action, nullptr);
  ::raise(signal_number);
}

}  // namespace bulkhead::vhost_user
