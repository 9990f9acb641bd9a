#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/saturating.h"
#include "storage/engine/bad_block_marks.h"
#include "storage/engine/chunk_table.h"
#include "storage/engine/lineage_table.h"
#include "storage/engine/record.h"
#include "storage/store.h"

namespace bulkhead::storage {

// A LogDamage that would name more pairs affects all, so that its record fits one sector.
inline constexpr std::size_t kMaxDamagedPairCount = 40;

struct CatalogEntry {
  StoredReplica stored;
  Lineage* lineage = nullptr;
  BadBlockMarks bad_blocks{stored.bad_block_counts};
  std::uint64_t unreserved_row_bytes = 0;  // Its part of Catalog::get_unreserved_row_bytes().

  // The end of the last chunk that has been written or trimmed, or belongs to a snapshot.
  [[nodiscard]] std::uint64_t get_used_size() const;
  [[nodiscard]] std::uint64_t get_head_row_bytes() const {
    return lineage->get_images().at(kHeadSlot).counts.row_chunk_count * kChunkSize;
  }
};

// The replicas and the node's metadata. Live mutations and log replay both go through
// apply_record, so they cannot disagree.
class Catalog {
 public:
  Catalog(const Geometry& geometry, ChunkTable& table)
      : geometry_(geometry),
        capacity_(geometry.capacity),
        provisioned_capacity_(geometry.capacity),
        table_(table),
        lineages_(table) {}

  [[nodiscard]] const std::map<PairId, CatalogEntry>& get_replicas() const { return replicas_; }
  [[nodiscard]] const CatalogEntry* find_replica(PairId id) const;
  [[nodiscard]] const CatalogEntry& get_replica(PairId id) const;
  [[nodiscard]] const std::string& get_node_metadata() const { return node_metadata_; }
  [[nodiscard]] std::uint64_t get_provisioned_bytes() const { return provisioned_bytes_; }
  [[nodiscard]] std::uint64_t get_overcommitted_bytes() const { return overcommitted_bytes_; }
  [[nodiscard]] std::uint64_t get_unreserved_row_bytes() const { return unreserved_row_bytes_; }
  // One that can be evicted.
  [[nodiscard]] bool has_unreserved_replica() const;
  [[nodiscard]] const std::string& get_scrub_state() const { return scrub_state_; }
  [[nodiscard]] const std::optional<LogDamage>& get_log_damage() const { return log_damage_; }
  [[nodiscard]] LineageTable& get_lineages() { return lineages_; }
  // Records are validated against the physical space alone.
  void set_capacity(std::uint64_t capacity) { capacity_ = capacity; }
  [[nodiscard]] std::uint64_t get_committed_bytes() const {
    return head_bytes_ + lineages_.get_pinned_bytes() + pin_credit_bytes_;
  }
  [[nodiscard]] std::uint64_t get_physical_free_bytes() const {
    return capacity_ - get_committed_bytes();
  }
  void set_provisioned_capacity(std::uint64_t capacity) { provisioned_capacity_ = capacity; }
  void set_pin_credit(std::uint64_t byte_count) { pin_credit_bytes_ = byte_count; }
  [[nodiscard]] std::uint64_t get_pin_credit() const { return pin_credit_bytes_; }
  void set_provisioning_limited(bool is_limited) { is_provisioning_limited_ = is_limited; }
  [[nodiscard]] std::uint64_t get_provisioned_and_pinned_bytes() const {
    return provisioned_bytes_ + lineages_.get_pinned_bytes() + pin_credit_bytes_;
  }
  // The provisioned bytes of unreserved replicas other than images. The limit does not count them,
  // because such a replica is evicted when its physical space is needed.
  [[nodiscard]] std::uint64_t get_exempt_bytes() const { return exempt_bytes_; }
  [[nodiscard]] std::uint64_t get_unprovisioned_bytes() const {
    return is_provisioning_limited_ ? subtract_saturating(provisioned_capacity_ + exempt_bytes_,
                                                          get_provisioned_and_pinned_bytes())
                                    : UINT64_MAX;
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return std::min(get_physical_free_bytes(), get_unprovisioned_bytes());
  }
  // Its lineage is null if there is no such image.
  [[nodiscard]] ImageView find_image(ImageId id) const;
  [[nodiscard]] ImageView get_image(ImageId id) const;
  [[nodiscard]] std::uint64_t compute_newly_pinned_bytes(ImageId id, ByteRange range) const;
  [[nodiscard]] std::uint64_t compute_uncredited_bytes(PairId id, ByteRange range,
                                                       bool is_trim) const;
  [[nodiscard]] std::uint64_t compute_revert_pinned_bytes(ImageId id) const;
  [[nodiscard]] Status validate_listing(ImageId id, Sequence base, ByteRange range) const;

  [[nodiscard]] Status validate_record(const Record& record) const;
  // Requires that `record` is valid, and that its extents are allocated.
  void apply_record(Record record);

  [[nodiscard]] EncodedCatalog encode() const;
  // These restore a checkpoint, before its rows, and return false if it is inconsistent.
  [[nodiscard]] bool decode_head(Decoder& decoder);
  [[nodiscard]] bool decode_tail(Decoder& decoder);
  [[nodiscard]] bool decode_lineages(Decoder& decoder);

 private:
  [[nodiscard]] Status validate_reservation(const Reservation& current,
                                            const Reservation& next) const;
  [[nodiscard]] Status validate_block_space(const Record& record) const;
  [[nodiscard]] Status validate_space(std::uint64_t size, std::uint64_t entry_size) const;
  [[nodiscard]] Status validate_creation(const Record& record) const;
  [[nodiscard]] Status validate_image_record(const Record& record) const;
  [[nodiscard]] Status validate_new_snapshot(PairId id, const StoredSnapshot& snapshot) const;
  [[nodiscard]] Status validate_lineage_record(const Record& record) const;
  void create_replica(Record record);
  void retain_image(Record record);
  void delete_replica(const Record& record);
  void apply_replica_record(CatalogEntry& replica, Record& record);
  void count_unreserved_rows(CatalogEntry& replica);
  void apply_image_record(CatalogEntry& replica, Record& record);
  void apply_lineage_record(Record& record);
  void set_reservation(PairId id, Reservation& current, const Reservation& next);
  void resize_replica(PairId id, Reservation& reservation, std::uint64_t size);
  void cover_head_rows(PairId id, CatalogEntry& replica);
  void apply_node_record(Record record);
  void add_log_damage(const Record& record);

  Geometry geometry_;
  std::uint64_t capacity_;
  std::uint64_t provisioned_capacity_;
  std::uint64_t pin_credit_bytes_ = 0;
  bool is_provisioning_limited_ = true;
  ChunkTable& table_;
  std::map<PairId, CatalogEntry> replicas_;
  LineageTable lineages_;
  std::string node_metadata_;
  std::string scrub_state_;
  std::optional<LogDamage> log_damage_;
  std::uint64_t provisioned_bytes_ = 0;
  std::uint64_t exempt_bytes_ = 0;
  std::uint64_t unreserved_row_bytes_ = 0;
  std::uint64_t overcommitted_bytes_ = 0;
  std::uint64_t head_bytes_ = 0;  // The sum of Reservation::get_committed_bytes().
  absl::btree_set<PairId> unreserved_ids_;
  std::uint64_t replica_entry_bytes_ = 0;  // Of a manifest, at most.
};

}  // namespace bulkhead::storage
