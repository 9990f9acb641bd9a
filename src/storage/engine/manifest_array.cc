#include "storage/engine/manifest_array.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead::storage {

void ManifestArray::write_bytes(std::uint64_t offset, std::string_view bytes) {
  BULKHEAD_CHECK(offset + bytes.size() <= size_limit_, "offset={} size={} size_limit={}", offset,
                 bytes.size(), size_limit_);
  size_ = std::max(size_, offset + bytes.size());
  while (blocks_.size() * kBlockSize < size_) blocks_.push_back(std::make_unique<Block>());
  for (; checksums_.size() < size_ / kBlockSize; checksums_.emplace_back()) {
    changed_blocks_.insert(checksums_.size());
  }
  if (offset / kBlockSize < checksums_.size()) changed_blocks_.insert(offset / kBlockSize);
  std::ranges::copy(bytes, get_bytes(offset));
}

ManifestArray::ChangedBlock ManifestArray::take_changed_block() {
  const std::size_t block = changed_blocks_.extract(changed_blocks_.begin()).value();
  const std::string_view bytes = view_bytes(*blocks_[block]);
  checksums_[block] = compute_checksum(bytes);
  return {get_slot_offset(block), Buffer::copy_from(bytes)};
}

void ManifestArray::encode(std::string& output) const {
  BULKHEAD_CHECK(changed_blocks_.empty(), "changed block count={}", changed_blocks_.size());
  append_value(output, kMarker);
  append_array(output, checksums_);
  append_array(output, size_ % kBlockSize == 0
                           ? std::string_view()
                           : view_bytes(*blocks_.back()).substr(0, size_ % kBlockSize));
}

bool ManifestArray::decode(Decoder& decoder) {
  std::string rest;
  if (!decoder.read_array(checksums_) || !decoder.read_array(rest)) return false;
  stored_block_count_ = checksums_.size();
  size_ = stored_block_count_ * kBlockSize + rest.size();
  if (rest.size() >= kBlockSize || size_ > size_limit_) return false;
  while (blocks_.size() * kBlockSize < size_) blocks_.push_back(std::make_unique<Block>());
  if (!rest.empty()) std::ranges::copy(rest, blocks_.back()->data());
  return true;
}

std::string_view ManifestArray::load_block(std::size_t block, std::string_view first_copy,
                                           std::string_view second_copy) {
  const std::string_view content =
      compute_checksum(first_copy) == checksums_[block] ? first_copy : second_copy;
  if (compute_checksum(content) != checksums_[block]) return {};
  content.copy(blocks_[block]->data(), kBlockSize);
  // Recovery may fail to restore the other copy.
  if (first_copy != second_copy) changed_blocks_.insert(block);
  return content;
}

}  // namespace bulkhead::storage
