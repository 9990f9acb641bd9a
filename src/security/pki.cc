#include "security/pki.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "common/file_descriptor.h"
#include "common/files.h"
#include "common/names.h"
#include "security/certificate.h"

namespace bulkhead {

struct Pki::State {
  std::filesystem::path directory;
  std::map<std::string, CertifiedKey> authorities;      // By the file name's stem.
  std::map<std::string, ZoneIdentity> zone_identities;  // By the zone's name.
};

namespace {

constexpr std::size_t kMaxZoneLength = 48;

Status check_zone_name(const std::string& zone) {
  if (is_plain_name(zone) && zone.size() <= kMaxZoneLength) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "zone {:?} must be 1 to {} letters, digits, '-', '.' or '_'", zone,
                    kMaxZoneLength);
}

// The certificate is written last, so a CA whose certificate exists is complete.
Status ensure_authority(const std::filesystem::path& directory, const std::string& scope) {
  const std::filesystem::path certificate_path = directory / (scope + ".crt");
  if (::access(certificate_path.c_str(), F_OK) == 0) return {};
  const std::filesystem::path key_path = directory / (scope + ".key");
  if (::access(key_path.c_str(), F_OK) == 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the CA key {} has no certificate\nRestore {} from a backup, or from the "
                      "ca.pem of a host. Remove the key only if it has never issued a certificate.",
                      key_path.string(), certificate_path.string());
  }
  const CertifiedKey authority = create_authority(scope);
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(key_path, encode_pem(*authority.key)));
  return write_file_atomically(certificate_path, encode_pem(*authority.certificate),
                               FileAccess::kWorldReadable);
}

// The ids start as those of the CAs, which is also what a certificate without ids implies. The file
// keeps them when a CA is replaced.
Result<ZoneIdentity> load_or_create_zone_identity(const std::filesystem::path& path,
                                                  const ZoneIdentity& initial_identity) {
  if (::access(path.c_str(), F_OK) != 0) {
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(
        path, format_zone_identity(initial_identity) + "\n", FileAccess::kWorldReadable));
  }
  BULKHEAD_ASSIGN_OR_RETURN(text, read_file(path));
  absl::StripAsciiWhitespace(&text);
  if (const std::optional<ZoneIdentity> identity = parse_zone_identity(text)) return *identity;
  return make_error(StatusCode::kDataLoss,
                    "{} is damaged\nRestore it from a backup, or from the subject's serialNumber "
                    "in a certificate of the zone.",
                    path.string());
}

bool is_trusted_by(const Identity& identity, const std::string& scope) {
  if (is_regional(identity.role)) return true;
  if (scope == get_issuer_scope(Role::kEtcd, identity.zone)) return true;
  return identity.role != Role::kEtcd && (scope == get_issuer_scope(Role::kServer, identity.zone) ||
                                          scope == get_issuer_scope(Role::kApi, ""));
}

}  // namespace

Result<Pki> Pki::open(const std::filesystem::path& directory,
                      const std::vector<std::string>& zones) {
  for (const std::string& zone : zones) BULKHEAD_RETURN_IF_ERROR(check_zone_name(zone));
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(directory));
  BULKHEAD_RETURN_IF_ERROR(ensure_authority(directory, get_issuer_scope(Role::kApi, "")));
  for (const std::string& zone : zones) {
    for (const Role role : {Role::kController, Role::kServer}) {
      BULKHEAD_RETURN_IF_ERROR(ensure_authority(directory, get_issuer_scope(role, zone)));
    }
  }

  auto state = std::make_shared<State>();
  state->directory = directory;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    std::filesystem::path path = entry.path();
    if (path.extension() != ".crt") continue;
    BULKHEAD_ASSIGN_OR_RETURN(certificate, load_certificate(path));
    BULKHEAD_ASSIGN_OR_RETURN(key, load_private_key(path.replace_extension(".key")));
    if (X509_check_private_key(certificate.get(), key.get()) != 1) {
      return make_error(StatusCode::kInvalidArgument, "{} is not the key of {}: {}", path.string(),
                        entry.path().string(), take_openssl_error());
    }
    state->authorities[path.stem()] = {std::move(certificate), std::move(key)};
  }
  if (error) return make_system_error(error.value(), "cannot list {}", directory.string());
  const auto get_authority_id = [&state](Role role, const std::string& zone) {
    return compute_authority_id(*state->authorities.at(get_issuer_scope(role, zone)).certificate);
  };
  std::uint64_t region_id = get_authority_id(Role::kApi, "");
  // The existing zones go first, so that a new one shares their region id after a change of CA.
  std::vector<std::string> ordered_zones = zones;
  std::stable_partition(ordered_zones.begin(), ordered_zones.end(), [&](const std::string& zone) {
    return ::access((directory / (zone + ".id")).c_str(), F_OK) == 0;
  });
  for (const std::string& zone : ordered_zones) {
    BULKHEAD_ASSIGN_OR_RETURN(
        identity, load_or_create_zone_identity(directory / (zone + ".id"),
                                               {region_id, get_authority_id(Role::kServer, zone)}));
    state->zone_identities[zone] = identity;
    region_id = identity.region_id;
  }
  return Pki(std::move(state));
}

Result<TlsFiles> Pki::issue_credentials(const Identity& identity,
                                        const std::vector<std::string>& hosts,
                                        const std::filesystem::path& output_directory,
                                        Duration validity) const {
  if (is_regional(identity.role) != identity.zone.empty()) {
    return make_error(StatusCode::kInvalidArgument, "role {} {}", get_role_name(identity.role),
                      identity.zone.empty() ? "needs a zone" : "is regional and takes no zone");
  }
  const auto issuer = state_->authorities.find(get_issuer_scope(identity.role, identity.zone));
  if (issuer == state_->authorities.end()) {
    return make_error(StatusCode::kNotFound, "{} has no CA for zone {:?}",
                      state_->directory.string(), identity.zone);
  }
  std::optional<ZoneIdentity> zone_identity;
  if (const auto entry = state_->zone_identities.find(identity.zone);
      entry != state_->zone_identities.end()) {
    zone_identity = entry->second;
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      issued, issue_certificate(issuer->second, identity, hosts, validity, zone_identity));
  std::string bundle;
  for (const auto& [name, authority] : state_->authorities) {
    const std::string scope = name.substr(0, name.find('@'));
    if (is_trusted_by(identity, scope)) bundle += encode_pem(*authority.certificate);
  }

  TlsFiles files{output_directory / "ca.pem", output_directory / "certificate.pem",
                 output_directory / "key.pem"};
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(output_directory));
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(files.ca, bundle, FileAccess::kWorldReadable));
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(files.key, encode_pem(*issued.key)));
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(files.certificate, encode_pem(*issued.certificate),
                                                 FileAccess::kWorldReadable));
  return files;
}

std::filesystem::path Pki::get_region_ca_path() const {
  return state_->directory / (get_issuer_scope(Role::kApi, "") + ".crt");
}

}  // namespace bulkhead
