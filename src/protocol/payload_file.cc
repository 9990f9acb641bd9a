#include "protocol/payload_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "common/check.h"
#include "common/files.h"

namespace bulkhead {
namespace {

// Freeing 1 GiB takes 450 ms, and the last payload is dropped by a thread that serves volumes.
void free_mapping(const PayloadMapping* mapping) {
  std::thread([owned = std::unique_ptr<const PayloadMapping>(mapping)] {
    ::munmap(owned->content.data(), owned->content.size());
  }).detach();
}

}  // namespace

PayloadWriter::PayloadWriter(std::shared_ptr<const PayloadMapping> inherited)
    : inherited_(std::move(inherited)),
      total_size_(inherited_ != nullptr ? inherited_->content.size() : 0) {}

pb::SavedPayload PayloadWriter::add_payload(const Buffer& payload) {
  pb::SavedPayload saved;
  if (payload.empty()) return saved;
  saved.set_size(payload.size());
  if (inherited_ != nullptr) {
    saved.set_offset(reinterpret_cast<std::uintptr_t>(payload.data()) -
                     reinterpret_cast<std::uintptr_t>(inherited_->content.data()));
    if (saved.offset() < inherited_->content.size()) return saved;
  }
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = offsets_.try_emplace({payload.data(), payload.size()}, total_size_);
  if (is_new) {
    payloads_.push_back(payload);
    total_size_ += payload.size();
  }
  saved.set_offset(entry->second);
  return saved;
}

Status PayloadWriter::write_payloads() {
  const std::scoped_lock lock(mutex_);
  if (!get_file().is_open()) file_ = FileDescriptor(::memfd_create("payloads", MFD_CLOEXEC));
  if (!get_file().is_open()) return make_system_error(errno, "cannot create a memory file");
  for (; written_count_ < payloads_.size(); ++written_count_) {
    if (!write_all(get_file().get(), payloads_[written_count_].as_string_view()))
      return make_system_error(errno, "cannot write a memory file");
  }
  return {};
}

Result<PayloadReader> PayloadReader::map_file(FileDescriptor file) {
  // A PayloadWriter continues at this position.
  const off_t end = ::lseek(file.get(), 0, SEEK_END);
  if (end < 0) return make_system_error(errno, "cannot get the size of a memory file");
  PayloadReader reader;
  if (end == 0) return reader;
  const auto size = static_cast<std::size_t>(end);
  void* memory = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map {} bytes", size);
  reader.mapping_ = {
      new PayloadMapping{std::move(file), {static_cast<std::uint8_t*>(memory), size}},
      free_mapping};
  return reader;
}

Buffer PayloadReader::get_payload(const pb::SavedPayload& saved) const {
  if (saved.size() == 0) return {};
  BULKHEAD_CHECK(mapping_ != nullptr, "size={}, but the payload file is empty", saved.size());
  return Buffer({mapping_, mapping_->content.data()}, mapping_->content.size())
      .slice(saved.offset(), saved.size());
}

}  // namespace bulkhead
