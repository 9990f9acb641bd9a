#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/check.h"
#include "sim/sim_disk.h"
#include "storage/engine/error_marker.h"
#include "storage/store.h"

namespace bulkhead::storage {

// Tests describe a block by a tag, which is repeated to fill it. Tag 0 is a block of zeros.
using Tag = std::uint64_t;
using Tags = std::vector<Tag>;
inline constexpr Tag kBadBlock = ~Tag{0};
inline constexpr Tag kMixedBlock = kBadBlock - 1;

inline ReadResult make_content(std::uint64_t offset, const Tags& tags) {
  ReadResult content{.data = Buffer::allocate(tags.size() * kBlockSize)};
  for (std::size_t i = 0; i < tags.size(); ++i) {
    std::fill_n(reinterpret_cast<Tag*>(content.data.data() + i * kBlockSize),
                kBlockSize / sizeof(Tag), tags[i] == kBadBlock ? 0 : tags[i]);
    if (tags[i] == kBadBlock) content.bad_blocks.push_back(offset + i * kBlockSize);
  }
  return content;
}

inline Tags extract_tags(std::uint64_t offset, const ReadResult& content) {
  Tags tags(content.data.size() / kBlockSize);
  for (std::size_t i = 0; i < tags.size(); ++i) {
    const std::uint8_t* block = content.data.data() + i * kBlockSize;
    std::memcpy(&tags[i], block, sizeof(Tag));
    if (std::memcmp(block, block + sizeof(Tag), kBlockSize - sizeof(Tag)) != 0) {
      tags[i] = kMixedBlock;
    }
  }
  for (std::size_t i = 0; i < content.bad_blocks.size(); ++i) {
    const std::uint64_t position = content.bad_blocks[i] - offset;
    const bool is_placeholder = content.data.as_string_view().substr(position, kBlockSize) ==
                                make_placeholder(content.lost_checksums.at(i)).as_string_view();
    tags.at(position / kBlockSize) = is_placeholder ? kBadBlock : kMixedBlock;
  }
  return tags;
}

// A store on a simulated disk, with blocking wrappers.
class SimulatedStore {
 public:
  explicit SimulatedStore(std::uint64_t capacity, std::uint64_t seed = 1)
      : world(seed), medium(world, Store::compute_disk_size(capacity)), capacity_(capacity) {}

  Store* operator->() { return store_.get(); }
  Store& operator*() { return *store_; }
  [[nodiscard]] bool is_open() const { return store_ != nullptr; }

  void start_opening(StoreOptions options = {}) {
    process_.emplace(world, Identity{Role::kServer, "a", "server"});
    disk_.emplace(*process_, medium);
    open_status_.reset();
    failure = Status();
    options.capacity = capacity_;
    options.on_failure = [this](const Status& status) { failure = status; };
    Store::open(*process_, wrap_disk(*disk_), std::move(options), [this](auto store) {
      open_status_ = store.status();
      if (store.ok()) store_ = *std::move(store);
    });
  }

  Status open(StoreOptions options = {}) {
    start_opening(std::move(options));
    BULKHEAD_CHECK(world.run_until([&] { return open_status_.has_value(); }));
    return *open_status_;
  }

  // Destroys only the store, whose disk operations stay in flight.
  void close() { store_.reset(); }

  void kill() {
    store_.reset();
    disk_.reset();
    process_.reset();
  }

  void lose_power() {
    kill();
    medium.lose_power();
  }

  Status restart() {
    lose_power();
    return open();
  }

  void write(PairId id, std::uint64_t offset, const Tags& tags) {
    ReadResult content = make_content(offset, tags);
    store_->write(id, offset, std::move(content.data), std::move(content.bad_blocks));
  }

  // Returns false if the flush never completes.
  bool flush() {
    const auto is_complete = std::make_shared<bool>();
    store_->flush([is_complete] { *is_complete = true; });
    return world.run_until([&] { return *is_complete; });
  }

  Tags read(ImageId id, std::uint64_t offset, std::uint64_t block_count) {
    std::optional<Tags> tags;
    store_->read(id, {offset, block_count * kBlockSize},
                 [&](const ReadResult& result) { tags = extract_tags(offset, result); });
    BULKHEAD_CHECK(world.run_until([&] { return tags.has_value(); }));
    return *tags;
  }

  ChangePage list_changes(ImageId id, Sequence base, ByteRange range) {
    std::optional<ChangePage> page;
    store_->list_changes(id, base, range, [&](ChangePage result) { page = std::move(result); });
    BULKHEAD_CHECK(world.run_until([&] { return page.has_value(); }));
    return *page;
  }

  ChangePage list_differences(ImageId id, ImageId other_id, ByteRange range) {
    std::optional<ChangePage> page;
    store_->list_differences(id, other_id, range,
                             [&](ChangePage result) { page = std::move(result); });
    BULKHEAD_CHECK(world.run_until([&] { return page.has_value(); }));
    return *page;
  }

  // Lets the checkpoints finish and the caches empty.
  void run_until_idle() { world.run_for(std::chrono::minutes(1)); }

  // The disk offsets of the durable blocks that are filled with `tag`.
  std::vector<std::uint64_t> find_blocks(Tag tag) const {
    const Buffer expected = make_content(0, {tag}).data;
    std::vector<std::uint64_t> offsets;
    for (const auto& [offset, block] : medium.get_image()) {
      if (block && std::ranges::equal(*block, expected.as_span())) offsets.push_back(offset);
    }
    return offsets;
  }

  sim::World world;
  sim::Medium medium;
  Status failure;
  std::function<Disk&(Disk&)> wrap_disk = [](Disk& disk) -> Disk& { return disk; };

 private:
  std::uint64_t capacity_;
  std::optional<sim::Process> process_;
  std::optional<sim::SimDisk> disk_;
  std::unique_ptr<Store> store_;
  std::optional<Status> open_status_;
};

}  // namespace bulkhead::storage
