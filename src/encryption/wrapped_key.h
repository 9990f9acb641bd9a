#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

// PROVIDER:VERSION:DATA_KEY_ID:BASE64, as the API, backups and exports show it.
std::string format_wrapped_key(const pb::WrappedKey& key);
Result<pb::WrappedKey> parse_wrapped_key(std::string_view text);
// Its PROVIDER:VERSION, such as "file:5f3a9c0e" or "vault:v2".
std::string format_wrapping_key(const pb::WrappedKey& key);

}  // namespace bulkhead
