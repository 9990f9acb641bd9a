#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "client/block_client.h"

namespace bulkhead::load {

// One line of the volume file (docs/internals/load-generator.md).
struct VolumeSpec {
  std::string name;
  std::size_t group_index = 0;
  // Exactly one of these is set.
  std::optional<VolumeAttachment> attachment;
  std::string nbd_uri;
  std::string vhost_user_socket;
  double weight = 0;  // The volume's share of the arrivals; the weights add up to 1 or are all 0.
  std::optional<std::uint64_t> prefill_size;
  std::uint64_t sparse_prefill_size = 0;  // See TenantVolume.
  std::uint64_t mark_write_size = 0;      // Likewise.
};

struct VolumeList {
  std::vector<VolumeSpec> volumes;
  std::vector<std::string> groups;
};

// Volumes without a weight of their own get Zipf weights with the exponent `skew`, in an order
// that `seed` shuffles.
Result<VolumeList> read_volume_list(const std::filesystem::path& path, double skew,
                                    std::uint64_t seed);

}  // namespace bulkhead::load
