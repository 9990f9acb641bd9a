#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "security/identity.h"
#include "security/openssl.h"
#include "security/zone_identity.h"

namespace bulkhead {

struct CertifiedKey {
  OpenSslPtr<X509> certificate;
  OpenSslPtr<EVP_PKEY> key;
};

// The scope of the one CA that may vouch for `role` in `zone`; see Pki.
std::string get_issuer_scope(Role role, const std::string& zone);

CertifiedKey create_authority(const std::string& scope);
std::string read_authority_scope(const X509& authority);
// Derived from the CA's public key, and so as random as that.
std::uint64_t compute_authority_id(const X509& authority);

// The subject is O=Bulkhead, OU=role, L=zone, CN=name, serialNumber=zone_identity.
Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const Identity& identity,
                                       const std::vector<std::string>& hosts, Duration validity,
                                       const std::optional<ZoneIdentity>& zone_identity = {});

std::optional<ZoneIdentity> read_zone_identity(const X509& certificate);
// Empty if the subject is no identity, or one outside the scope of its issuer. The caller verifies
// the signature.
std::optional<Identity> read_identity(const X509& certificate);
std::optional<WallTime> read_expiry(const X509& certificate);

}  // namespace bulkhead
