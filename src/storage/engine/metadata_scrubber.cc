#include "storage/engine/metadata_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

namespace bulkhead::storage {
namespace {

// Together 1.25 MiB/s, so the chunk table of one stored TiB takes 205 s.
constexpr Duration kScrubStepInterval = std::chrono::milliseconds(100);
constexpr std::uint32_t kScrubStepBlockCount = 16;

std::string_view view_block(const Buffer& blocks, std::size_t index) {
  return blocks.as_string_view().substr(index * kBlockSize, kBlockSize);
}

}  // namespace

MetadataScrubber::MetadataScrubber(Runtime& runtime, FailStopDisk& disk, StoreState& state,
                                   const Checkpointer& checkpointer, Callback request_checkpoint)
    : disk_(disk),
      state_(state),
      checkpointer_(checkpointer),
      request_checkpoint_(std::move(request_checkpoint)),
      timer_(runtime) {}

void MetadataScrubber::start_pass() {
  if (area_ == Area::kNone) advance_to(Area::kSuperblock);
}

void MetadataScrubber::finish_checkpoint() {
  if (is_step_due_) run_step();
}

void MetadataScrubber::schedule_step() {
  timer_.start(kScrubStepInterval, [this] { run_step(); });
}

void MetadataScrubber::advance_to(Area area) {
  area_ = area;
  array_index_ = next_block_ = 0;
  if (area != Area::kNone) schedule_step();
}

void MetadataScrubber::run_step() {
  is_step_due_ = checkpointer_.is_running();
  if (is_step_due_) return;
  switch (area_) {
    case Area::kSuperblock:
      return verify_superblock();
    case Area::kManifestRoot:
      return verify_manifest_root();
    case Area::kManifestArrays:
      return verify_array_blocks();
    case Area::kTable:
      return verify_table_pages();
    case Area::kChecksums:
      return verify_checksum_pages();
    case Area::kNone:
      return;
  }
}

void MetadataScrubber::verify_superblock() {
  area_ = Area::kManifestRoot;
  read_copies({0, kBlockSize}, kBlockSize,
              [this, generation = state_.superblock.generation](const Copies& copies) {
                if (has_checkpoint_begun(generation)) return;
                if (std::ranges::any_of(copies, [generation](const Buffer& copy) {
                      const Result<Superblock> stored = decode_superblock(copy.as_string_view());
                      return !stored.ok() || stored->generation != generation;
                    })) {
                  report_damage("the superblock");
                }
              });
}

void MetadataScrubber::verify_manifest_root() {
  const Superblock& superblock = state_.superblock;
  if (superblock.manifest_size == 0) return advance_to(Area::kNone);
  area_ = Area::kManifestArrays;
  read_copies(
      {superblock.geometry.get_manifest_offset(0), superblock.geometry.get_manifest_offset(1)},
      round_up(superblock.manifest_size, kBlockSize),
      [this, &superblock, generation = superblock.generation](const Copies& copies) {
        if (has_checkpoint_begun(generation)) return;
        if (std::ranges::any_of(copies, [&](const Buffer& copy) {
              return compute_checksum(copy.as_string_view().substr(0, superblock.manifest_size)) !=
                     superblock.manifest_checksum;
            })) {
          report_damage("the manifest");
        }
      });
}

void MetadataScrubber::verify_array_blocks() {
  const auto arrays = state_.list_manifest_arrays();
  while (next_block_ >= arrays.at(array_index_)->get_block_checksums().size()) {
    next_block_ = 0;
    if (++array_index_ == arrays.size()) return advance_to(Area::kTable);
  }
  ManifestArray& array = *arrays.at(array_index_);
  const std::uint32_t first = next_block_;
  const auto rest = std::span(array.get_block_checksums()).subspan(first);
  const auto step = rest.first(std::min<std::size_t>(rest.size(), kScrubStepBlockCount));
  next_block_ += step.size();
  const Geometry& geometry = state_.get_geometry();
  read_copies({geometry.get_manifest_offset(0) + array.get_slot_offset(first),
               geometry.get_manifest_offset(1) + array.get_slot_offset(first)},
              step.size() * kBlockSize,
              [this, &array, first,
               checksums = std::vector(step.begin(), step.end())](const Copies& copies) {
                for (std::size_t i = 0; i < checksums.size(); ++i) {
                  if (array.get_block_checksums()[first + i] != checksums[i]) continue;
                  const bool is_damaged = std::ranges::any_of(copies, [&](const Buffer& copy) {
                    return compute_checksum(view_block(copy, i)) != checksums[i];
                  });
                  if (is_damaged && array.request_rewrite(first + i)) report_damage("the manifest");
                }
              });
}

bool MetadataScrubber::verify_pages(const PageDirectory& directory, PageHandler on_damage) {
  const std::uint32_t first = next_block_;
  std::vector<PageDirectory::Entry> entries;
  for (; next_block_ < directory.get_page_count() && entries.size() < kScrubStepBlockCount;
       ++next_block_) {
    entries.push_back(directory.get_entry(next_block_));
  }
  if (entries.empty()) return false;
  auto verify_copies = [&directory, first, entries,
                        on_damage = std::move(on_damage)](const Copies& copies) mutable {
    for (std::uint32_t i = 0; i < entries.size(); ++i) {
      const std::uint32_t page = first + i;
      const Copies page_copies{copies[0].slice(i * kBlockSize, kBlockSize),
                               copies[1].slice(i * kBlockSize, kBlockSize)};
      if (directory.contains(page) && directory.get_entry(page) == entries[i] &&
          !std::ranges::all_of(page_copies, [&](const Buffer& copy) {
            return directory.verify_page(page, copy.as_string_view());
          })) {
        on_damage(page, page_copies);
      }
    }
  };
  read_copies({directory.get_slot_offset(first, 0), directory.get_slot_offset(first, 1)},
              entries.size() * kBlockSize, std::move(verify_copies));
  return true;
}

void MetadataScrubber::verify_table_pages() {
  const auto rewrite_page = [this](std::uint32_t page, const Copies&) {
    state_.table.request_rewrite(page);
    report_damage(fmt::format("page {} of the chunk table", page));
  };
  if (!verify_pages(state_.table_directory, rewrite_page)) advance_to(Area::kChecksums);
}

// A page that a crash interrupted, or that format 4 stored, also has one copy, so none is logged.
void MetadataScrubber::verify_checksum_pages() {
  const PageDirectory& directory = state_.checksum_directory;
  const auto restore_copy = [this, &directory](std::uint32_t page, const Copies& copies) {
    for (const std::uint32_t slot : {0, 1}) {
      if (!directory.verify_page(page, copies.at(slot).as_string_view())) continue;
      state_.second_copies[directory.get_slot_offset(page, 1 - slot)] =
          Buffer::copy_from(copies.at(slot).as_span());
      ++repaired_page_count_;
      request_checkpoint_();
    }
  };
  if (verify_pages(directory, restore_copy)) return;
  if (const std::uint64_t count = std::exchange(repaired_page_count_, 0); count > 0)
    spdlog::info("restored the missing or damaged second copies of {} checksum pages", count);
  advance_to(Area::kNone);
}

void MetadataScrubber::read_copies(std::array<std::uint64_t, 2> offsets, std::uint64_t size,
                                   absl::AnyInvocable<void(const Copies&)> verify_copies) {
  struct Read {
    Copies copies;
    absl::AnyInvocable<void(const Copies&)> verify_copies;
    int pending_count = 2;
  };
  const auto read = std::make_shared<Read>(
      Read{{Buffer::allocate(size), Buffer::allocate(size)}, std::move(verify_copies)});
  for (const std::size_t slot : {0, 1}) {
    disk_.read(offsets.at(slot), read->copies.at(slot), [this, read, slot](const Status& status) {
      if (!status.ok()) std::ranges::fill(read->copies.at(slot).as_span(), 0);
      if (--read->pending_count > 0) return;
      read->verify_copies(read->copies);
      schedule_step();
    });
  }
}

bool MetadataScrubber::has_checkpoint_begun(std::uint64_t generation) const {
  return checkpointer_.is_running() || state_.superblock.generation != generation;
}

void MetadataScrubber::report_damage(std::string_view name) {
  spdlog::warn("{} has a corrupt or unreadable copy; the next checkpoint replaces it", name);
  request_checkpoint_();
}

}  // namespace bulkhead::storage
