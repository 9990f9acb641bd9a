#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace bulkhead {

// Inputs and results are raw bytes. Digests are 32 bytes long.
std::string compute_sha256(std::string_view data);
std::string compute_hmac_sha256(std::string_view key, std::string_view data);
// The duration depends only on the lengths.
bool is_equal_in_constant_time(std::string_view left, std::string_view right);
std::string generate_random_bytes(std::size_t size);

}  // namespace bulkhead
