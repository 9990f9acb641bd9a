#include "security/certificate.h"

#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <openssl/ec.h>
#include <openssl/rand.h>

#include <array>
#include <cstring>

#include "common/check.h"
#include "common/names.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

constexpr const char* kOrganization = "Bulkhead";
constexpr Duration kAuthorityValidity = std::chrono::days(3650);
// Certificates are backdated by this much, for peers whose clocks are behind.
constexpr std::chrono::seconds kClockTolerance = std::chrono::hours(24);
// The limit of X.509 on a common name.
constexpr std::size_t kMaxNameLength = 64;

void add_field(X509_NAME* name, int field_id, std::string_view value) {
  if (value.empty()) return;
  BULKHEAD_CHECK(X509_NAME_add_entry_by_NID(name, field_id, MBSTRING_UTF8,
                                            reinterpret_cast<const unsigned char*>(value.data()),
                                            static_cast<int>(value.size()), -1, 0) == 1,
                 "value={}: {}", value, take_openssl_error());
}

std::string get_field(const X509_NAME* name, int field_id) {
  const int index = X509_NAME_get_index_by_NID(name, field_id, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

void add_extension(X509* certificate, X509* issuer, int extension_id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPtr<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
  BULKHEAD_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1, "value={}: {}",
                 value, take_openssl_error());
}

CertifiedKey create_unsigned(std::string_view unit, std::string_view zone, std::string_view name,
                             Duration validity) {
  CertifiedKey result{OpenSslPtr<X509>(X509_new()),
                      OpenSslPtr<EVP_PKEY>(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  X509* certificate = result.certificate.get();
  std::uint64_t serial = 0;
  BULKHEAD_CHECK(
      certificate != nullptr && result.key &&
          RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
          X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockTolerance.count()) != nullptr &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), validity / std::chrono::seconds(1)) !=
              nullptr &&
          X509_set_pubkey(certificate, result.key.get()) == 1,
      "{}", take_openssl_error());
  X509_NAME* subject = X509_get_subject_name(certificate);
  add_field(subject, NID_organizationName, kOrganization);
  add_field(subject, NID_organizationalUnitName, unit);
  add_field(subject, NID_localityName, zone);
  add_field(subject, NID_commonName, name);
  add_extension(certificate, certificate, NID_subject_key_identifier, "hash");
  return result;
}

void sign_certificate(X509* certificate, const CertifiedKey& authority) {
  BULKHEAD_CHECK(
      X509_set_issuer_name(certificate, X509_get_subject_name(authority.certificate.get())) == 1 &&
          X509_sign(certificate, authority.key.get(), EVP_sha256()) > 0,
      "{}", take_openssl_error());
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    in6_addr address{};
    const bool is_ip_address = ::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                               ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
    if (!is_ip_address && !is_plain_name(host)) {
      return make_error(StatusCode::kInvalidArgument,
                        "host {:?} is neither a DNS name nor an IP address (omit any port)", host);
    }
    names.push_back((is_ip_address ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace

std::string get_issuer_scope(Role role, const std::string& zone) {
  if (is_regional(role)) return "region";
  return zone + (role == Role::kServer ? ".servers" : ".control");
}

CertifiedKey create_authority(const std::string& scope) {
  // The random suffix tells an old and a new CA apart while both are trusted.
  const std::string name = "CA " + absl::BytesToHexString(generate_random_bytes(8));
  CertifiedKey authority = create_unsigned(scope, "", name, kAuthorityValidity);
  X509* certificate = authority.certificate.get();
  add_extension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(certificate, authority);
  return authority;
}

std::string read_authority_scope(const X509& authority) {
  return get_field(X509_get_subject_name(&authority), NID_organizationalUnitName);
}

std::uint64_t compute_authority_id(const X509& authority) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  BULKHEAD_CHECK(X509_pubkey_digest(&authority, EVP_sha256(), digest.data(), nullptr) == 1, "{}",
                 take_openssl_error());
  std::uint64_t id = 0;
  std::memcpy(&id, digest.data(), sizeof(id));
  return id;
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const Identity& identity,
                                       const std::vector<std::string>& hosts, Duration validity,
                                       const std::optional<ZoneIdentity>& zone_identity) {
  if (!is_plain_name(identity.name) || identity.name.size() > kMaxNameLength) {
    return make_error(StatusCode::kInvalidArgument,
                      "name {:?} must be 1 to {} letters, digits, '-', '.' or '_'", identity.name,
                      kMaxNameLength);
  }
  const std::vector<std::string> names =
      identity.role == Role::kAgent ? std::vector{std::string(kAgentHostName)} : hosts;
  BULKHEAD_ASSIGN_OR_RETURN(alternative_names, format_alternative_names(names));
  CertifiedKey result =
      create_unsigned(get_role_name(identity.role), identity.zone, identity.name, validity);
  X509* certificate = result.certificate.get();
  if (zone_identity) {
    add_field(X509_get_subject_name(certificate), NID_serialNumber,
              format_zone_identity(*zone_identity));
  }
  X509* issuer = authority.certificate.get();
  add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate, issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(certificate, issuer, NID_ext_key_usage,
                identity.role == Role::kMonitor ? "clientAuth" : "clientAuth,serverAuth");
  add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
  if (!names.empty()) add_extension(certificate, issuer, NID_subject_alt_name, alternative_names);
  sign_certificate(certificate, authority);
  return result;
}

std::optional<ZoneIdentity> read_zone_identity(const X509& certificate) {
  return parse_zone_identity(get_field(X509_get_subject_name(&certificate), NID_serialNumber));
}

std::optional<WallTime> read_expiry(const X509& certificate) {
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) != 1) return std::nullopt;
  return std::chrono::system_clock::from_time_t(::timegm(&expiry));
}

std::optional<Identity> read_identity(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const X509_NAME* issuer = X509_get_issuer_name(&certificate);
  const std::optional<Role> role = find_role(get_field(subject, NID_organizationalUnitName));
  if (!role) return std::nullopt;
  Identity identity{*role, get_field(subject, NID_localityName),
                    get_field(subject, NID_commonName)};
  if (is_regional(*role) != identity.zone.empty() ||
      get_field(issuer, NID_organizationName) != kOrganization ||
      get_field(issuer, NID_organizationalUnitName) != get_issuer_scope(*role, identity.zone)) {
    return std::nullopt;
  }
  return identity;
}

}  // namespace bulkhead
