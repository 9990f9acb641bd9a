#pragma once

#include <isa-l/crc64.h>

#include <cstdint>
#include <string_view>

namespace bulkhead {

// A hash that is the same in every process and release, and never 0. Not cryptographic.
inline std::uint64_t compute_fingerprint(std::string_view text) {
  const std::uint64_t hash =
      crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(text.data()), text.size());
  return hash != 0 ? hash : 1;
}

}  // namespace bulkhead
