#include "security/zone_identity.h"

#include <absl/strings/numbers.h>

#include <set>

#include "security/certificate.h"
#include "security/pki.h"

namespace bulkhead {
namespace {

Result<std::uint64_t> find_authority_id(const TlsFiles& files, const std::string& scope) {
  BULKHEAD_ASSIGN_OR_RETURN(authorities, load_certificates(files.ca));
  std::set<std::uint64_t> ids;
  for (const OpenSslPtr<X509>& authority : authorities) {
    if (read_authority_scope(*authority) == scope) ids.insert(compute_authority_id(*authority));
  }
  if (ids.size() == 1) return *ids.begin();
  return make_error(StatusCode::kFailedPrecondition,
                    "the certificate {} states no zone id, and {} has {} CAs of scope {} instead "
                    "of one\nRun `bulkhead region reissue`, and copy this host's files.",
                    files.certificate.string(), files.ca.string(), ids.size(), scope);
}

}  // namespace

std::string format_zone_identity(const ZoneIdentity& identity) {
  return fmt::format("{:016x}-{:016x}", identity.region_id, identity.zone_id);
}

std::optional<ZoneIdentity> parse_zone_identity(std::string_view text) {
  const std::size_t hyphen = text.find('-');
  ZoneIdentity identity;
  if (hyphen != std::string_view::npos &&
      absl::SimpleHexAtoi(std::string(text.substr(0, hyphen)), &identity.region_id) &&
      absl::SimpleHexAtoi(std::string(text.substr(hyphen + 1)), &identity.zone_id) &&
      format_zone_identity(identity) == text) {
    return identity;
  }
  return std::nullopt;
}

Result<ZoneIdentity> load_zone_identity(const TlsFiles& files) {
  BULKHEAD_ASSIGN_OR_RETURN(certificate, load_certificate(files.certificate));
  if (const auto stated_identity = read_zone_identity(*certificate)) return *stated_identity;
  const std::optional<Identity> identity = read_identity(*certificate);
  if (!identity || identity->zone.empty()) {
    return make_error(StatusCode::kInvalidArgument, "the certificate {} belongs to no zone",
                      files.certificate.string());
  }
  BULKHEAD_ASSIGN_OR_RETURN(region_id, find_authority_id(files, get_issuer_scope(Role::kApi, "")));
  BULKHEAD_ASSIGN_OR_RETURN(
      zone_id, find_authority_id(files, get_issuer_scope(Role::kServer, identity->zone)));
  return ZoneIdentity{region_id, zone_id};
}

}  // namespace bulkhead
