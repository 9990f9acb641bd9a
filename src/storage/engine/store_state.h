#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "storage/engine/catalog.h"
#include "storage/engine/chunk_table.h"
#include "storage/engine/format.h"
#include "storage/engine/log_sectors.h"
#include "storage/engine/overlay.h"
#include "storage/engine/page_directory.h"

namespace bulkhead::storage {

// What recovery rebuilds from the disk, and the running store then maintains.
struct StoreState {
  explicit StoreState(const Superblock& checkpoint)
      : superblock(checkpoint),
        table_directory(get_geometry().get_table_offset(), get_geometry().get_table_page_count(),
                        get_geometry().get_manifest_layout().table_directory_offset),
        checksum_directory(get_geometry().get_checksum_offset(),
                           get_geometry().get_checksum_page_count(),
                           get_geometry().get_manifest_layout().checksum_directory_offset),
        table(get_geometry(), checkpoint.generation + 1,
              std::max<std::uint64_t>(checkpoint.pool_shard_count, 1)),
        overlay(get_geometry(), table),
        catalog(get_geometry(), table),
        log_sectors(checkpoint),
        log_end{checkpoint.last_batch + 1, checkpoint.generation + 1, 0} {}

  [[nodiscard]] const Geometry& get_geometry() const { return superblock.geometry; }
  [[nodiscard]] std::array<ManifestArray*, 3> list_manifest_arrays() {
    return {&table_directory.get_array(), &checksum_directory.get_array(), &overlay.get_array()};
  }

  Superblock superblock;  // Of the last durable checkpoint.
  PageDirectory table_directory;
  PageDirectory checksum_directory;
  ChunkTable table;
  Overlay overlay;
  Catalog catalog;
  LogSectors log_sectors;
  LogPosition log_end;  // Where the next batch goes.
  // What the running checkpoint writes to the unused slots once it is durable, by disk offset.
  std::map<std::uint64_t, Buffer> second_copies;
  // For the next superblock's abandoned_lineage_ids.
  std::vector<LineageId> abandoned_lineage_ids;
  // The share of its work that the running checkpoint has done; 0 between checkpoints.
  double checkpoint_progress = 0;
};

}  // namespace bulkhead::storage
