// Feeds the decoders of the disk format. Batches get valid checksums, or nothing would get past
// them.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/check.h"
#include "storage/engine/log_replayer.h"

namespace bulkhead::storage {
namespace {

const Superblock kSuperblock{.log_salt = 1, .geometry = Geometry::compute(4 * kMiB)};

// Replays one batch, in a log area that is just large enough for it.
bool replay_batch(StoreState& state, std::string_view records, std::size_t block_count) {
  std::string log_area(
      encode_batch(kSuperblock.log_salt, state.log_end.batch_number, records, block_count)
          .as_string_view());
  log_area.append(block_count * kBlockSize, 'x');
  if (log_area.size() > kSuperblock.geometry.log_area_size) return false;
  state.log_end.log_area_offset = 0;
  LogReplayer replayer(state);
  const std::uint64_t generation = state.log_end.generation;
  return replayer.replay_log_area(generation, log_area).ok() &&
         replayer.check_for_later_batches(generation, log_area).ok();
}

// Builds records from small values, which are often valid and sometimes just out of range.
std::optional<Record> make_plausible_record(Decoder& decoder) {
  struct {
    std::uint8_t type, pair_id, offset, length, sequence, checksum, extent, snapshot_id;
  } fields{};
  if (!decoder.read_value(fields)) return std::nullopt;
  static const Checksum kBlockChecksum = compute_checksum(std::string(kBlockSize, 'x'));
  Record record{
      .type = static_cast<RecordType>(fields.type % static_cast<int>(RecordType::kLast) + 1),
      .pair_id = PairId(fields.pair_id % 2U),
      .range = {fields.offset * 16 * kBlockSize, fields.length * kBlockSize},
      .sequence = Sequence(fields.sequence),
      .snapshot_id = SnapshotId(fields.snapshot_id % 3U)};
  record.checksums.resize(fields.length, fields.checksum < 2 ? fields.checksum : kBlockChecksum);
  record.extents.resize(split_into_chunks(record.range).size(), ExtentIndex{fields.extent} - 1);
  return record;
}

void replay_plausible_records(std::string_view input) {
  StoreState state(kSuperblock);
  Decoder decoder(input);
  while (const std::optional<Record> record = make_plausible_record(decoder)) {
    if (!state.catalog.validate_record(*record).ok()) continue;
    std::string encoded;
    encode_record(*record, encoded);
    if (!replay_batch(state, encoded, list_logged_indexes(*record).size())) return;
  }
  // Whatever replay accepts must also survive checkpoints.
  for (; state.table.get_sealed_generation_count() > 0; state.table.drop_oldest_generation()) {
    state.table.release_extents();
    state.table.assign_extents();
  }
  const EncodedCatalog manifest = state.catalog.encode();
  StoreState restored(kSuperblock);
  Decoder head_decoder(manifest.head);
  Decoder tail_decoder(manifest.tail);
  Decoder lineage_decoder(manifest.lineages);
  BULKHEAD_CHECK(restored.catalog.decode_head(head_decoder) &&
                 restored.catalog.decode_tail(tail_decoder) &&
                 restored.catalog.decode_lineages(lineage_decoder));
  BULKHEAD_CHECK(restored.catalog.encode() == manifest);
}

void decode_raw_bytes(std::string_view input) {
  decode_superblock(input).IgnoreError();
  StoreState replayed(kSuperblock);
  replay_batch(replayed, input, 1);

  StoreState loaded(kSuperblock);
  Decoder decoder(input);
  TablePage page;
  if (loaded.catalog.decode_head(decoder) && loaded.catalog.decode_tail(decoder) &&
      loaded.table_directory.decode(decoder) && decoder.read_value(page)) {
    std::ignore = loaded.table.load_page(page);
  }
}

}  // namespace
}  // namespace bulkhead::storage

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  bulkhead::storage::decode_raw_bytes(input);
  bulkhead::storage::replay_plausible_records(input);
  return 0;
}
