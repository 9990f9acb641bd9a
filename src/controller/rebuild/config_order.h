#pragma once

#include <cstdint>

#include "protocol/controller_record.pb.h"
#include "protocol/volume.pb.h"

// Orders a node's config and a record. Versions alone cannot: a controller that has not noticed a
// restore of etcd assigns the lost versions again.
namespace bulkhead {

enum class ConfigOrder {
  kNotLater,
  kLater,
  kConflicting,  // One epoch has two different pairs.
};

// Whether no rebuild has confirmed the volume between the two versions.
bool is_same_generation(std::uint64_t left_version, std::uint64_t right_version);

// A rebuild may drop an attachment that no report showed, so its number counts in one generation.
template <typename Left, typename Right>
bool has_later_attachment(const Left& left, const Right& right) {
  return left.attachment_number() > right.attachment_number() &&
         is_same_generation(left.version(), right.version());
}

// By epoch, then by attachment number, then by version.
ConfigOrder compare_config(const pb::VolumeConfig& config, const pb::VolumeRecord& record);

}  // namespace bulkhead
