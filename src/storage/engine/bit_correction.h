#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace bulkhead::storage {

// Returns the header and records of the batch at the start of `bytes`, with at most one flipped bit
// in them restored, or nothing if that does not make both checksums match. Other damage passes for
// one bit with a probability of (bit count / 2^32), so the result must not be replayed.
std::optional<std::string> correct_batch_head(std::string_view bytes, std::uint64_t log_salt);

}  // namespace bulkhead::storage
