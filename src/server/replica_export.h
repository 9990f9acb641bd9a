#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "encryption/block_cipher.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

class EventLoop;

struct ExportSummary {
  std::uint64_t size = 0;
  std::uint64_t stored_bytes = 0;
  // Of two exports of one volume, the one with the higher epoch, then sequence, is newer.
  Epoch epoch;  // The last in which the replica knows that it was a member.
  Sequence last_sequence;
  // Why it may lack acknowledged writes, or empty if the disk knows of no reason. A member that was
  // replaced while its server was down knows of none.
  std::string outdated_reason;
  // The offsets of the blocks that could not be read. They are zeros in the image.
  std::vector<std::uint64_t> bad_blocks;
  // The metadata that could not be read. With any, the image may have zeros or older data anywhere.
  std::vector<std::string> metadata_losses;
  // For each further copy of the pair on the disk, the options that select it.
  std::vector<std::string> other_copies;
};

// A disk may have a copy on each shard, and copies that are set aside. The latter match only with
// one of these fields.
struct ExportSelector {
  bool is_set_aside = false;
  std::optional<Epoch> epoch;
  std::optional<Sequence> last_sequence;
};

// Returns the cipher that decrypts an encrypted replica, or an empty one to keep the ciphertext.
using ExportCipherOpener = std::function<Result<BlockCipher>(EventLoop&, const pb::VolumeConfig&)>;

// Writes a replica on a stopped server's disk to a new sparse raw image, without changing the
// disk. Refuses an existing `output_path` and an incomplete copy. `segment_index` must be given
// exactly if the pair is a segment, so that nobody takes its image for the volume's. Blocks.
// It takes the newest copy that matches `selector`, and refuses to choose between histories.
Result<ExportSummary> export_replica(const std::filesystem::path& disk_path, PairId pair_id,
                                     const std::filesystem::path& output_path,
                                     std::optional<std::uint64_t> segment_index,
                                     const ExportSelector& selector,
                                     const ExportCipherOpener& open_cipher);

}  // namespace bulkhead
