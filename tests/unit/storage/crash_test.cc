// Seeded workloads with crashes and disk faults, checked against a reference model.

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
using std::chrono::seconds;

struct ModelReplica {
  std::string metadata;
  Sequence committed_sequence;
  std::vector<ByteRange> uncommitted_ranges;
  Tags blocks;
  // Of the chunks that were ever written, and not freed by a copy since.
  std::map<std::uint64_t, Sequence> chunk_versions;
  Sequence oldest_listable_sequence;
  std::map<std::uint64_t, BlockOrigin> marks;

  [[nodiscard]] Sequence get_last_sequence() const {
    return committed_sequence + uncommitted_ranges.size();
  }
  [[nodiscard]] std::uint64_t get_size() const { return blocks.size() * kBlockSize; }
  [[nodiscard]] bool has_data(std::uint64_t index) const {
    const auto chunk = std::span(blocks).subspan(index * kBlocksPerChunk);
    return std::ranges::any_of(chunk.first(std::min(chunk.size(), kBlocksPerChunk)),
                               std::identity());
  }
  bool operator==(const ModelReplica&) const = default;

  void set_blocks(std::uint64_t offset, const Tags& tags, Sequence version) {
    for (std::size_t i = 0; i < tags.size(); ++i) {
      const std::uint64_t index = (offset / kBlockSize + i) / kBlocksPerChunk;
      blocks[offset / kBlockSize + i] = tags[i];
      marks.erase(offset + i * kBlockSize);
      chunk_versions[index] = version;
    }
  }

  void set_zeros(ByteRange range, Sequence version) {
    for (auto& [index, chunk_version] : chunk_versions) {
      if (range.overlaps({index * kChunkSize, kChunkSize}) && has_data(index))
        chunk_version = version;
    }
    std::fill_n(&blocks[range.offset / kBlockSize], range.length / kBlockSize, 0);
    marks.erase(marks.lower_bound(range.offset), marks.lower_bound(range.get_end()));
  }
};

struct Model {
  std::string node_metadata;
  std::string scrub_state;
  std::map<PairId, ModelReplica> replicas;

  [[nodiscard]] std::uint64_t get_provisioned_bytes() const {
    std::uint64_t sum = 0;
    for (const auto& [id, replica] : replicas) sum += round_up(replica.get_size(), kChunkSize);
    return sum;
  }
  bool operator==(const Model&) const = default;
};

// Whether `actual` is `expected`, except for blocks that it reports as bad.
bool matches_except_bad_blocks(const Tags& actual, const Tags& expected) {
  return std::ranges::equal(actual, expected,
                            [](Tag left, Tag right) { return left == right || left == kBadBlock; });
}

class Workload {
 public:
  explicit Workload(std::uint64_t seed)
      : random_(seed),
        capacity_(random_.draw_between(2, random_.draw_chance(0.1) ? 200 : 40) * kChunkSize),
        large_write_probability_(random_.draw_fraction() * 0.5),
        pause_probability_(random_.draw_fraction()),
        store_(capacity_, seed) {
    store_.medium.get_options().can_discard = seed % 2 == 0;
    store_.medium.get_options().latency.spike_probability = 0.02;
    store_.medium.get_options().latency.max_spike = microseconds(20'000);
  }

  // Returns the first violation, or an empty string.
  std::string run_with_crashes() {
    for (int round = 0; round < 6 && violation_.empty(); ++round) {
      if (!recover()) break;
      if (random_.draw_chance(0.2)) {
        store_.medium.get_options().write_error_probability = 0.01;
        store_.medium.get_options().flush_error_probability = 0.1;
      }
      run_steps();
      store_.medium.get_options().write_error_probability = 0;
      store_.medium.get_options().flush_error_probability = 0;
      crash();
      if (random_.draw_chance(0.2)) {
        store_.start_opening();
        store_.world.run_for(random_.draw_duration({}, microseconds(3000)));
        crash();
      }
    }
    return violation_;
  }

  // A damaged store may refuse to open or report bad blocks, but must not return other data.
  std::string run_with_damage() {
    if (!recover()) return violation_;
    run_steps();
    store_.run_until_idle();
    const sim::Medium::Image old_blocks = store_.medium.get_image();
    run_steps();
    const Model expected = history_.back();
    // A lost write of the last batch cannot be detected, so that batch holds nothing of interest.
    store_.flush();
    store_->set_node_metadata(expected.node_metadata);
    store_.flush();
    store_.lose_power();
    damage_block(old_blocks);
    if (!store_.open().ok()) return violation_;

    store_.run_until_idle();
    Model actual = extract_model();
    for (auto& [id, replica] : actual.replicas) {
      const auto other = expected.replicas.find(id);
      if (other != expected.replicas.end() &&
          matches_except_bad_blocks(replica.blocks, other->second.blocks)) {
        replica.blocks = other->second.blocks;
      }
    }
    require(actual == expected, "damage changed the content");
    return violation_;
  }

  // One flipped bit in the log, also in a batch that was just flushed, is never a silent loss.
  std::string run_with_flipped_log_bit() {
    if (!recover()) return violation_;
    run_steps();
    store_.flush();
    const sim::Medium::Image old_blocks = store_.medium.get_image();
    Model model = history_.back();
    mutate(model);
    store_.flush();
    store_.lose_power();
    const std::uint64_t log_end = Geometry::compute(capacity_).get_manifest_offset(0);
    std::vector<std::uint64_t> offsets;
    for (const auto& [offset, block] : store_.medium.get_image()) {
      const auto old_block = old_blocks.find(offset);
      const bool is_new = old_block == old_blocks.end() || old_block->second != block;
      if (is_new && offset >= kSuperblockAreaSize && offset < log_end) offsets.push_back(offset);
    }
    if (offsets.empty()) return violation_;
    store_.medium.corrupt_block(random_.draw_element(offsets));
    if (!store_.open().ok()) return violation_;
    const Model actual = extract_model();
    for (const auto& [id, replica] : model.replicas) {
      const auto found = actual.replicas.find(id);
      const auto& damage = store_->get_log_damage();
      require((damage && damage->affects(id)) ||
                  (found != actual.replicas.end() &&
                   found->second.get_last_sequence() == replica.get_last_sequence() &&
                   found->second.metadata == replica.metadata),
              "a flushed mutation was lost silently");
    }
    return violation_;
  }

 private:
  bool require(bool condition, const std::string& violation) {
    if (!condition && violation_.empty()) violation_ = violation;
    return condition;
  }

  void crash() { random_.draw_chance(0.7) ? store_.lose_power() : store_.kill(); }

  // Bit rot, a lost write or a misdirected write.
  void damage_block(const sim::Medium::Image& old_blocks) {
    sim::Medium::Image blocks = store_.medium.get_image();
    // Half of the seeds aim at the metadata, which is a small share of the blocks.
    const Geometry geometry = Geometry::compute(capacity_);
    std::vector<std::uint64_t> offsets = store_.medium.list_written_offsets();
    if (random_.draw_chance(0.5)) {
      std::erase_if(offsets, [&](std::uint64_t offset) {
        return offset >= kSuperblockAreaSize && (offset < geometry.get_manifest_offset(0) ||
                                                 offset >= geometry.get_extent_offset(0));
      });
    }
    const std::uint64_t offset = random_.draw_element(offsets);
    if (random_.draw_chance(0.3)) return store_.medium.corrupt_block(offset);
    const auto old_block = old_blocks.find(offset);
    blocks[offset] = random_.draw_chance(0.5)        ? random_.draw_element(blocks).second
                     : old_block == old_blocks.end() ? nullptr
                                                     : old_block->second;
    store_.medium.restore(std::move(blocks));
  }

  bool recover() {
    staged_chunks_.clear();
    const Status status = store_.open({.checksum_cache_size = random_.draw_below(4) * kBlockSize});
    if (!require(status.ok(), get_message(status))) return false;
    require(!store_->get_log_damage(), "a crash was taken for damage");
    require(store_->get_durable_position() >= durable_position_, "the durable position fell");
    durable_position_ = store_->get_durable_position();
    Model recovered = extract_model();
    const auto candidates = std::span(history_).subspan(flushed_index_);
    const bool is_prefix = std::ranges::find(candidates, recovered) != candidates.end();
    history_ = {std::move(recovered)};
    flushed_index_ = 0;
    return require(is_prefix, "the recovered state is no prefix that includes the last flush");
  }

  Model extract_model() {
    Model model{.node_metadata = store_->get_node_metadata(),
                .scrub_state = store_->get_scrub_state()};
    for (const PairId id : store_->list_replicas()) {
      const StoredReplica& stored = *store_->find_replica(id);
      ModelReplica& replica = model.replicas[id];
      replica.metadata = stored.metadata;
      replica.committed_sequence = stored.committed_sequence;
      for (const UncommittedWrite& write : stored.uncommitted_writes) {
        replica.uncommitted_ranges.push_back(write.range);
        require(write.sequence == replica.get_last_sequence(), "wrong uncommitted sequence");
      }
      require(stored.last_sequence == replica.get_last_sequence(), "wrong last_sequence");
      replica.oldest_listable_sequence = stored.oldest_listable_sequence;
      for (const Change& change : store_.list_changes(id, Sequence(), {0, stored.size}).changes) {
        for (auto offset = change.range.offset; offset < change.range.get_end();
             offset += kChunkSize) {
          replica.chunk_versions[offset / kChunkSize] = change.version;
        }
      }
      std::map<Epoch, std::uint64_t> mark_counts;
      for (const BadBlock& block : store_->list_bad_blocks(id, {0, stored.size}, stored.size)) {
        replica.marks[block.offset] = block.origin;
        ++mark_counts[block.origin.cutover_epoch];
      }
      require(mark_counts == stored.bad_block_counts, "wrong counts of bad blocks");
      for (std::uint64_t offset = 0; offset < stored.size; offset += kMaxIoSize) {
        const std::uint64_t length = std::min(kMaxIoSize, stored.size - offset);
        std::ranges::copy(store_.read(id, offset, length / kBlockSize),
                          std::back_inserter(replica.blocks));
      }
    }
    require(store_->get_provisioned_bytes() == model.get_provisioned_bytes(), "wrong space");
    return model;
  }

  void run_steps() {
    for (auto count = random_.draw_between(1, 150); count > 0 && store_.failure.ok(); --count) {
      Model model = history_.back();
      mutate(model);
      history_.push_back(std::move(model));
      if (random_.draw_chance(0.3)) start_flush();
      if (random_.draw_chance(0.3)) start_read();
      if (random_.draw_chance(0.05)) start_staging(history_.back());
      if (random_.draw_chance(pause_probability_)) {
        store_.world.run_for(random_.draw_duration({}, microseconds(1000)));
      }
      if (random_.draw_chance(0.01)) store_.world.run_for(random_.draw_duration({}, seconds(5)));
    }
  }

  void start_flush() {
    store_->flush([this, index = history_.size() - 1] {
      require(store_.failure.ok(), "a flush completed after a disk failure");
      require(index >= flushed_index_, "flushes completed out of order");
      flushed_index_ = index;
      durable_position_ = store_->get_durable_position();
    });
  }

  // The store resolves a read when it starts, which is stricter than its interface.
  void start_read() {
    if (history_.back().replicas.empty()) return;
    const auto& [id, replica] = random_.draw_element(history_.back().replicas);
    const ByteRange range = draw_range(replica.get_size(), kMaxIoSize);
    const Tag* first = &replica.blocks[range.offset / kBlockSize];
    store_->read(id, range,
                 [this, range, expected = Tags(first, first + range.length / kBlockSize)](
                     const ReadResult& result) {
                   // A failed flush drops cached writes, so their blocks may be reported as bad.
                   const Tags actual = extract_tags(range.offset, result);
                   require(store_.medium.get_options().flush_error_probability > 0
                               ? matches_except_bad_blocks(actual, expected)
                               : actual == expected,
                           "a read returned wrong data");
                 });
  }

  void start_staging(const Model& model) {
    if (model.replicas.empty()) return;
    const std::uint64_t size = random_.draw_element(model.replicas).second.get_size();
    const ByteRange range{round_down(random_.draw_below(size), kChunkSize), kChunkSize};
    Tags tags = draw_tags(range);
    std::ranges::replace(tags, kBadBlock, Tag{0});
    std::ignore = store_->stage_chunk(make_content(range.offset, tags).data,
                                      [this, range, tags](StagedChunk chunk) {
                                        staged_chunks_.emplace_back(range, tags, std::move(chunk));
                                      });
  }

  ByteRange draw_range(std::uint64_t size, std::uint64_t max_length) {
    const bool is_large = random_.draw_chance(large_write_probability_);
    const std::uint64_t unit = is_large && random_.draw_chance(0.6) ? kChunkSize : kBlockSize;
    const std::uint64_t offset = round_down(random_.draw_below(size), unit);
    const std::uint64_t length = random_.draw_between(1, is_large ? max_length : 4 * kBlockSize);
    return {offset, std::min(round_up(length, unit), size - offset)};
  }

  Tags draw_tags(ByteRange range) {
    Tags tags(range.length / kBlockSize);
    const double zero_probability = random_.draw_chance(0.1) ? 0.8 : 0.02;
    for (Tag& tag : tags) {
      tag = random_.draw_chance(zero_probability) ? 0
            : random_.draw_chance(0.01)           ? kBadBlock
                                                  : ++last_tag_;
    }
    return tags;
  }

  std::string draw_metadata() { return std::to_string(++last_tag_); }

  void mutate(Model& model) {
    if (model.replicas.empty() || random_.draw_chance(0.1)) return provision(model);
    auto& [id, replica] = random_.draw_element(model.replicas);
    const std::uint64_t choice = random_.draw_below(100);
    if (!staged_chunks_.empty() && random_.draw_chance(0.1)) {
      install_staged_chunk(id, replica);
    } else if (choice < 8) {
      mark_bad_blocks(id, replica);
    } else if (choice < 10) {
      store_->set_scrub_state(model.scrub_state = draw_metadata());
    } else if (choice < 60) {
      const ByteRange range = draw_range(replica.get_size(), kMaxIoSize);
      const Tags tags = draw_tags(range);
      replica.uncommitted_ranges.push_back(range);
      replica.set_blocks(range.offset, tags, replica.get_last_sequence());
      store_.write(id, range.offset, tags);
    } else if (choice < 68) {
      const ByteRange range = draw_range(replica.get_size(), replica.get_size());
      replica.uncommitted_ranges.push_back(range);
      replica.set_zeros(range, replica.get_last_sequence());
      store_->write_zeros(id, range);
    } else if (choice < 80) {
      auto& ranges = replica.uncommitted_ranges;
      const std::uint64_t count = random_.draw_between(0, ranges.size());
      ranges.erase(ranges.begin(), ranges.begin() + static_cast<std::ptrdiff_t>(count));
      replica.committed_sequence = replica.committed_sequence + count;
      store_->commit(id, replica.committed_sequence);
    } else if (choice < 92) {
      install_blocks(id, replica);
    } else if (choice < 94) {
      replica.uncommitted_ranges.clear();
      replica.committed_sequence = Sequence(random_.draw_below(1000));
      replica.oldest_listable_sequence = Sequence(replica.committed_sequence / 2);
      store_->reset_sequence(id, replica.committed_sequence, replica.oldest_listable_sequence);
    } else if (choice < 96) {
      store_->set_replica_metadata(id, replica.metadata = draw_metadata());
    } else if (choice < 98) {
      store_->set_node_metadata(model.node_metadata = draw_metadata());
    } else {
      store_->delete_replica(id);
      model.replicas.erase(PairId{id});
    }
  }

  void install_blocks(PairId id, ModelReplica& replica) {
    ByteRange range = draw_range(replica.get_size(), kChunkSize);
    const std::uint64_t start = round_down(range.offset, kChunkSize);
    const std::uint64_t end = std::min(start + kChunkSize, replica.get_size());
    if (random_.draw_chance(0.2)) {
      replica.set_zeros({start, end - start}, Sequence());
      replica.chunk_versions.erase(start / kChunkSize);
      return store_->install_blocks(id, start, {}, Sequence());
    }
    range.length = std::min(range.length, end - range.offset);
    const Tags tags = draw_tags(range);
    const Sequence version = random_.draw_chance(0.3) ? kUnknownVersion : Sequence(++last_tag_);
    replica.set_blocks(range.offset, tags, version);
    store_->install_blocks(id, range.offset, make_content(range.offset, tags), version);
  }

  void mark_bad_blocks(PairId id, ModelReplica& replica) {
    const BlockOrigin origin{Epoch(random_.draw_below(3)), Sequence(random_.draw_below(2)),
                             random_.draw_chance(0.5)};
    const std::uint64_t start = round_down(random_.draw_below(replica.get_size()), kChunkSize);
    std::vector<std::uint64_t> offsets;
    for (auto offset = start; offset < std::min(start + kChunkSize, replica.get_size());
         offset += kBlockSize) {
      if (random_.draw_chance(0.5)) continue;
      offsets.push_back(offset);
      if (replica.blocks[offset / kBlockSize] != 0) replica.marks[offset] = origin;
    }
    store_->mark_bad_blocks(id, offsets, origin);
  }

  void install_staged_chunk(PairId id, ModelReplica& replica) {
    auto [range, tags, chunk] = std::move(staged_chunks_.back());
    staged_chunks_.pop_back();
    if (range.get_end() > replica.get_size() || random_.draw_chance(0.2)) {
      return store_->discard_chunk(chunk);
    }
    const Sequence version(++last_tag_);
    replica.set_blocks(range.offset, tags, version);
    store_->install_chunk(id, range.offset / kChunkSize, chunk, version);
  }

  void shrink_replica(PairId id, ModelReplica& replica) {
    const std::uint64_t size = random_.draw_between(1, replica.get_size());
    store_->shrink_replica(id, size);
    const std::uint64_t new_size = store_->find_replica(id)->size;
    require(new_size >= size && new_size <= replica.get_size(), "wrong size after shrinking");
    require(replica.chunk_versions.empty() ||
                replica.chunk_versions.rbegin()->first * kChunkSize < new_size,
            "shrinking dropped a written chunk");
    replica.blocks.resize(new_size / kBlockSize);
  }

  // Creates or grows a replica, often to exactly the capacity, or shrinks one.
  void provision(Model& model) {
    const PairId id(random_.draw_between(1, 4));
    const bool exists = model.replicas.contains(id);
    if (exists && random_.draw_chance(0.3)) return shrink_replica(id, model.replicas.at(id));
    const std::uint64_t growth =
        random_.draw_chance(0.3) ? std::max(capacity_ - model.get_provisioned_bytes(), kBlockSize)
                                 : round_up(random_.draw_between(1, capacity_ / 2), kBlockSize);
    Model changed = model;
    ModelReplica& replica = changed.replicas[id];
    replica.blocks.resize(replica.blocks.size() + growth / kBlockSize);
    const Status status =
        exists ? store_->grow_replica(id, replica.get_size())
               : store_->create_replica(id, growth, replica.metadata = draw_metadata());
    require(status.ok() == (changed.get_provisioned_bytes() <= capacity_), "wrong admission");
    if (status.ok()) model = std::move(changed);
  }

  sim::Random random_;
  std::uint64_t capacity_;
  double large_write_probability_;
  double pause_probability_;
  std::vector<Model> history_{1};  // The state after each mutation since the last recovery.
  std::size_t flushed_index_ = 0;
  std::uint64_t durable_position_ = 0;
  std::vector<std::tuple<ByteRange, Tags, StagedChunk>> staged_chunks_;
  Tag last_tag_ = 0;
  std::string violation_;
  SimulatedStore store_;
};

using Scenario = std::string (Workload::*)();

// Returns the first violation among the seeds, or an empty string.
std::string find_violation(Scenario scenario) {
  spdlog::set_level(spdlog::level::err);
  const char* value = std::getenv("BULKHEAD_STORAGE_SEED_COUNT");
  const std::uint64_t seed_count = value != nullptr ? std::stoull(value) : 300;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const std::string violation = (Workload(seed).*scenario)();
    if (!violation.empty()) return fmt::format("seed {}: {}", seed, violation);
  }
  return "";
}

TEST(CrashTest, RecoversAPrefixThatIncludesTheLastFlush) {
  EXPECT_EQ(find_violation(&Workload::run_with_crashes), "");
}

TEST(CrashTest, NeverReturnsWrongDataFromADamagedDisk) {
  EXPECT_EQ(find_violation(&Workload::run_with_damage), "");
}

TEST(CrashTest, ReportsEveryReplicaThatAFlippedLogBitCostsAMutation) {
  EXPECT_EQ(find_violation(&Workload::run_with_flipped_log_bit), "");
}

TEST(CrashTest, CatchesEveryInjectedBug) {
  const std::map<std::string, Scenario> scenarios = {
      {"skip_log_flush", &Workload::run_with_crashes},
      {"skip_checkpoint_flush", &Workload::run_with_crashes},
      {"reuse_log_area_early", &Workload::run_with_crashes},
      {"skip_block_early", &Workload::run_with_crashes},
      {"ignore_checksum", &Workload::run_with_damage},
      {"treat_corruption_as_torn_tail", &Workload::run_with_damage},
      {"treat_damage_as_torn_write", &Workload::run_with_flipped_log_bit},
  };
  for (const auto& [bug, scenario] : scenarios) {
    set_injected_bugs(bug);
    EXPECT_NE(find_violation(scenario), "") << bug;
  }
  set_injected_bugs("");
}

}  // namespace
}  // namespace bulkhead::storage
