#include "sim/system/volume_model.h"

#include <algorithm>
#include <cstring>

namespace bulkhead::sim {
namespace {

constexpr std::uint64_t kMaxFullyCheckedSize = 4 * kMiB;
constexpr int kWriteNumberShift = 32;
constexpr int kVolumeTagShift = 56;
constexpr std::size_t kWordSize = sizeof(std::uint64_t);

bool covers(const VolumeModel::Write& write, std::uint64_t offset) {
  return write.range.overlaps({offset, kSectorSize});
}

std::uint64_t load_word(std::span<const std::uint8_t> data, std::size_t position) {
  std::uint64_t word = 0;
  std::memcpy(&word, &data[position], kWordSize);
  return word;
}

std::uint64_t get_write_number(std::uint64_t word) {
  return word % (std::uint64_t{1} << kVolumeTagShift) >> kWriteNumberShift;
}

std::uint64_t find_newest_write_number(const std::map<std::uint64_t, std::uint64_t>& words) {
  std::uint64_t number = 0;
  for (const auto& [offset, word] : words) number = std::max(number, get_write_number(word));
  return number;
}

}  // namespace

VolumeModel::VolumeModel(VolumeId id) : id_(id), word_salt_(id) {
  writes_.push_back({.range = {0, kMaxVolumeSize}, .is_zeros = true});
  zero_write_numbers_.push_back(0);
}

void VolumeModel::add_concurrent_writes(const VolumeModel& volume) {
  while (writes_.size() < volume.writes_.size()) append_write(volume.writes_[writes_.size()]);
  acknowledgements_.assign(volume.acknowledgements_.begin() + std::ssize(acknowledgements_),
                           volume.acknowledgements_.end());
}

std::optional<Violation> VolumeModel::check_crash_consistency(
    const std::map<std::uint64_t, std::uint64_t>& words, std::uint64_t group_event_index) const {
  const std::uint64_t newest_number = find_newest_write_number(words);
  for (const Acknowledgement& acknowledgement : acknowledgements_) {
    const bool precedes_own_write = acknowledgement.next_write_number <= newest_number;
    if (!precedes_own_write && acknowledgement.event_index >= group_event_index) break;
    const Write& write = writes_[acknowledgement.write_number];
    for (auto entry = words.lower_bound(write.range.offset);
         entry != words.end() && entry->first < write.range.get_end(); ++entry) {
      if (find_write(entry->first, entry->second, write.order) == nullptr)
        return make_violation(precedes_own_write ? "inconsistent_snapshot" : "inconsistent_group",
                              entry->first, entry->second, write.order);
    }
  }
  return std::nullopt;
}

std::uint64_t VolumeModel::find_last_begin_event(
    const std::map<std::uint64_t, std::uint64_t>& words) const {
  return writes_.at(find_newest_write_number(words)).begin_event_index;
}

VolumeModel VolumeModel::make_clone(VolumeId id, std::uint8_t volume_tag) const {
  VolumeModel clone = *this;
  clone.id_ = id;
  clone.volume_tag_ = volume_tag;
  return clone;
}

void VolumeModel::finish_revert(const VolumeModel* snapshot) {
  is_reverting_ = false;
  if (snapshot == nullptr) return;
  ++revert_count_;
  first_unreverted_number_ = writes_.size();
  for (std::size_t number = 0; number < writes_.size(); ++number) {
    writes_[number].is_reverted =
        number >= snapshot->writes_.size() || snapshot->writes_[number].is_reverted;
  }
  for (auto& [index, sectors] : blocks_) {
    const auto block = snapshot->blocks_.find(index);
    sectors.fill({});
    if (block != snapshot->blocks_.end()) sectors = block->second;
  }
}

const VolumeModel::Sector& VolumeModel::get_sector(std::uint64_t offset) const {
  static constexpr Sector kUnwrittenSector;
  const auto block = blocks_.find(offset / kBlockSize);
  return block != blocks_.end() ? block->second[offset % kBlockSize / kSectorSize]
                                : kUnwrittenSector;
}

VolumeModel::Sector* VolumeModel::find_sector(std::uint64_t offset) {
  const auto block = blocks_.find(offset / kBlockSize);
  return block != blocks_.end() ? &block->second[offset % kBlockSize / kSectorSize] : nullptr;
}

std::vector<ByteRange> VolumeModel::list_checked_ranges(ByteRange span) const {
  std::vector<std::uint64_t> offsets;
  if (span.length <= kMaxFullyCheckedSize) {
    for (std::uint64_t offset = span.offset; offset < span.get_end(); offset += kBlockSize)
      offsets.push_back(offset);
  } else {
    for (const auto& [index, sectors] : blocks_) {
      if (span.overlaps({index * kBlockSize, kBlockSize})) offsets.push_back(index * kBlockSize);
    }
    std::ranges::sort(offsets);
  }
  std::vector<ByteRange> ranges;
  for (const std::uint64_t offset : offsets) {
    if (ranges.empty() || ranges.back().get_end() != offset || ranges.back().length == kMaxIoSize) {
      ranges.push_back({offset, 0});
    }
    ranges.back().length += kBlockSize;
  }
  return ranges;
}

const VolumeModel::Write& VolumeModel::begin_write(std::uint64_t writer_number, ByteRange range,
                                                   bool is_zeros, bool is_fenced,
                                                   std::uint64_t event_index) {
  const Order order{writer_number, static_cast<std::uint32_t>(writes_.size())};
  append_write({order, range, is_zeros, is_fenced, false, volume_tag_, event_index});
  return writes_.back();
}

void VolumeModel::append_write(const Write& write) {
  const ByteRange range = writes_.emplace_back(write).range;
  for (auto index = range.offset / kBlockSize; index * kBlockSize < range.get_end(); ++index) {
    blocks_.try_emplace(index);
  }
  // Zeros do not name their write, so a fenced one must not explain them.
  if (write.is_zeros && !write.is_fenced) zero_write_numbers_.push_back(write.order.write_number);
}

void VolumeModel::complete_write(const Write& write, std::uint64_t event_index) {
  if (write.order.write_number < first_unreverted_number_) return;
  acknowledgements_.push_back(
      {write.order.write_number, static_cast<std::uint32_t>(writes_.size()), event_index});
  for (auto offset = write.range.offset; offset < write.range.get_end(); offset += kSectorSize) {
    Sector& sector = *find_sector(offset);
    sector.newest_visible = std::max(sector.newest_visible, write.order);
    sector.newest_acknowledged = std::max(sector.newest_acknowledged, write.order);
  }
}

Buffer VolumeModel::make_data(const Write& write) const {
  Buffer data = Buffer::allocate(write.range.length);
  for (std::size_t position = 0; position < data.size(); position += kSectorSize) {
    std::array<std::uint64_t, kSectorSize / kWordSize> words{};
    words.fill(get_word(write, write.range.offset + position));
    std::memcpy(data.data() + position, words.data(), kSectorSize);
  }
  return data;
}

std::uint64_t VolumeModel::get_word(const Write& write, std::uint64_t offset) const {
  if (write.is_zeros) return 0;
  return std::uint64_t{write.volume_tag} << kVolumeTagShift |
         std::uint64_t{write.order.write_number} << kWriteNumberShift |
         static_cast<std::uint32_t>(word_salt_ + offset);
}

std::optional<std::uint32_t> VolumeModel::hash_block_address(std::span<const std::uint8_t> block) {
  for (std::size_t position = 0; position < block.size(); position += kSectorSize) {
    const std::uint64_t word = load_word(block, position);
    if (word == 0) continue;
    const auto sector = block.subspan(position, kSectorSize);
    if (!std::ranges::equal(sector.first(kSectorSize - kWordSize), sector.subspan(kWordSize)))
      break;
    return static_cast<std::uint32_t>(word - position) / kBlockSize;
  }
  return std::nullopt;
}

bool VolumeModel::is_write_stored(const Write& write, std::uint64_t offset,
                                  absl::FunctionRef<bool(std::uint64_t)> is_stored) const {
  return std::any_of(
      writes_.begin() + write.order.write_number, writes_.end(), [&](const Write& later) {
        return later.order.writer_number == write.order.writer_number && covers(later, offset) &&
               (later.is_zeros || is_stored(get_word(later, offset)));
      });
}

VolumeModel::Read VolumeModel::begin_read(ByteRange range) const {
  Read read{.range = range, .revert_count = revert_count_};
  read.oldest_allowed.reserve(range.length / kSectorSize);
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kSectorSize) {
    read.oldest_allowed.push_back(get_sector(offset).newest_visible);
  }
  return read;
}

std::optional<Violation> VolumeModel::complete_read(const Read& read, std::uint64_t writer_number,
                                                    std::span<const std::uint8_t> data) {
  // A fenced guest may receive its answer after the revert.
  if (read.revert_count != revert_count_) return std::nullopt;
  std::vector<const Write*> matches;
  if (auto violation = match_writes(read, data, matches)) return violation;
  for (std::size_t index = 0; index < matches.size(); ++index) {
    const std::uint64_t offset = read.range.offset + index * kSectorSize;
    Sector* sector = find_sector(offset);
    if (sector == nullptr) continue;
    const std::uint64_t word = load_word(data, index * kSectorSize);
    sector->newest_visible = std::max(sector->newest_visible, matches[index]->order);
    // Zeros may be a later writer's although an earlier write explains them too.
    const auto is_written_before = [&](std::uint64_t number) {
      return matches[index]->order.writer_number < number &&
             (word != 0 || find_write(offset, 0, {number, 0}) == nullptr);
    };
    if (writer_number >= sector->settled_writer_number && word != sector->settled_word &&
        is_written_before(sector->settled_writer_number)) {
      return make_violation("unstable_read", offset, word, read.oldest_allowed[index]);
    }
    if (writer_number > sector->settled_writer_number && is_written_before(writer_number)) {
      sector->settled_writer_number = writer_number;
      sector->settled_word = word;
    }
  }
  return std::nullopt;
}

std::optional<Violation> VolumeModel::check_content(ByteRange range,
                                                    std::span<const std::uint8_t> data) const {
  std::vector<const Write*> matches;
  return match_writes(begin_read(range), data, matches);
}

bool VolumeModel::holds_acknowledged_write(std::uint64_t offset,
                                           std::span<const std::uint8_t> data) const {
  return find_write(offset, load_word(data, 0), get_sector(offset).newest_acknowledged) != nullptr;
}

std::optional<Violation> VolumeModel::match_writes(const Read& read,
                                                   std::span<const std::uint8_t> data,
                                                   std::vector<const Write*>& matches) const {
  matches.reserve(read.oldest_allowed.size());
  const Write* newest_in_block = nullptr;
  std::size_t block_start_index = 0;
  for (std::size_t index = 0; index < read.oldest_allowed.size(); ++index) {
    const std::uint64_t offset = read.range.offset + index * kSectorSize;
    const auto sector = data.subspan(index * kSectorSize, kSectorSize);
    const std::uint64_t word = load_word(sector, 0);
    const Order oldest_allowed = read.oldest_allowed[index];
    const bool is_uniform =
        std::memcmp(sector.data(), &sector[kWordSize], kSectorSize - kWordSize) == 0;
    const Write* write = is_uniform ? find_write(offset, word, oldest_allowed) : nullptr;
    if (write == nullptr) {
      const bool is_known = is_uniform && find_write(offset, word, {}) != nullptr;
      return make_violation(is_known ? "stale_read" : "corrupt_read", offset, word, oldest_allowed);
    }
    if (write->is_fenced) return make_violation("fenced_write", offset, word, oldest_allowed);
    matches.push_back(write);

    // A block that shows any sector of a write shows that write, or a later one, in all of them.
    if (word != 0 && (newest_in_block == nullptr || write->order > newest_in_block->order)) {
      newest_in_block = write;
    }
    if ((offset + kSectorSize) % kBlockSize != 0 && index + 1 < read.oldest_allowed.size())
      continue;
    for (; block_start_index <= index; ++block_start_index) {
      const std::uint64_t other_offset = read.range.offset + block_start_index * kSectorSize;
      const std::uint64_t other_word = load_word(data, block_start_index * kSectorSize);
      if (newest_in_block != nullptr && covers(*newest_in_block, other_offset) &&
          find_write(other_offset, other_word, newest_in_block->order) == nullptr) {
        return make_violation("torn_block", other_offset, other_word, newest_in_block->order);
      }
    }
    newest_in_block = nullptr;
  }
  return std::nullopt;
}

const VolumeModel::Write* VolumeModel::find_write(std::uint64_t offset, std::uint64_t word,
                                                  Order oldest_allowed) const {
  const auto is_match = [&](const Write& write) {
    return write.order >= oldest_allowed && covers(write, offset) &&
           get_word(write, offset) == word && !write.is_reverted;
  };
  const std::uint64_t number = word != 0 ? get_write_number(word) : oldest_allowed.write_number;
  if (number < writes_.size() && is_match(writes_[number])) return &writes_[number];
  const Write* oldest = nullptr;
  for (const std::uint32_t zero_number : zero_write_numbers_) {
    const Write* write = &writes_[zero_number];
    if (is_match(*write) && (oldest == nullptr || write->order < oldest->order)) oldest = write;
  }
  return oldest;
}

Violation VolumeModel::make_violation(const char* check, std::uint64_t offset, std::uint64_t word,
                                      Order expected) const {
  return {check, fmt::format("volume {} offset {} has write #{} (word {:#x}); expected #{} of "
                             "writer {} or a later one",
                             id_, offset, get_write_number(word), word, expected.write_number,
                             expected.writer_number)};
}

}  // namespace bulkhead::sim
