#include "security/zone_identity.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "common/files.h"
#include "security/certificate.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

class ZoneIdentityTest : public testing::Test, public TestPki {
 protected:
  ZoneIdentity issue_zone_identity(Role role, const std::string& zone) {
    return load_zone_identity(issue_files({role, zone, "process"})).value();
  }

  // As a release without ids did.
  TlsFiles issue_files_without_ids(Role role) {
    const Identity identity{role, "a", "process"};
    TlsFiles files = issue_files(identity);
    const std::string stem = directory / "pki" / get_issuer_scope(role, "a");
    const CertifiedKey authority{load_certificate(stem + ".crt").value(),
                                 load_private_key(stem + ".key").value()};
    const auto issued = issue_certificate(authority, identity, {}, Pki::kDefaultValidity).value();
    EXPECT_TRUE(write_file_atomically(files.certificate, encode_pem(*issued.certificate)).ok());
    return files;
  }

  // The old CA stays trusted.
  void rotate_authority(const std::string& scope) {
    const TestPki other;
    for (const std::string extension : {".crt", ".key"}) {
      const fs::path path = directory / "pki" / (scope + extension);
      fs::rename(path, directory / "pki" / (scope + "@old").append(extension));
      fs::copy_file(other.directory / "pki" / path.filename(), path);
    }
    pki = Pki::open(directory / "pki", {"0", "a", "b"}).value();
  }
};

TEST_F(ZoneIdentityTest, IsSharedOnlyWithinAZone) {
  const ZoneIdentity identity = issue_zone_identity(Role::kServer, "a");
  EXPECT_EQ(issue_zone_identity(Role::kController, "a"), identity);
  EXPECT_EQ(issue_zone_identity(Role::kServer, "b").region_id, identity.region_id);
  EXPECT_NE(issue_zone_identity(Role::kServer, "b").zone_id, identity.zone_id);
  const auto foreign = load_zone_identity(TestPki().issue_files({Role::kServer, "a", "process"}));
  EXPECT_NE(foreign->region_id, identity.region_id);
  EXPECT_NE(foreign->zone_id, identity.zone_id);
}

TEST_F(ZoneIdentityTest, IsTheSameForACertificateWithoutIds) {
  const ZoneIdentity identity = issue_zone_identity(Role::kServer, "a");
  for (const Role role : {Role::kServer, Role::kController, Role::kPlacement}) {
    EXPECT_EQ(load_zone_identity(issue_files_without_ids(role)).value(), identity);
  }
}

TEST_F(ZoneIdentityTest, SurvivesTheRotationOfItsAuthorities) {
  const ZoneIdentity identity = issue_zone_identity(Role::kServer, "a");
  rotate_authority("region");
  rotate_authority("a.servers");
  EXPECT_EQ(issue_zone_identity(Role::kServer, "a"), identity);
  EXPECT_EQ(issue_zone_identity(Role::kServer, "0").region_id, identity.region_id);
  EXPECT_THAT(get_message(load_zone_identity(issue_files_without_ids(Role::kServer)).status()),
              testing::HasSubstr("region reissue"));
}

TEST_F(ZoneIdentityTest, PkiKeepsAKeyWhoseCertificateIsMissing) {
  const std::string key = read_file(directory / "pki/a.servers.key").value();
  fs::remove(directory / "pki/a.servers.crt");
  EXPECT_EQ(Pki::open(directory / "pki", {"a"}).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(read_file(directory / "pki/a.servers.key").value(), key);
}

RC_GTEST_PROP(ZoneIdentityTextTest, ParsesOnlyWhatItFormats,
              (std::uint64_t region_id, std::uint64_t zone_id, char extra_character)) {
  const ZoneIdentity identity{region_id, zone_id};
  RC_ASSERT(parse_zone_identity(format_zone_identity(identity)) == identity);
  RC_ASSERT(!parse_zone_identity(format_zone_identity(identity) + extra_character));
}

}  // namespace
}  // namespace bulkhead
