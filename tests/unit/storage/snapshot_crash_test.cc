// Seeded workloads with snapshots, clones and reverts on a store that is often full, checked
// against a reference model through crashes and disk faults.

#include <absl/strings/match.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <map>
#include <string>

#include "common/injected_bug.h"
#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

struct ModelImage {
  Tags blocks;
  // Of the last write or trim that changed each block. Empty for an image that a copy has built.
  std::vector<Sequence> versions;
  StoredSnapshot snapshot;
  bool has_clone = false;
};

// The images are shared between states, of which the history has one for each mutation.
using Images = std::map<ImageId, std::shared_ptr<const ModelImage>>;

class SnapshotWorkload {
 public:
  explicit SnapshotWorkload(std::uint64_t seed, std::uint64_t extra_chunk_count = 0)
      : random_(seed),
        max_chunk_count_(random_.draw_between(1, 8)),
        pause_probability_(random_.draw_fraction()),
        store_((max_chunk_count_ * random_.draw_between(2, 24) + extra_chunk_count) * kChunkSize,
               seed) {
    store_.medium.get_options().latency.spike_probability = 0.02;
    store_.medium.get_options().latency.max_spike = microseconds(20'000);
  }

  // Returns the first violation, or an empty string.
  std::string run_with_crashes() {
    for (int round = 0; round < 4 && recover(); ++round) {
      run_steps();
      if (random_.draw_chance(0.3)) check_images();
      store_.world.run_for(random_.draw_duration({}, milliseconds(10)));
      random_.draw_chance(0.7) ? store_.lose_power() : store_.kill();
    }
    if (violation_.empty() && recover()) check_final_space();
    return violation_;
  }

  // One replica gets `count` deleted snapshots with clones, between writes, reverts and crashes.
  std::string run_with_deleted_origins(std::uint64_t count) {
    const PairId source(100);
    if (!recover()) return violation_;
    add_replica(history_.back(), source, std::nullopt, random_.draw_between(1, 12));
    store_.flush();
    for (std::uint64_t index = 1; index <= count && violation_.empty(); ++index) {
      Images model = history_.back();
      const auto record_state = [&] { history_.push_back(model); };
      const ImageId first_snapshot = model.upper_bound(source) == model.end()
                                         ? ImageId(source)
                                         : model.upper_bound(source)->first;
      if (first_snapshot.pair_id == source && first_snapshot.snapshot_id != 0 &&
          random_.draw_chance(0.3)) {
        random_.draw_chance(0.8) ? revert_replica(model, first_snapshot)
                                 : delete_image(model, first_snapshot);
        record_state();
      }
      if (random_.draw_chance(0.8)) change_blocks(model, source);
      record_state();
      create_snapshot(model, source);
      record_state();
      const ImageId snapshot(source, SnapshotId(last_tag_));
      if (!require(model.contains(snapshot), "a snapshot was refused")) break;
      add_replica(model, PairId(source + index), snapshot, 0);
      record_state();
      if (random_.draw_chance(0.9)) delete_image(model, snapshot);
      record_state();
      if (random_.draw_chance(0.2)) {
        store_.world.run_for(random_.draw_duration({}, seconds(1)));
        store_->flush([this, index = history_.size() - 1] { flushed_index_ = index; });
      }
      if (index % 100 != 0) continue;
      store_.lose_power();
      recover();
    }
    store_.kill();
    return violation_.empty() ? run_with_crashes() : violation_;
  }

  std::string run_with_read_errors() {
    if (!recover()) return violation_;
    store_.medium.get_options().read_error_probability = 0.01;
    run_steps();
    store_.run_until_idle();
    store_.medium.get_options().read_error_probability = 0;
    require(matches(history_.back(), read_images()), "a transient read error lost data");
    return violation_;
  }

  // A damaged block is bad in every image that shares it, also after folds, and one repair heals
  // them all.
  std::string run_with_damage() {
    if (!recover()) return violation_;
    run_steps();
    store_.run_until_idle();
    Images model = history_.back();
    if (model.empty()) return violation_;
    const Tag tag = random_.draw_element(random_.draw_element(model).second->blocks);
    if (tag == 0) return violation_;
    for (const std::uint64_t offset : store_.find_blocks(tag)) {
      if (offset >= Geometry::compute(store_->get_capacity()).get_extent_offset(0)) {
        store_.medium.corrupt_block(offset);
      }
    }
    for (int i = 0; i < 4 && !model.empty(); ++i) {
      delete_image(model, random_.draw_element(model).first);
    }
    store_.run_until_idle();
    bool is_repaired = false;
    for (const auto& [id, image] : model) {
      const Tags actual = read_image(id);
      for (std::size_t i = 0; i < actual.size(); ++i) {
        if (actual[i] == image->blocks[i]) continue;
        require(actual[i] == kBadBlock && image->blocks[i] == tag, "damage spread");
        require(!std::exchange(is_repaired, true), "a repair missed an image");
        const std::uint64_t pinned_bytes = store_->get_pinned_bytes();
        store_->repair_blocks(id, i * kBlockSize, make_content(i * kBlockSize, {tag}));
        require(store_->get_pinned_bytes() == pinned_bytes, "a repair took space");
      }
    }
    store_.flush();
    require(store_.restart().ok() && matches(model, read_images()), "a repair was lost");
    return violation_;
  }

 private:
  using Contents = std::map<ImageId, std::pair<Tags, StoredSnapshot>>;

  bool require(bool condition, const std::string& violation) {
    if (!condition && violation_.empty()) violation_ = violation;
    return violation_.empty();
  }

  [[nodiscard]] ByteRange get_range(ImageId id) {
    return {0, store_->find_replica(id.pair_id)->size};
  }

  Tags read_image(ImageId id) {
    Tags tags;
    const std::uint64_t size = get_range(id).length;
    for (std::uint64_t offset = 0; offset < size; offset += kMaxIoSize) {
      std::ranges::copy(store_.read(id, offset, std::min(kMaxIoSize, size - offset) / kBlockSize),
                        std::back_inserter(tags));
    }
    return tags;
  }

  Contents read_images() {
    Contents contents;
    for (const PairId id : store_->list_replicas()) {
      contents[id].first = read_image(id);
      std::vector<StoredSnapshot> snapshots = store_->list_snapshots(id);
      if (const StoredSnapshot* origin = store_->find_snapshot({id, kOriginSnapshotId})) {
        contents[{id, kOriginSnapshotId}].first = read_image({id, kOriginSnapshotId});
        require(origin->size <= get_range(id).length, "wrong size of an origin");
      }
      for (const StoredSnapshot& snapshot : snapshots) {
        contents[{id, snapshot.id}] = {read_image({id, snapshot.id}), snapshot};
      }
      // Makes the states before and after a write of equal content differ.
      contents[id].second.sequence = store_->find_replica(id)->last_sequence;
    }
    return contents;
  }

  static bool matches(const Images& model, const Contents& contents) {
    return std::ranges::equal(model, contents, [](const auto& left, const auto& right) {
      return left.first == right.first && left.second->blocks == right.second.first &&
             left.second->snapshot == right.second.second;
    });
  }

  bool recover() {
    const Status status = store_.open({.checksum_cache_size = random_.draw_below(4) * kBlockSize});
    if (!require(status.ok(), get_message(status))) return false;
    const Contents contents = read_images();
    const auto candidates = std::span(history_).subspan(flushed_index_);
    const auto found = std::find_if(candidates.rbegin(), candidates.rend(),
                                    [&](const Images& model) { return matches(model, contents); });
    if (!require(found != candidates.rend(), "the recovered state is no prefix")) return false;
    history_ = {*found};
    flushed_index_ = 0;
    check_images();
    return violation_.empty();
  }

  // The blocks that `page` lists, after checking that those listed as zeros are.
  std::vector<bool> extract_listed_blocks(const ChangePage& page, const ModelImage& image) {
    std::vector<bool> is_listed(image.blocks.size());
    for (const Change& change : page.changes) {
      for (auto i = change.range.offset / kBlockSize; i < change.range.get_end() / kBlockSize;
           ++i) {
        require(!is_listed.at(i) && (!change.is_zero || image.blocks[i] == 0), "a wrong change");
        is_listed[i] = true;
      }
    }
    return is_listed;
  }

  void check_images() {
    const Images& model = history_.back();
    require(matches(model, read_images()), "an image has wrong content");
    for (const auto& [id, image] : model) {
      check_changes(id, *image);
      const auto& [other_id, other] = random_.draw_element(model);
      const auto differs =
          extract_listed_blocks(store_.list_differences(id, other_id, get_range(id)), *image);
      std::uint64_t stored_bytes = 0;
      for (std::size_t i = 0; i < image->blocks.size(); ++i) {
        require(differs[i] || image->blocks[i] == (i < other->blocks.size() ? other->blocks[i] : 0),
                "a difference was not listed");
        const std::uint64_t mask = store_->get_written_blocks(id, i / kBlocksPerChunk);
        require(image->blocks[i] == 0 || (mask >> i % kBlocksPerChunk & 1U) != 0, "a wrong mask");
        if (i % kBlocksPerChunk == 0 && mask != 0) stored_bytes += kChunkSize;
      }
      require(stored_bytes == store_->get_stored_bytes(id), "wrong stored bytes");
    }
  }

  void check_changes(ImageId id, const ModelImage& image) {
    const auto is_stored =
        extract_listed_blocks(store_.list_changes(id, Sequence(), get_range(id)), image);
    for (std::size_t i = 0; i < image.blocks.size(); ++i) {
      require(is_stored[i] || image.blocks[i] == 0, "data was not listed");
    }
    if (image.versions.empty()) return;
    const Sequence base(random_.draw_between(
        id.snapshot_id == 0 ? store_->find_replica(id.pair_id)->oldest_listable_sequence
                            : image.snapshot.oldest_listable_sequence,
        image.snapshot.sequence));
    if (base == 0) return;
    const auto is_changed =
        extract_listed_blocks(store_.list_changes(id, base, get_range(id)), image);
    for (std::size_t i = 0; i < image.blocks.size(); ++i) {
      require(is_changed[i] || image.versions[i] <= base, "a change was not listed");
      require(image.blocks[i] == 0 ||
                  store_->get_chunk_version(id, i / kBlocksPerChunk) >= image.versions[i],
              "a chunk's version is too low");
    }
  }

  // Without snapshots and clones nothing is pinned, and the whole capacity can be written.
  void check_final_space() {
    Images model = history_.back();
    for (const auto& [id, image] : Images(model)) {
      if (!model.contains(id) || id.snapshot_id == 0) continue;
      delete_image(model, id.snapshot_id == kOriginSnapshotId ? id.pair_id : id);
    }
    store_.run_until_idle();
    require(store_->get_pinned_bytes() == 0, "space stayed pinned");
    require(matches(model, read_images()), "collecting rows changed an image");
    if (store_->get_free_bytes() > 0) {
      require(store_->create_replica(PairId(99), store_->get_free_bytes(), "").ok(), "no space");
    }
    for (const PairId id : store_->list_replicas()) {
      for (std::uint64_t offset = 0; offset < get_range(id).length; offset += kChunkSize) {
        store_.write(id, offset, {1});
      }
    }
    store_.run_until_idle();
  }

  void run_steps() {
    for (auto count = random_.draw_between(1, 250); count > 0 && violation_.empty(); --count) {
      Images model = history_.back();
      mutate(model);
      history_.push_back(std::move(model));
      require(
          store_->get_provisioned_bytes() + store_->get_pinned_bytes() <= store_->get_capacity(),
          "the store is overcommitted");
      if (random_.draw_chance(0.2)) {
        store_->flush([this, index = history_.size() - 1] { flushed_index_ = index; });
      }
      if (random_.draw_chance(0.3)) start_read();
      if (random_.draw_chance(pause_probability_)) {
        store_.world.run_for(random_.draw_duration({}, microseconds(1500)));
      }
      if (random_.draw_chance(0.01)) store_.world.run_for(random_.draw_duration({}, seconds(5)));
    }
  }

  void start_read() {
    if (history_.back().empty()) return;
    const auto& [id, image] = random_.draw_element(history_.back());
    const ByteRange range = draw_range(*image, kMaxIoSize);
    store_->read(id, range, [this, range, image = image](const ReadResult& result) {
      const bool may_fail = store_.medium.get_options().read_error_probability > 0;
      const Tags tags = extract_tags(range.offset, result);
      for (std::size_t i = 0; i < tags.size(); ++i) {
        require(tags[i] == image->blocks[range.offset / kBlockSize + i] ||
                    (may_fail && tags[i] == kBadBlock),
                "a read returned wrong data");
      }
    });
  }

  ByteRange draw_range(const ModelImage& image, std::uint64_t max_length) {
    const std::uint64_t size = image.blocks.size() * kBlockSize;
    const bool is_large = random_.draw_chance(0.25);
    const std::uint64_t unit = is_large && random_.draw_chance(0.4) ? kChunkSize : kBlockSize;
    const std::uint64_t offset = round_down(random_.draw_below(size), unit);
    const std::uint64_t length = random_.draw_between(1, is_large ? max_length : 4 * kBlockSize);
    return {offset, std::min(round_up(length, unit), size - offset)};
  }

  static ModelImage& modify_image(Images& model, ImageId id, const ModelImage& content) {
    const auto image = std::make_shared<ModelImage>(content);
    model[id] = image;
    return *image;
  }

  void mutate(Images& model) {
    const std::uint64_t choice = random_.draw_below(100);
    if (model.empty() || choice < 2) return create_replica(model, std::nullopt);
    const ImageId id = random_.draw_element(model).first;
    const bool is_snapshot = id.snapshot_id != 0 && id.snapshot_id != kOriginSnapshotId;
    if (choice < 14) return create_snapshot(model, id.pair_id);
    if (choice < 17 && id.snapshot_id != kOriginSnapshotId) return add_snapshot(model, id);
    if (choice < 21 && id.snapshot_id != 0) return create_replica(model, id);
    if (choice < 24 && is_snapshot) return revert_replica(model, id);
    if (choice < 40 && (is_snapshot || choice == 39)) return delete_image(model, id);
    if (choice >= 96) return free_trimmed_rows(model, id.pair_id);
    const bool is_copied = is_snapshot && model[id]->versions.empty() && !model[id]->has_clone;
    change_blocks(model, is_copied ? id : id.pair_id);
  }

  void create_replica(Images& model, std::optional<ImageId> origin) {
    const PairId id(random_.draw_between(1, 5));
    if (model.contains(id)) return;
    add_replica(model, id, origin,
                origin ? 0 : random_.draw_between(1, max_chunk_count_ * kBlocksPerChunk));
  }

  void add_replica(Images& model, PairId id, std::optional<ImageId> origin,
                   std::uint64_t block_count) {
    ModelImage head;
    head.blocks = origin ? model[*origin]->blocks : Tags(block_count);
    head.snapshot.sequence = Sequence(origin ? 1 : 0);
    head.versions.assign(head.blocks.size(), head.snapshot.sequence);
    const std::uint64_t size = head.blocks.size() * kBlockSize;
    const bool fits = round_up(size, kChunkSize) <= store_->get_free_bytes();
    const Status status = origin ? store_->clone_replica(*origin, id, size, "")
                                 : store_->create_replica(id, size, "");
    require(status.ok() == fits || absl::StrContains(status.message(), "chain") ||
                absl::StrContains(status.message(), "manifest is full"),
            "wrong admission: " + get_message(status));
    if (!status.ok()) return;
    modify_image(model, id, head);
    if (!origin) return;
    modify_image(model, *origin, *model[*origin]).has_clone = true;
    modify_image(model, {id, kOriginSnapshotId}, {.blocks = head.blocks});
  }

  void create_snapshot(Images& model, PairId id) {
    const SnapshotId snapshot_id(++last_tag_);
    const std::uint64_t pinned_bytes = store_->get_pinned_bytes();
    const Status status = store_->create_snapshot({id, snapshot_id}, "created");
    require(store_->get_pinned_bytes() == pinned_bytes, "a new snapshot pinned space");
    if (absl::IsResourceExhausted(status) || !require(status.ok(), get_message(status))) return;
    ModelImage& head = modify_image(model, id, *model[id]);
    modify_image(model, {id, snapshot_id}, head).snapshot = {
        snapshot_id, ++head.snapshot.sequence, store_->find_replica(id)->oldest_listable_sequence,
        get_range(id).length, "created"};
  }

  void add_snapshot(Images& model, ImageId base) {
    const StoredSnapshot snapshot{
        .id = SnapshotId(++last_tag_), .size = get_range(base).length, .metadata = "added"};
    const Status status = store_->add_snapshot(base, snapshot);
    if (absl::IsResourceExhausted(status) || !require(status.ok(), get_message(status))) return;
    modify_image(model, {base.pair_id, snapshot.id},
                 {.blocks = model[base]->blocks, .snapshot = snapshot});
  }

  void revert_replica(Images& model, ImageId id) {
    const std::uint64_t limit = store_->compute_revert_pinned_bytes(id);
    const std::uint64_t pinned_bytes = store_->get_pinned_bytes();
    const bool fits = limit <= store_->get_free_bytes();
    require(store_->revert_replica(id).ok() == fits, "wrong admission of a revert");
    require(store_->get_pinned_bytes() <= pinned_bytes + limit, "a revert pinned too much");
    if (!fits) return;
    ModelImage& head = modify_image(model, id.pair_id, *model[id.pair_id]);
    head.blocks = model[id]->blocks;
    std::ranges::fill(head.versions, ++head.snapshot.sequence);
  }

  // It changes no content. check_changes() verifies the new oldest listable sequence numbers.
  void free_trimmed_rows(Images& model, PairId id) {
    const Sequence sequence = store_->find_replica(id)->last_sequence;
    const std::uint64_t free_bytes = store_->get_free_bytes();
    store_->commit(id, sequence);
    store_->free_trimmed_rows(id, get_range(id), Sequence(random_.draw_below(sequence + 1)));
    require(store_->get_free_bytes() >= free_bytes, "freeing trimmed rows took space");
    std::uint64_t row_bytes = 0;
    store_->visit_head_rows(id, get_range(id), [&](std::uint64_t) { row_bytes += kChunkSize; });
    require(row_bytes == store_->get_head_row_bytes(id), "wrong count of the head's rows");
    for (const StoredSnapshot& snapshot : store_->list_snapshots(id)) {
      modify_image(model, {id, snapshot.id}, *model[{id, snapshot.id}])
          .snapshot.oldest_listable_sequence = snapshot.oldest_listable_sequence;
    }
  }

  void delete_image(Images& model, ImageId id) {
    if (id.snapshot_id != 0 && id.snapshot_id != kOriginSnapshotId) {
      store_->delete_snapshot(id);
      return static_cast<void>(model.erase(id));
    }
    const std::uint64_t releasable_bytes = store_->compute_releasable_bytes({&id.pair_id, 1});
    const std::uint64_t free_bytes = store_->get_free_bytes();
    // Without other images, the rows that await a fold are not counted.
    const bool is_exact = !store_->list_snapshots(id.pair_id).empty() ||
                          model.contains({id.pair_id, kOriginSnapshotId});
    store_->delete_replica(id.pair_id);
    const std::uint64_t released_bytes = store_->get_free_bytes() - free_bytes;
    require(is_exact ? released_bytes == releasable_bytes : released_bytes >= releasable_bytes,
            "wrong releasable bytes");
    std::erase_if(model, [&](const auto& entry) { return entry.first.pair_id == id.pair_id; });
  }

  // Writes or trims the head, or installs blocks in a snapshot.
  void change_blocks(Images& model, ImageId id) {
    const bool is_trim = random_.draw_chance(0.15);
    ByteRange range = draw_range(*model[id], kMaxIoSize);
    if (id.snapshot_id != 0) {
      const std::uint64_t start = round_down(range.offset, kChunkSize);
      const std::uint64_t end = std::min(start + kChunkSize, get_range(id).length);
      range = is_trim ? ByteRange{start, end - start}
                      : ByteRange{range.offset, std::min(range.length, end - range.offset)};
    }
    const std::uint64_t limit = store_->compute_newly_pinned_bytes(id, range);
    const std::uint64_t pinned_bytes = store_->get_pinned_bytes();
    if (limit > store_->get_free_bytes()) return;

    ModelImage& image = modify_image(model, id, *model[id]);
    if (id.snapshot_id == 0) ++image.snapshot.sequence;
    Tags tags;
    for (auto i = range.offset / kBlockSize; i < range.get_end() / kBlockSize; ++i) {
      tags.push_back(is_trim || random_.draw_chance(0.05) ? 0 : ++last_tag_);
      if (std::exchange(image.blocks[i], tags.back()) != tags.back() && id.snapshot_id == 0) {
        image.versions[i] = image.snapshot.sequence;
      }
    }
    if (id.snapshot_id != 0) {
      store_->install_blocks(id, range.offset,
                             is_trim ? ReadResult() : make_content(range.offset, tags),
                             Sequence(random_.draw_between(is_trim ? 0 : 1, 3)));
    } else {
      is_trim ? store_->write_zeros(id.pair_id, range)
              : store_.write(id.pair_id, range.offset, tags);
      store_->commit(id.pair_id, image.snapshot.sequence);
    }
    require(store_->get_pinned_bytes() <= pinned_bytes + limit, "a write pinned too much");
  }

  sim::Random random_;
  std::uint64_t max_chunk_count_;  // Of a replica.
  double pause_probability_;
  std::vector<Images> history_{1};  // The state after each mutation since the last recovery.
  std::size_t flushed_index_ = 0;
  Tag last_tag_ = 0;
  std::string violation_;
  SimulatedStore store_;
};

// A seed takes twenty times as long under the sanitizers, which check memory use, not the logic.
#ifdef __SANITIZE_ADDRESS__
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

using SnapshotScenario = std::string (SnapshotWorkload::*)();

// Returns the first violation among the seeds, or an empty string.
std::string find_snapshot_violation(SnapshotScenario scenario,
                                    std::uint64_t default_seed_count = 100) {
  spdlog::set_level(spdlog::level::err);
  const char* value = std::getenv("BULKHEAD_STORAGE_SEED_COUNT");
  const std::uint64_t seed_count = value != nullptr ? std::stoull(value) : default_seed_count;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const std::string violation = (SnapshotWorkload(seed).*scenario)();
    if (!violation.empty()) return fmt::format("seed {}: {}", seed, violation);
  }
  return "";
}

TEST(SnapshotCrashTest, RecoversAPrefixOfAllImagesAndFreesTheirSpace) {
  EXPECT_EQ(find_snapshot_violation(&SnapshotWorkload::run_with_crashes, kIsSanitized ? 50 : 250),
            "");
}

TEST(SnapshotCrashTest, RecoversHundredsOfDeletedSnapshotsThatHaveClones) {
  spdlog::set_level(spdlog::level::err);
  constexpr std::uint64_t kCloneCount = 400;
  for (std::uint64_t seed = 1; seed <= (kIsSanitized ? 1 : 8); ++seed) {
    EXPECT_EQ(SnapshotWorkload(seed, 2 * kCloneCount).run_with_deleted_origins(kCloneCount), "")
        << seed;
  }
}

TEST(SnapshotCrashTest, FoldsLoseNothingToTransientReadErrors) {
  EXPECT_EQ(find_snapshot_violation(&SnapshotWorkload::run_with_read_errors), "");
}

TEST(SnapshotCrashTest, OneRepairHealsEveryImageThatSharesADamagedBlock) {
  EXPECT_EQ(find_snapshot_violation(&SnapshotWorkload::run_with_damage), "");
}

TEST(SnapshotCrashTest, CatchesEveryInjectedBug) {
  if (kIsSanitized) GTEST_SKIP() << "The release build runs this control.";
  for (const char* bug : {"write_shared_row", "fold_shared_row", "fold_stale_blocks"}) {
    set_injected_bugs(bug);
    EXPECT_NE(find_snapshot_violation(&SnapshotWorkload::run_with_crashes, 2000), "") << bug;
  }
  set_injected_bugs("");
}

}  // namespace
}  // namespace bulkhead::storage
