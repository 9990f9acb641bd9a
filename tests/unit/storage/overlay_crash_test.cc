// Seeded scattered writes over several table pages, so that runs are written, merged and reused,
// with crashes and disk faults.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <map>
#include <string>

#include "common/injected_bug.h"
#include "storage/engine/disk_costs.h"
#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// The second replica comes and goes, and takes all of the capacity that the first leaves.
constexpr std::array kPairs = {PairId(1), PairId(2)};

struct Mutation {
  enum class Kind { kWrite, kTrim, kCreate, kDelete };

  Kind kind = Kind::kWrite;
  PairId id;
  ByteRange range;
  Tag first_tag = 0;
};

using ReplicaTags = std::map<PairId, Tags>;

void apply_mutation(ReplicaTags& model, const Mutation& mutation) {
  if (mutation.kind == Mutation::Kind::kDelete) return static_cast<void>(model.erase(mutation.id));
  Tags& tags = model[mutation.id];
  if (mutation.kind == Mutation::Kind::kCreate)
    return tags.resize(mutation.range.length / kBlockSize);
  for (std::uint64_t i = 0; i < mutation.range.length / kBlockSize; ++i) {
    tags[mutation.range.offset / kBlockSize + i] =
        mutation.kind == Mutation::Kind::kWrite ? mutation.first_tag + i : 0;
  }
}

class ScatteredWorkload {
 public:
  explicit ScatteredWorkload(std::uint64_t seed)
      : random_(seed),
        chunk_count_(random_.draw_between(30, random_.draw_chance(0.5) ? 500 : 100)),
        first_chunk_count_(random_.draw_between(chunk_count_ / 3, chunk_count_ - 1)),
        hot_probability_(random_.draw_fraction()),
        store_(chunk_count_ * kChunkSize, seed) {
    store_.medium.get_options().latency.spike_probability = 0.02;
    store_.medium.get_options().latency.max_spike = microseconds(30'000);
  }

  // Returns the first violation, or an empty string.
  std::string run_with_crashes() {
    for (int round = 0; round < 5 && recover(); ++round) {
      if (random_.draw_chance(0.1)) store_.medium.get_options().write_error_probability = 0.001;
      run_steps();
      // Often during the merges of an idle store.
      if (random_.draw_chance(0.3)) {
        store_.world.run_for(seconds(3) * random_.draw_between(1, 2) +
                             random_.draw_duration({}, milliseconds(100)));
      }
      store_.medium.get_options().write_error_probability = 0;
      random_.draw_chance(0.7) ? store_.lose_power() : store_.kill();
    }
    return violation_;
  }

  // Merges retry a failed read, and write back nothing that they could not read.
  std::string run_with_read_errors() {
    if (!recover()) return violation_;
    store_.medium.get_options().read_error_probability = 0.02;
    run_steps();
    run_steps();
    store_.run_until_idle();
    store_.medium.get_options().read_error_probability = 0;
    require(read_model() == model_, "a transient read error lost data");
    return violation_;
  }

  // Damage to the data area, which holds the runs and summaries, costs only the damaged block.
  std::string run_with_damage() {
    if (!recover()) return violation_;
    run_steps();
    run_steps();
    store_.flush();
    store_.lose_power();
    const std::uint64_t start = Geometry::compute(chunk_count_ * kChunkSize).get_extent_offset(0);
    std::vector<std::uint64_t> offsets;
    const bool damages_summary = random_.draw_chance(0.5);
    for (const auto& [offset, block] : store_.medium.get_image()) {
      const bool is_tag = block && std::equal(block->begin(), block->end() - sizeof(Tag),
                                              block->begin() + sizeof(Tag));
      if (offset >= start && is_tag != damages_summary) offsets.push_back(offset);
    }
    if (offsets.empty()) return violation_;
    const std::uint64_t offset = random_.draw_element(offsets);
    random_.draw_chance(0.5) ? store_.medium.corrupt_block(offset)
                             : store_.medium.make_unreadable(offset);
    const Status status = store_.open();
    if (!require(status.ok(), get_message(status))) return violation_;
    for (int pass = 0; pass < 2; ++pass) {
      ReplicaTags actual = read_model();
      int bad_count = 0;
      for (auto& [id, tags] : actual) {
        for (std::size_t i = 0; i < tags.size(); ++i) {
          if (tags[i] != kBadBlock) continue;
          tags[i] = model_.at(id).at(i);
          ++bad_count;
        }
      }
      require(actual == model_ && bad_count <= 1, "damage spread to other blocks");
      store_.run_until_idle();
    }
    return violation_;
  }

 private:
  bool require(bool condition, const std::string& violation) {
    if (!condition && violation_.empty()) violation_ = violation;
    return violation_.empty();
  }

  // The scrub state follows each mutation with its number, so a crash may separate the two.
  bool recover() {
    const Status status = store_.open(
        {.checksum_cache_size = random_.draw_below(20) * kBlockSize,
         .overlay_entry_limit = random_.draw_chance(0.3) ? random_.draw_below(8000)
                                                         : StoreOptions().overlay_entry_limit,
         .request_cost = random_.draw_chance(0.5)
                             ? std::nullopt
                             : std::optional(random_.draw_below(kMaxRequestCost + 1))});
    if (!require(status.ok(), get_message(status))) return false;
    const std::size_t count = mutations_.empty() ? 0 : std::stoull(store_->get_scrub_state());
    require(count >= flushed_count_, "a flushed mutation was lost");
    for (std::size_t i = 0; i < count; ++i) apply_mutation(recovered_model_, mutations_.at(i));
    model_ = read_model();
    if (model_ != recovered_model_ && count < mutations_.size()) {
      apply_mutation(recovered_model_, mutations_[count]);
    }
    mutations_.clear();
    flushed_count_ = 0;
    store_->set_scrub_state("0");
    store_.flush();
    return require(model_ == recovered_model_, "the recovered state is no prefix");
  }

  ReplicaTags read_model() {
    ReplicaTags model;
    for (const PairId id : store_->list_replicas()) {
      for (std::uint64_t offset = 0; offset < store_->find_replica(id)->size;
           offset += kChunkSize) {
        std::ranges::copy(store_.read(id, offset, kBlocksPerChunk), std::back_inserter(model[id]));
      }
    }
    return model;
  }

  void run_steps() {
    for (auto count = random_.draw_between(1, 3000); count > 0 && store_.failure.ok(); --count) {
      submit_mutation(draw_mutation());
      if (random_.draw_chance(0.2)) start_small_read();
      if (random_.draw_chance(0.02)) continue_sequential_read();
      if (random_.draw_chance(0.05)) {
        store_->flush([this, size = mutations_.size()] { flushed_count_ = size; });
        store_.world.run_for(random_.draw_duration({}, microseconds(2000)));
      }
      if (random_.draw_chance(0.01)) store_.flush();
      if (random_.draw_chance(0.0003)) store_.world.run_for(random_.draw_duration({}, seconds(7)));
    }
  }

  // Hot chunks collect enough blocks to be rewritten whole.
  ByteRange draw_range(PairId id, std::uint64_t max_length) {
    const std::uint64_t size = model_.at(id).size() * kBlockSize;
    const std::uint64_t limit =
        random_.draw_chance(hot_probability_) ? std::min(size, 16 * kChunkSize) : size;
    const std::uint64_t offset = round_down(random_.draw_below(limit), kBlockSize);
    return {offset,
            std::min(round_up(random_.draw_between(1, max_length), kBlockSize), size - offset)};
  }

  Mutation draw_mutation() {
    using Kind = Mutation::Kind;
    if (model_.empty()) return {Kind::kCreate, kPairs[0], {0, first_chunk_count_ * kChunkSize}};
    if (random_.draw_chance(0.001)) {
      return {model_.contains(kPairs[1]) ? Kind::kDelete : Kind::kCreate,
              kPairs[1],
              {0, (chunk_count_ - first_chunk_count_) * kChunkSize}};
    }
    const PairId id = random_.draw_element(model_).first;
    if (random_.draw_chance(0.02)) {
      return {Kind::kTrim, id, draw_range(id, random_.draw_chance(0.1) ? kMaxIoSize : 16 * kKiB)};
    }
    const ByteRange range = draw_range(id, random_.draw_chance(0.003) ? kMaxIoSize
                                           : random_.draw_chance(0.1) ? 24 * kKiB
                                                                      : kBlockSize);
    return {Kind::kWrite, id, range,
            std::exchange(next_tag_, next_tag_ + range.length / kBlockSize)};
  }

  void submit_mutation(const Mutation& mutation) {
    apply_mutation(model_, mutation);
    mutations_.push_back(mutation);
    const auto [kind, id, range, first_tag] = mutation;
    if (kind == Mutation::Kind::kCreate) {
      require(store_->create_replica(id, range.length, "").ok(), "the overlay denied capacity");
    } else if (kind == Mutation::Kind::kDelete) {
      store_->delete_replica(id);
    } else {
      kind == Mutation::Kind::kTrim ? store_->write_zeros(id, range)
                                    : store_.write(id, range.offset, get_tags(id, range));
      store_->commit(id, store_->find_replica(id)->last_sequence);
    }
    store_->set_scrub_state(std::to_string(mutations_.size()));
  }

  [[nodiscard]] Tags get_tags(PairId id, ByteRange range) const {
    const Tag* first = &model_.at(id)[range.offset / kBlockSize];
    return {first, first + range.length / kBlockSize};
  }

  void start_small_read() {
    const PairId id = random_.draw_element(model_).first;
    start_read(id, draw_range(id, 64 * kKiB));
  }

  // These are large enough for the store to read ahead.
  void continue_sequential_read() {
    const std::uint64_t length =
        round_up(random_.draw_between(2 * kChunkSize, kMaxIoSize), kBlockSize);
    if (next_read_offset_ + length > first_chunk_count_ * kChunkSize) next_read_offset_ = 0;
    start_read(kPairs[0], {std::exchange(next_read_offset_, next_read_offset_ + length), length});
  }

  void start_read(PairId id, ByteRange range) {
    store_->read(
        id, range, [this, range, expected = get_tags(id, range)](const ReadResult& result) {
          const bool may_fail = store_.medium.get_options().read_error_probability > 0;
          require(std::ranges::equal(extract_tags(range.offset, result), expected,
                                     [may_fail](Tag left, Tag right) {
                                       return left == right || (may_fail && left == kBadBlock);
                                     }),
                  "a read returned wrong data");
        });
  }

  sim::Random random_;
  std::uint64_t chunk_count_;
  std::uint64_t first_chunk_count_;
  double hot_probability_;
  ReplicaTags recovered_model_;
  std::vector<Mutation> mutations_;  // Since the last recovery.
  ReplicaTags model_;
  std::size_t flushed_count_ = 0;
  std::uint64_t next_read_offset_ = 0;
  Tag next_tag_ = 1;
  std::string violation_;
  SimulatedStore store_;
};

using ScatteredScenario = std::string (ScatteredWorkload::*)();

// Returns the first violation among the seeds, or an empty string.
std::string find_scattered_violation(ScatteredScenario scenario,
                                     std::uint64_t default_seed_count = 20) {
  spdlog::set_level(spdlog::level::err);
  const char* value = std::getenv("BULKHEAD_STORAGE_SEED_COUNT");
  const std::uint64_t seed_count = value != nullptr ? std::stoull(value) : default_seed_count;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const std::string violation = (ScatteredWorkload(seed).*scenario)();
    if (!violation.empty()) return fmt::format("seed {}: {}", seed, violation);
  }
  return "";
}

TEST(OverlayCrashTest, RecoversAPrefixThatIncludesTheLastFlush) {
  EXPECT_EQ(find_scattered_violation(&ScatteredWorkload::run_with_crashes), "");
}

TEST(OverlayCrashTest, MergesLoseNothingToTransientReadErrors) {
  EXPECT_EQ(find_scattered_violation(&ScatteredWorkload::run_with_read_errors), "");
}

TEST(OverlayCrashTest, DamagedRunOrSummaryCostsAtMostOneBlock) {
  EXPECT_EQ(find_scattered_violation(&ScatteredWorkload::run_with_damage), "");
}

TEST(OverlayCrashTest, CatchesEveryInjectedBug) {
  const std::map<std::string, ScatteredScenario> scenarios = {
      {"release_run_early", &ScatteredWorkload::run_with_crashes},
      {"replay_merged_entries", &ScatteredWorkload::run_with_crashes},
      {"rewrite_unverified_span", &ScatteredWorkload::run_with_read_errors},
  };
  for (const auto& [bug, scenario] : scenarios) {
    set_injected_bugs(bug);
    EXPECT_NE(find_scattered_violation(scenario, 200), "") << bug;
  }
  set_injected_bugs("");
}

}  // namespace
}  // namespace bulkhead::storage
