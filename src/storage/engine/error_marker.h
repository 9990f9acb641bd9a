#pragma once

#include <span>
#include <string_view>

#include "storage/engine/format.h"

// An error marker is stored like a data block: the checksum of the lost content, and a placeholder
// that fails it. The placeholder encodes that checksum, and a read returns one for every bad block,
// so whatever copies a block's bytes also copies the identity of its lost content.
namespace bulkhead::storage {

// Writes kBlockSize bytes. They are zeros if `lost_checksum` is a reserved value.
void fill_placeholder(std::uint8_t* block, Checksum lost_checksum);
Buffer make_placeholder(Checksum lost_checksum);
// Returns kErrorMarker if `block` is no placeholder, or passes the checksum that it encodes.
Checksum decode_placeholder(std::string_view block);
// Whether `block` is what was stored with `checksum`: its content, or its placeholder.
bool is_stored_block(std::string_view block, Checksum checksum);

}  // namespace bulkhead::storage
