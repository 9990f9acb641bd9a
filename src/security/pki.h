#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "security/identity.h"

namespace bulkhead {

// The paths of a process's PEM files: the [tls] table of its configuration.
struct TlsFiles {
  std::filesystem::path ca;
  // Both are empty for a client that has no certificate.
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// The certificate authorities (CAs) of a region, stored in one directory:
//
//   region          issues to api, agent and monitor
//   ZONE.control    issues to the zone's controller, placement and etcd
//   ZONE.servers    issues to the zone's servers
//
// A CA's certificate names its scope, and a peer is refused if its identity is outside the scope of
// its issuer. etcd trusts only ZONE.control, so a server's key does not open it.
// During a rotation, a CA named SCOPE@ANYTHING is trusted like SCOPE, and issues nothing.
// The file ZONE.id holds the ZoneIdentity that the zone's certificates state.
class Pki {
 public:
  static constexpr Duration kDefaultValidity = std::chrono::days(365);

  // Creates the directory, and whichever CAs of the region and of `zones` it lacks. Loads all the
  // CAs that it has. Never replaces a key.
  static Result<Pki> open(const std::filesystem::path& directory,
                          const std::vector<std::string>& zones);

  // Writes ca.pem (the CAs that `identity` trusts), certificate.pem and key.pem (ECDSA P-256,
  // owner-only) into `output_directory`, which it creates. `hosts` are the DNS names and IP
  // addresses that clients verify; an agent gets kAgentHostName instead. Thread-safe.
  Result<TlsFiles> issue_credentials(const Identity& identity,
                                     const std::vector<std::string>& hosts,
                                     const std::filesystem::path& output_directory,
                                     Duration validity = kDefaultValidity) const;

  // The CA file with which clients verify the API.
  [[nodiscard]] std::filesystem::path get_region_ca_path() const;

 private:
  struct State;
  explicit Pki(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

}  // namespace bulkhead
