#include "storage/engine/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <optional>
#include <utility>

#include "storage/engine/log_replayer.h"
#include "storage/engine/salvaging_read.h"
#include "storage/engine/summary.h"

namespace bulkhead::storage {
namespace {

// Covers the signatures of partition tables, volume managers and file systems.
constexpr std::uint64_t kBlankProbeSize = 256 * kKiB;
constexpr std::uint32_t kTablePagesPerRead = 256;

// Each step starts disk operations, whose completion owns this object and runs the next step.
class Recovery : public std::enable_shared_from_this<Recovery> {
 public:
  Recovery(Runtime& runtime, Disk& disk, const StoreOptions& options, RecoveryCompletion completion)
      : runtime_(runtime),
        disk_(disk),
        capacity_(options.capacity),
        pool_shard_count_(options.pool_shard_count),
        log_size_limit_(options.log_size_limit),
        prewrites_log_(options.prewrites_log),
        is_read_only_(options.is_read_only),
        salvage_losses_(is_read_only_ ? options.salvage_losses : nullptr),
        completion_(std::move(completion)) {}

  // A killed process may have left writes in the disk's cache, and recovery is about to use them.
  void start() {
    if (is_read_only_) return continue_with(&Recovery::read_superblock)(Status());
    disk_.flush(continue_with(&Recovery::read_superblock));
  }

 private:
  using Step = Status (Recovery::*)();

  Disk::Completion continue_with(Step step) {
    return [self = shared_from_this(), step](Status status) {
      if (status.ok()) status = (*self.*step)();
      self->report_failure(std::move(status));
    };
  }

  void report_failure(Status status) {
    if (status.code() == StatusCode::kDataLoss) {
      status = make_error(
          StatusCode::kDataLoss,
          "{}; keep the disk until its volumes are healthy, because it may hold a last copy",
          get_message(status));
    }
    if (!status.ok()) completion_(status);
  }

  Status read_then(std::uint64_t offset, std::uint64_t size, Step step) {
    if (buffer_.size() != size || !buffer_.is_unique()) buffer_ = Buffer::allocate(size);
    return read_into(offset, buffer_, step);
  }

  Status read_into(std::uint64_t offset, Buffer buffer, Step step) {
    read_and_salvage(runtime_, disk_, offset, std::move(buffer),
                     [this, next = continue_with(step)](auto offsets) mutable {
                       if (offsets.ok()) unreadable_offsets_ = *offsets;
                       next(offsets.status());
                     });
    return {};
  }

  // Fills `first_slots_` and `buffer_`.
  Status read_both_slots(std::array<std::uint64_t, 2> offsets, std::uint64_t size, Step step) {
    first_slots_ = Buffer::allocate(size);
    buffer_ = Buffer::allocate(size);
    const auto first_status = std::make_shared<std::optional<Status>>();
    for (const std::size_t slot : {0, 1}) {
      read_and_salvage(runtime_, disk_, offsets[slot], slot == 0 ? first_slots_ : buffer_,
                       [first_status, next = continue_with(step)](const auto& result) mutable {
                         if (!*first_status)
                           return static_cast<void>(*first_status = result.status());
                         next((*first_status)->ok() ? result.status() : **first_status);
                       });
    }
    return {};
  }

  Status write_then(std::uint64_t offset, Buffer data, Step step) {
    disk_.write(offset, {std::move(data)}, Disk::Durability::kDurable, continue_with(step));
    return {};
  }

  // Writes `content` to those of two slots that differ from it. Sectors that are intact keep their
  // content, so a torn write loses nothing. A failure only leaves the copy missing: the file system
  // may be full.
  Status restore_copies(const Buffer& content, std::vector<std::pair<std::uint64_t, Buffer>> slots,
                        Step step) {
    std::erase_if(slots, [&](const auto& slot) {
      return slot.second.as_string_view() == content.as_string_view();
    });
    if (is_read_only_ || slots.empty()) return (this->*step)();
    const std::uint64_t offset = slots.back().first;
    slots.pop_back();
    disk_.write(offset, {content}, Disk::Durability::kDurable,
                [self = shared_from_this(), content, slots = std::move(slots),
                 step](const Status& status) mutable {
                  if (!status.ok())
                    spdlog::warn("metadata keeps one copy: {}", get_message(status));
                  self->report_failure(self->restore_copies(content, std::move(slots), step));
                });
    return {};
  }

  // Returns `loss` unless the store is being salvaged.
  Status accept_loss(const Status& loss) {
    if (salvage_losses_ == nullptr) return loss;
    salvage_losses_->emplace_back(get_message(loss));
    return {};
  }

  Status check_disk_size(std::uint64_t required_size) const {
    if (disk_.get_size() >= required_size) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "the disk has {} bytes, and the store needs at least {} with its tables; "
                      "lower `capacity` or use a larger disk",
                      disk_.get_size(), required_size);
  }

  Status read_superblock() {
    BULKHEAD_RETURN_IF_ERROR(check_disk_size(kBlankProbeSize));
    return read_then(0, kBlankProbeSize, &Recovery::load_superblock);
  }

  Status load_superblock() {
    if (is_all_zeros(buffer_.as_string_view())) return format_disk();
    BULKHEAD_ASSIGN_OR_RETURN(superblock, decode_superblock(buffer_.as_string_view()));
    BULKHEAD_RETURN_IF_ERROR(check_disk_size(superblock.geometry.get_disk_size()));
    state_ = std::make_unique<StoreState>(superblock);
    replayer_.emplace(*state_);
    // This comes first, because an older copy names the slots that are overwritten next.
    return restore_copies(encode_superblock(superblock),
                          {{0, buffer_.slice(0, kSuperblockAreaSize)}}, &Recovery::read_manifest);
  }

  Status read_manifest() {
    if (state_->superblock.manifest_size == 0) return read_next_log_area();
    const Geometry& geometry = state_->get_geometry();
    return read_both_slots({geometry.get_manifest_offset(0), geometry.get_manifest_offset(1)},
                           round_up(state_->superblock.manifest_size, kBlockSize),
                           &Recovery::load_manifest);
  }

  Status format_disk() {
    if (is_read_only_) return make_error(StatusCode::kNotFound, "the disk is blank");
    if (capacity_ == 0 || capacity_ > kMaxCapacity) {
      return make_error(StatusCode::kInvalidArgument, "capacity {} is not between 1 and {} bytes",
                        capacity_, kMaxCapacity);
    }
    const Superblock superblock{
        .node_id = std::max<NodeId>(NodeId(runtime_.get_random()), NodeId(1)),
        .log_salt = runtime_.get_random(),
        .geometry = Geometry::compute(capacity_, log_size_limit_,
                                      std::max<std::uint64_t>(pool_shard_count_, 1)),
        .pool_shard_count = pool_shard_count_};
    BULKHEAD_RETURN_IF_ERROR(check_disk_size(superblock.geometry.get_disk_size()));
    state_ = std::make_unique<StoreState>(superblock);
    replayer_.emplace(*state_);
    if (!prewrites_log_) return write_first_superblock();
    const Buffer zeros = Buffer::allocate_zeroed(superblock.geometry.log_area_size);
    disk_.write(kSuperblockAreaSize, std::vector(kLogAreaCount, zeros), Disk::Durability::kDurable,
                continue_with(&Recovery::write_first_superblock));
    return {};
  }

  // Batches record what they overwrite, so even a new log is read.
  Status write_first_superblock() {
    return write_then(0, encode_superblock(state_->superblock), &Recovery::read_next_log_area);
  }

  Status load_manifest() {
    auto manifest = first_slots_.as_string_view().substr(0, state_->superblock.manifest_size);
    if (compute_checksum(manifest) != state_->superblock.manifest_checksum) {
      manifest = buffer_.as_string_view().substr(0, manifest.size());
    }
    Decoder decoder(manifest);
    if (compute_checksum(manifest) != state_->superblock.manifest_checksum ||
        !state_->catalog.decode_head(decoder) || !state_->table_directory.decode(decoder) ||
        !state_->checksum_directory.decode(decoder) || !state_->catalog.decode_tail(decoder) ||
        !state_->overlay.decode(decoder) || !state_->catalog.decode_lineages(decoder)) {
      return make_error(StatusCode::kDataLoss, "the manifest of checkpoint {} is corrupt",
                        state_->superblock.generation);
    }
    const Geometry& geometry = state_->get_geometry();
    return restore_copies(pad_to_blocks(manifest),
                          {{geometry.get_manifest_offset(0), first_slots_},
                           {geometry.get_manifest_offset(1), buffer_}},
                          &Recovery::read_next_array);
  }

  [[nodiscard]] ManifestArray& get_array() const {
    return *state_->list_manifest_arrays().at(array_index_);
  }
  [[nodiscard]] std::uint64_t get_array_offset(std::uint64_t slot) const {
    return state_->get_geometry().get_manifest_offset(slot) + get_array().get_slot_offset(0);
  }

  Status read_next_array() {
    for (; array_index_ < state_->list_manifest_arrays().size(); ++array_index_) {
      if (get_array().get_stored_block_count() == 0) continue;
      return read_both_slots({get_array_offset(0), get_array_offset(1)},
                             get_array().get_stored_block_count() * kBlockSize,
                             &Recovery::load_array);
    }
    state_->overlay.load_pages();
    summary_replayer_.emplace(state_->overlay);
    next_summary_ = state_->overlay.get_summaries().begin();
    return read_next_summary();
  }

  Status load_array() {
    const Buffer intact_blocks = Buffer::allocate(buffer_.size());
    for (std::size_t offset = 0; offset < buffer_.size(); offset += kBlockSize) {
      const std::string_view content = get_array().load_block(
          offset / kBlockSize, first_slots_.as_string_view().substr(offset, kBlockSize),
          buffer_.as_string_view().substr(offset, kBlockSize));
      if (content.empty()) {
        return make_error(StatusCode::kDataLoss,
                          "the block at offset {} of the manifest has no intact copy",
                          get_array().get_slot_offset(offset / kBlockSize));
      }
      std::memcpy(intact_blocks.data() + offset, content.data(), kBlockSize);
    }
    std::vector<std::pair<std::uint64_t, Buffer>> slots = {{get_array_offset(0), first_slots_},
                                                           {get_array_offset(1), buffer_}};
    ++array_index_;
    return restore_copies(intact_blocks, std::move(slots), &Recovery::read_next_array);
  }

  Status read_next_summary() {
    if (next_summary_ != state_->overlay.get_summaries().end()) {
      buffer_ = Buffer::allocate(round_up(next_summary_->second.size, kBlockSize));
      summary_part_ = 0;
      return read_summary_part();
    }
    return read_table_pages();
  }

  [[nodiscard]] Status make_overlay_error() const {
    return make_error(StatusCode::kDataLoss, "the overlay of checkpoint {} is inconsistent",
                      state_->superblock.generation);
  }

  // Reads the first copy, and the second if that is unreadable or corrupt.
  Status read_summary_part() {
    const auto& [generation, summary] = *next_summary_;
    if (summary_part_ == summary.extents.size()) {
      return make_error(StatusCode::kDataLoss,
                        "both copies of the summary of checkpoint {} are unreadable or corrupt",
                        generation);
    }
    const std::uint64_t offset = summary_part_ % (summary.extents.size() / 2) * kChunkSize;
    return read_into(state_->get_geometry().get_extent_offset(summary.extents[summary_part_++]),
                     buffer_.slice(offset, std::min(buffer_.size() - offset, kChunkSize)),
                     &Recovery::load_summary_part);
  }

  Status load_summary_part() {
    const auto& [generation, summary] = *next_summary_;
    const std::string_view content = buffer_.as_string_view().substr(0, summary.size);
    if (summary_part_ % (summary.extents.size() / 2) != 0 ||
        compute_checksum(content) != summary.checksum) {
      return read_summary_part();
    }
    if (!summary_replayer_->add_summary(generation, buffer_.slice(0, summary.size))) {
      return make_error(StatusCode::kDataLoss, "the summary of checkpoint {} is malformed",
                        generation);
    }
    ++next_summary_;
    return read_next_summary();
  }

  // The pages in use are scattered over both slots, and two large reads beat many small ones.
  Status read_table_pages() {
    const PageDirectory& directory = state_->table_directory;
    const std::uint32_t count =
        std::min(kTablePagesPerRead, directory.get_page_count() - next_table_page_);
    if (count == 0) return finish_table();
    return read_both_slots({directory.get_slot_offset(next_table_page_, 0),
                            directory.get_slot_offset(next_table_page_, 1)},
                           count * kBlockSize, &Recovery::load_table_pages);
  }

  Status finish_table() {
    const auto& pages = state_->overlay.get_pages();
    if (!summary_replayer_->finish_replay() || !state_->overlay.claim_extents() ||
        (!pages.empty() && !state_->table_directory.contains(pages.rbegin()->first))) {
      return make_overlay_error();
    }
    if (!state_->catalog.get_lineages().finish_loading() &&
        (salvage_losses_ == nullptr || salvage_losses_->empty())) {
      return make_error(StatusCode::kDataLoss, "the chunk table of checkpoint {} lacks rows",
                        state_->superblock.generation);
    }
    return read_next_log_area();
  }

  Status load_table_pages() {
    const PageDirectory& directory = state_->table_directory;
    const std::uint32_t first_page = next_table_page_;
    const Buffer intact_pages = Buffer::allocate(buffer_.size());
    for (std::size_t offset = 0; offset < buffer_.size(); offset += kBlockSize) {
      const std::uint32_t page = next_table_page_++;
      std::string_view content = first_slots_.as_string_view().substr(offset, kBlockSize);
      if (!directory.verify_page(page, content))
        content = buffer_.as_string_view().substr(offset, kBlockSize);
      if (!directory.verify_page(page, content)) {
        BULKHEAD_RETURN_IF_ERROR(accept_loss(make_error(
            StatusCode::kDataLoss, "page {} of the chunk table has no intact copy", page)));
        static const TablePage kEmptyPage;
        content = view_bytes(kEmptyPage);
      }
      std::memcpy(intact_pages.data() + offset, content.data(), kBlockSize);
    }
    table_pages_.resize(next_table_page_ - first_page);
    std::memcpy(static_cast<void*>(table_pages_.data()), intact_pages.data(), intact_pages.size());
    if (!summary_replayer_->patch_table_pages(table_pages_)) return make_overlay_error();
    for (std::uint32_t page = first_page; page < next_table_page_; ++page) {
      if (!load_table_page(page, table_pages_[page - first_page])) {
        return make_error(StatusCode::kDataLoss, "page {} of the chunk table is corrupt", page);
      }
    }
    return restore_copies(intact_pages,
                          {{directory.get_slot_offset(first_page, 0), first_slots_},
                           {directory.get_slot_offset(first_page, 1), buffer_}},
                          &Recovery::read_table_pages);
  }

  bool load_table_page(std::uint32_t page, const TablePage& rows) {
    if (!state_->table.load_page(rows)) return false;
    if (const OverlayPage* overlay_page = state_->overlay.find_page(page)) {
      state_->overlay.update_page(page, overlay_page->first_generation,
                                  state_->table.share_page(page));
    }
    RowIndex index = page * kRowsPerTablePage;
    for (const Row& row : rows) {
      if (!row.is_free() && !state_->catalog.get_lineages().load_row(index, row)) return false;
      ++index;
    }
    return true;
  }

  [[nodiscard]] std::uint64_t get_replayed_generation() const {
    return state_->superblock.generation + log_area_count_;
  }

  Status read_next_log_area() {
    if (log_area_count_++ == kLogAreaCount) return upgrade_superblock();
    const Geometry& geometry = state_->get_geometry();
    return read_then(geometry.get_log_area_offset(get_replayed_generation()),
                     geometry.log_area_size, &Recovery::replay_log_area);
  }

  Status replay_log_area() {
    BULKHEAD_RETURN_IF_ERROR(replayer_->replay_log_area(
        get_replayed_generation(), buffer_.as_string_view(), unreadable_offsets_));
    if (const Status gap =
            replayer_->check_for_later_batches(get_replayed_generation(), buffer_.as_string_view());
        !gap.ok()) {
      BULKHEAD_RETURN_IF_ERROR(accept_loss(gap));
      return finish();
    }
    return read_next_log_area();
  }

  // An older program must refuse the disk before the log holds a record that it would take for
  // torn.
  Status upgrade_superblock() {
    // Unlike the second copies, the remaining writes are required.
    if (!is_read_only_ && disk_.can_discard()) disk_.enable_waiting_for_space();
    if (is_read_only_ || state_->superblock.format_version == kFormatVersion) return patch_log();
    state_->superblock.format_version = kFormatVersion;
    return write_then(0, encode_superblock(state_->superblock), &Recovery::patch_log);
  }

  Status patch_log() {
    BULKHEAD_ASSIGN_OR_RETURN(patch, replayer_->finish_replay());
    if (!patch || is_read_only_) return finish();
    return write_then(patch->disk_offset, patch->block, &Recovery::finish);
  }

  Status finish() {
    state_->table.lend_all_extents();
    completion_(std::move(state_));
    return {};
  }

  Runtime& runtime_;
  Disk& disk_;
  std::uint64_t capacity_;
  std::uint64_t pool_shard_count_;
  std::uint64_t log_size_limit_;
  bool prewrites_log_;
  bool is_read_only_;
  std::vector<std::string>* salvage_losses_;
  RecoveryCompletion completion_;
  std::unique_ptr<StoreState> state_;
  std::optional<LogReplayer> replayer_;
  std::optional<SummaryReplayer> summary_replayer_;
  std::map<std::uint64_t, SummaryLocation>::const_iterator next_summary_;
  std::uint64_t summary_part_ = 0;                 // In the two copies.
  Buffer buffer_;                                  // What the last read returned.
  std::vector<std::uint64_t> unreadable_offsets_;  // In that.
  Buffer first_slots_;
  std::vector<TablePage> table_pages_;
  std::size_t array_index_ = 0;
  std::uint32_t next_table_page_ = 0;
  std::uint64_t log_area_count_ = 0;
};

}  // namespace

void recover_state(Runtime& runtime, Disk& disk, const StoreOptions& options,
                   RecoveryCompletion completion) {
  std::make_shared<Recovery>(runtime, disk, options, std::move(completion))->start();
}

}  // namespace bulkhead::storage
