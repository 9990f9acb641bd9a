#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

namespace bulkhead {

struct TlsFiles;

// The random ids that tell one region's zone "a" from another's. Disks and etcd carry them, and
// every certificate of the zone states them, so they outlive a loss of etcd and a change of CA.
struct ZoneIdentity {
  std::uint64_t region_id = 0;
  std::uint64_t zone_id = 0;

  bool operator==(const ZoneIdentity&) const = default;
};

// "REGION-ZONE", each as 16 hexadecimal digits.
std::string format_zone_identity(const ZoneIdentity& identity);
std::optional<ZoneIdentity> parse_zone_identity(std::string_view text);

// Reads the ids from the certificate of a zone's process. One that states none gets those that Pki
// assigns at first: the ids of the CAs "region" and "ZONE.servers".
Result<ZoneIdentity> load_zone_identity(const TlsFiles& files);

}  // namespace bulkhead
