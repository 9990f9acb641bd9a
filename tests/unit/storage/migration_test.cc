// Power loss during each disk operation that follows the first start on a full store of format 2.
// tests/harness/full_store_fixture.py wrote the store with the program of that format.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <limits>
#include <map>
#include <string>

#include "common/files.h"
#include "common/injected_bug.h"
#include "storage/device/disk_label.h"
#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr std::uint64_t kFullStoreCapacity = 16 * kMiB;
constexpr std::size_t kMigrationMutationCount = 60;

using TagsByPair = std::map<PairId, Tags>;

struct FullStoreFixture {
  sim::Medium::Image image;
  Superblock superblock;
  TagsByPair tags;
  std::uint64_t write_count = 0;
};

Superblock read_superblock(const sim::Medium& medium) {
  const Buffer area = Buffer::allocate(kSuperblockAreaSize);
  BULKHEAD_CHECK(medium.read(0, area.as_span()));
  return decode_superblock(area.as_string_view()).value();
}

// Each write and trim takes one sequence number of its replica.
std::uint64_t count_writes(const Store& store) {
  std::uint64_t count = 0;
  for (const PairId id : store.list_replicas()) count += store.find_replica(id)->last_sequence;
  return count;
}

FullStoreFixture load_full_store_fixture() {
  const std::filesystem::path directory = BULKHEAD_FULL_STORE_DIRECTORY;
  const Buffer disk = pad_to_blocks(read_file(directory / "disk").value());
  SimulatedStore store(kFullStoreCapacity);
  store.medium.write(0, disk.as_span().subspan(kDiskLabelSize));
  FullStoreFixture fixture{store.medium.get_image(), read_superblock(store.medium)};
  BULKHEAD_CHECK(fixture.superblock.format_version == 2 && fixture.superblock.generation > 0);
  BULKHEAD_CHECK(store.open({.is_read_only = true}).ok());
  fixture.write_count = count_writes(*store);
  std::uint64_t stored_bytes = 0;
  for (const PairId id : store->list_replicas()) {
    const std::uint64_t size = store->find_replica(id)->size;
    const std::string bytes = read_file(directory / fmt::format("{}.tags", size)).value();
    Tags& tags = fixture.tags[id];
    tags.resize(bytes.size() / sizeof(Tag));
    std::memcpy(tags.data(), bytes.data(), bytes.size());
    stored_bytes += store->get_stored_bytes(id);
  }
  BULKHEAD_CHECK(stored_bytes * 100 / kFullStoreCapacity == 92, "stored_bytes={}", stored_bytes);
  return fixture;
}

enum class MigrationWorkload { kOpenOnly, kOpenAndOverwrite };

// Runs with the same seed have the same events, up to the one that `event_limit` excludes.
class MigrationRun {
 public:
  MigrationRun(const FullStoreFixture& fixture, std::uint64_t seed,
               std::uint64_t event_limit = std::numeric_limits<std::uint64_t>::max())
      : fixture_(fixture),
        event_limit_(event_limit),
        random_(seed),
        store_(kFullStoreCapacity, seed) {
    store_.medium.restore(fixture.image);
    store_.medium.get_options().can_discard = seed % 2 == 0;
  }

  void run_workload(MigrationWorkload workload) {
    store_.start_opening();
    if (!run_until([&] { return store_.is_open(); })) return;
    if (workload == MigrationWorkload::kOpenOnly) return;
    while (mutations_.size() < kMigrationMutationCount) {
      for (auto count = random_.draw_between(1, 4); count > 0; --count) start_mutation();
      store_->flush([this, count = mutations_.size()] { flushed_count_ = count; });
      if (!run_until([&] { return flushed_count_ == mutations_.size(); })) return;
    }
    run_until([] { return false; });  // An idle store merges its overlay.
  }

  // Returns the first violation, or an empty string.
  std::string verify_after_power_loss() {
    if (!store_.failure.ok()) return std::string(get_message(store_.failure));
    if (const Status status = store_.restart(); !status.ok()) {
      return std::string(get_message(status));
    }
    if (store_->get_log_damage()) return "recovery reported log damage";
    if (read_superblock(store_.medium).format_version != kFormatVersion) {
      return "the superblock still has format_version 2";
    }
    const std::uint64_t count = count_writes(*store_) - fixture_.write_count;
    if (count < flushed_count_ || count > mutations_.size()) {
      return fmt::format("recovered {} mutations, expected {} to {}", count, flushed_count_,
                         mutations_.size());
    }
    TagsByPair expected = fixture_.tags;
    for (const Mutation& mutation : std::span(mutations_).first(count)) {
      std::ranges::copy(mutation.tags, &expected.at(mutation.pair_id)[mutation.block_index]);
    }
    if (read_all_tags() == expected) return "";
    return fmt::format("the data differs from that after {} mutations", count);
  }

  // For each disk operation, the number of events before the one that executes it.
  [[nodiscard]] const std::vector<std::uint64_t>& get_operation_event_counts() const {
    return operation_event_counts_;
  }
  [[nodiscard]] std::uint64_t count_checkpoints() const {
    return read_superblock(store_.medium).generation - fixture_.superblock.generation;
  }

 private:
  struct Mutation {
    PairId pair_id;
    std::uint64_t block_index = 0;
    Tags tags;
  };

  // Returns false at the event limit or the timeout.
  bool run_until(absl::FunctionRef<bool()> predicate) {
    const auto is_at_limit = [&] { return store_.world.get_event_count() >= event_limit_; };
    const bool is_before_timeout = store_.world.run_until([&] {
      record_disk_operation();
      return is_at_limit() || predicate();
    });
    return is_before_timeout && !is_at_limit();
  }

  void record_disk_operation() {
    const sim::Medium::Counters& counters = store_.medium.get_counters();
    const std::uint64_t sum = counters.read_count + counters.write_count + counters.flush_count +
                              counters.discarded_bytes;
    if (std::exchange(counter_sum_, sum) == sum) return;
    operation_event_counts_.push_back(store_.world.get_event_count() - 1);
  }

  // A small or a large write or trim. Half of the large ones are whole chunks.
  void start_mutation() {
    const auto& [id, initial_tags] = random_.draw_element(fixture_.tags);
    const bool is_large = random_.draw_chance(0.5);
    const std::uint64_t unit = is_large && random_.draw_chance(0.5) ? kBlocksPerChunk : 1;
    Tags tags(round_up(random_.draw_between(1, is_large ? kBlocksPerChunk : 4), unit));
    const std::uint64_t index =
        round_down(random_.draw_between(0, initial_tags.size() - tags.size()), unit);
    store_->commit(id, store_->find_replica(id)->last_sequence);
    if (random_.draw_chance(0.1)) {
      store_->write_zeros(id, {index * kBlockSize, tags.size() * kBlockSize});
    } else {
      for (Tag& tag : tags) tag = ++last_tag_;
      store_.write(id, index * kBlockSize, tags);
    }
    mutations_.push_back({id, index, std::move(tags)});
  }

  TagsByPair read_all_tags() {
    TagsByPair tags;
    for (const PairId id : store_->list_replicas()) {
      for (std::uint64_t offset = 0; offset < store_->find_replica(id)->size;
           offset += kChunkSize) {
        std::ranges::copy(store_.read(id, offset, kBlocksPerChunk), std::back_inserter(tags[id]));
      }
    }
    return tags;
  }

  const FullStoreFixture& fixture_;
  std::uint64_t event_limit_;
  sim::Random random_;
  std::vector<Mutation> mutations_;
  std::size_t flushed_count_ = 0;
  Tag last_tag_ = Tag{1} << 32U;  // Above the fixture's tags.
  std::uint64_t counter_sum_ = 0;
  std::vector<std::uint64_t> operation_event_counts_;
  SimulatedStore store_;
};

// The operation is in flight at the power loss, so a write is dropped, torn or complete. Returns
// the first violation, or an empty string.
std::string find_migration_violation(MigrationWorkload workload, std::uint64_t default_seed_count) {
  spdlog::set_level(spdlog::level::err);
  const char* value = std::getenv("BULKHEAD_STORAGE_SEED_COUNT");
  const std::uint64_t seed_count = value != nullptr ? std::stoull(value) : default_seed_count;
  const FullStoreFixture fixture = load_full_store_fixture();
  std::size_t power_loss_count = 0;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    MigrationRun complete_run(fixture, seed);
    complete_run.run_workload(workload);
    if (workload == MigrationWorkload::kOpenAndOverwrite) {
      EXPECT_GT(complete_run.count_checkpoints(), kLogAreaCount) << "seed " << seed;
    }
    std::vector<std::uint64_t> event_limits = complete_run.get_operation_event_counts();
    event_limits.push_back(std::numeric_limits<std::uint64_t>::max());
    for (const std::uint64_t event_limit : event_limits) {
      MigrationRun run(fixture, seed, event_limit);
      run.run_workload(workload);
      if (const std::string violation = run.verify_after_power_loss(); !violation.empty()) {
        return fmt::format("seed {}, event_limit {}: {}", seed, event_limit, violation);
      }
    }
    power_loss_count += event_limits.size();
  }
  testing::Test::RecordProperty("power_loss_count", std::to_string(power_loss_count));
  return "";
}

TEST(MigrationTest, SurvivesPowerLossAtEveryOperationOfTheFirstOpen) {
  EXPECT_EQ(find_migration_violation(MigrationWorkload::kOpenOnly, 20), "");
}

TEST(MigrationTest, SurvivesPowerLossAtEveryOperationOfTheFirstWritesAndCheckpoints) {
  EXPECT_EQ(find_migration_violation(MigrationWorkload::kOpenAndOverwrite, 2), "");
}

class ChecksumUpgradeTest : public testing::Test {
 protected:
  void SetUp() override {
    store_.medium.restore(fixture_.image);
    ASSERT_TRUE(store_.open().ok());
    store_.run_until_idle();
    for (; offset_ < store_->find_replica(id_)->size; offset_ += kChunkSize) {
      if (read_chunk(&Store::read).legacy_blocks.size() > 1) return;
    }
    FAIL() << "no chunk has checksums of format 2";
  }

  template <typename Function>
  ReadResult read_chunk(
      Function function, const std::function<void()>& interfere = [] {}) {
    std::optional<ReadResult> result;
    std::invoke(function, *store_, id_, ByteRange{offset_, kChunkSize},
                [&](ReadResult content) { result = std::move(content); });
    interfere();
    BULKHEAD_CHECK(store_.world.run_until([&] { return result.has_value(); }));
    return *std::move(result);
  }

  const FullStoreFixture fixture_ = load_full_store_fixture();
  const PairId id_ = fixture_.tags.begin()->first;
  SimulatedStore store_{kFullStoreCapacity};
  std::uint64_t offset_ = 0;
};

TEST_F(ChecksumUpgradeTest, ScrubReplacesOldChecksumsAndKeepsContentAndVersions) {
  const Sequence version = store_->get_chunk_version(id_, offset_ / kChunkSize);
  const Tags tags = extract_tags(offset_, read_chunk(&Store::scrub));
  store_.run_until_idle();
  ASSERT_TRUE(store_.restart().ok());
  const ReadResult content = read_chunk(&Store::read);
  EXPECT_TRUE(content.legacy_blocks.empty());
  EXPECT_EQ(extract_tags(offset_, content), tags);
  EXPECT_EQ(store_->get_chunk_version(id_, offset_ / kChunkSize), version);
}

TEST_F(ChecksumUpgradeTest, ScrubDoesNotUndoAWriteOrAMark) {
  const std::vector<std::uint64_t> offsets = read_chunk(&Store::read).legacy_blocks;
  read_chunk(&Store::scrub, [&] { store_.write(id_, offsets[0], {12345}); });
  EXPECT_EQ(store_.read(id_, offsets[0], 1), Tags{12345});
  store_->mark_bad_blocks(id_, {&offsets[1], 1}, {});
  read_chunk(&Store::scrub);
  EXPECT_EQ(store_->list_bad_blocks(id_, {offset_, kChunkSize}, 2).size(), 1);
}

TEST(MigrationTest, DetectsMissingFlushes) {
  for (const char* bug : {"skip_log_flush", "skip_checkpoint_flush"}) {
    set_injected_bugs(bug);
    EXPECT_NE(find_migration_violation(MigrationWorkload::kOpenAndOverwrite, 2), "") << bug;
  }
  set_injected_bugs("");
}

}  // namespace
}  // namespace bulkhead::storage
