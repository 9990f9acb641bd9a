#include <gmock/gmock.h>

#include "common/files.h"
#include "security/certificate.h"
#include "security/tls_session.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

using testing::HasSubstr;

struct HandshakeResult {
  std::optional<Identity> client_identity;
  bool is_resumed = false;
};

Result<HandshakeResult> run_handshake(const TlsContext& client_context,
                                      const TlsContext& server_context,
                                      const std::string& host = "",
                                      bool require_client_certificate = true,
                                      const std::string& address = "server:1") {
  std::string to_server;
  std::string to_client;
  TlsSession client(client_context,
                    [&](auto bytes) { to_server.append(bytes.begin(), bytes.end()); });
  TlsSession server(server_context,
                    [&](auto bytes) { to_client.append(bytes.begin(), bytes.end()); });
  client.start_as_client(address, host);
  server.start_as_server(address, require_client_certificate);
  for (int round = 0; round < 2; ++round) {
    Buffer input = Buffer::copy_from(std::exchange(to_client, {}));
    BULKHEAD_RETURN_IF_ERROR(client.continue_handshake(input).status());
    input = Buffer::copy_from(std::exchange(to_server, {}));
    BULKHEAD_ASSIGN_OR_RETURN(is_complete, server.continue_handshake(input));
    EXPECT_EQ(is_complete, round == 1);
  }
  Buffer ticket = Buffer::copy_from(to_client);
  BULKHEAD_RETURN_IF_ERROR(client.decrypt(ticket, Buffer::allocate(1).as_span()).status());
  return HandshakeResult{server.get_peer_identity(), server.is_resumed()};
}

class TlsTest : public testing::Test, public TestPki {
 protected:
  const Identity server_identity_{Role::kServer, "a", "a-1"};
  std::shared_ptr<TlsContext> server_ = create_context(server_identity_);
  std::shared_ptr<TlsContext> controller_ = create_context({Role::kController, "a", "a-control"});
};

TEST_F(TlsTest, ResumedSessionKeepsIdentityUntilReload) {
  for (const bool is_resumed : {false, true, true}) {
    const HandshakeResult result = run_handshake(*server_, *controller_).value();
    EXPECT_EQ(result.client_identity, server_identity_);
    EXPECT_EQ(result.is_resumed, is_resumed);
  }
  ASSERT_TRUE(controller_->reload().ok());
  EXPECT_FALSE(run_handshake(*server_, *controller_).value().is_resumed);
}

TEST_F(TlsTest, HandshakesInProgressLeaveTheSessionToOthers) {
  ASSERT_FALSE(run_handshake(*server_, *controller_).value().is_resumed);
  std::string hello;
  TlsSession client(*server_, [&](auto bytes) { hello.append(bytes.begin(), bytes.end()); });
  TlsSession server(*controller_, [](auto) {});
  client.start_as_client("server:1", "");
  server.start_as_server("server:1", true);
  Buffer input;
  ASSERT_FALSE(client.continue_handshake(input).value());
  EXPECT_TRUE(run_handshake(*server_, *controller_).value().is_resumed);

  input = Buffer::copy_from(hello);
  ASSERT_FALSE(server.continue_handshake(input).value());
  EXPECT_TRUE(server.is_resumed());
  EXPECT_TRUE(run_handshake(*server_, *controller_).value().is_resumed);
}

TEST_F(TlsTest, ServerKeepsOneSessionForEachPeerAndListener) {
  const auto is_resumed = [&](const TlsContext& client, const std::string& address) {
    return run_handshake(client, *controller_, "", true, address).value().is_resumed;
  };
  const auto restarted_server = create_context(server_identity_);
  const auto other_server = create_context({Role::kServer, "a", "a-2"});
  EXPECT_FALSE(is_resumed(*server_, "server:1"));
  EXPECT_FALSE(is_resumed(*server_, "server:2"));
  EXPECT_FALSE(is_resumed(*other_server, "server:1"));
  EXPECT_FALSE(is_resumed(*restarted_server, "server:1"));
  EXPECT_FALSE(is_resumed(*server_, "server:1"));
  EXPECT_TRUE(is_resumed(*server_, "server:2"));
  EXPECT_TRUE(is_resumed(*other_server, "server:1"));
}

TEST_F(TlsTest, MonitorCannotServe) {
  const auto monitor = create_context({Role::kMonitor, "", "monitor"});
  ASSERT_TRUE(run_handshake(*monitor, *server_).ok());
  EXPECT_FALSE(run_handshake(*server_, *monitor).ok());
}

TEST_F(TlsTest, CredentialsOfOneZoneAreWorthlessInAnother) {
  TlsFiles files = issue_files({Role::kController, "b", "b-control"});
  files.ca = directory / "a-1/ca.pem";  // So that the refusal is the server's.
  EXPECT_FALSE(run_handshake(*TlsContext::load(files).value(), *server_).ok());
  EXPECT_TRUE(run_handshake(*create_context({Role::kAgent, "", "agent"}), *server_).ok());
}

TEST_F(TlsTest, EtcdAcceptsOnlyItsZonesControlPlane) {
  const auto etcd = create_context({Role::kEtcd, "a", "a-etcd"});
  EXPECT_TRUE(run_handshake(*controller_, *etcd).ok());
  EXPECT_TRUE(run_handshake(*create_context({Role::kPlacement, "a", "a-placement"}), *etcd).ok());
  EXPECT_FALSE(run_handshake(*server_, *etcd).ok());
  EXPECT_FALSE(run_handshake(*create_context({Role::kApi, "", "api"}), *etcd).ok());
}

TEST_F(TlsTest, ClientVerifiesHostAndAgentCannotPoseAsApi) {
  const auto api = create_context({Role::kApi, "", "api"});
  const auto client = TlsContext::load({.ca = pki.get_region_ca_path()}).value();
  EXPECT_TRUE(run_handshake(*client, *api, "localhost", false).ok());
  EXPECT_TRUE(run_handshake(*client, *api, "127.0.0.1", false).ok());
  EXPECT_THAT(get_message(run_handshake(*client, *api, "127.0.0.2", false).status()),
              HasSubstr("mismatch"));
  EXPECT_FALSE(run_handshake(*client, *api, "api.invalid", false).ok());
  // The anonymous session of the first handshake must not satisfy a mutual listener.
  EXPECT_FALSE(run_handshake(*client, *api, "localhost", true).ok());
  const auto agent = create_context({Role::kAgent, "", "agent"});
  EXPECT_FALSE(run_handshake(*client, *agent, "localhost", false).ok());
}

TEST_F(TlsTest, FailedReloadKeepsCredentials) {
  ASSERT_TRUE(write_file_atomically(directory / "a-1/key.pem", "garbage").ok());
  EXPECT_THAT(get_message(server_->reload()), HasSubstr("key.pem"));
  (void)issue_files({Role::kController, "a", "a-1"});
  EXPECT_THAT(get_message(server_->reload()), HasSubstr("role and zone"));
  (void)issue_files(server_identity_, -std::chrono::hours(1));
  EXPECT_THAT(get_message(server_->reload()), HasSubstr("expired"));
  EXPECT_EQ(run_handshake(*server_, *controller_).value().client_identity, server_identity_);
}

TEST_F(TlsTest, ReopenedPkiKeepsItsAuthorities) {
  pki = Pki::open(directory / "pki", {"c"}).value();
  EXPECT_TRUE(run_handshake(*create_context({Role::kServer, "a", "a-2"}), *server_).ok());
}

TEST_F(TlsTest, PkiRefusesBadInput) {
  EXPECT_FALSE(Pki::open(directory / "pki", {"../a"}).ok());
  for (const Identity& identity : {Identity{Role::kServer, "z", "n"},
                                   {Role::kServer, "", "n"},
                                   {Role::kApi, "a", "n"},
                                   {Role::kServer, "a", "two words"}}) {
    EXPECT_FALSE(pki.issue_credentials(identity, {}, directory / "output").ok());
  }
  EXPECT_FALSE(pki.issue_credentials(server_identity_, {"a,DNS:b"}, directory / "output").ok());
}

TEST(CertificateTest, IdentityOutsideTheScopeOfItsIssuerIsVoid) {
  const CertifiedKey authority = create_authority(get_issuer_scope(Role::kServer, "a"));
  const auto issue_and_read = [&](const Identity& identity) {
    return read_identity(
        *issue_certificate(authority, identity, {}, std::chrono::hours(1)).value().certificate);
  };
  EXPECT_TRUE(issue_and_read({Role::kServer, "a", "n"}));
  EXPECT_FALSE(issue_and_read({Role::kServer, "b", "n"}));
  EXPECT_FALSE(issue_and_read({Role::kController, "a", "n"}));
  EXPECT_FALSE(issue_and_read({Role::kApi, "", "n"}));
}

TEST(SessionCacheTest, DropsLeastRecentlyUsedSession) {
  SessionCache cache;
  for (std::size_t index = 0; index <= SessionCache::kCapacity; ++index) {
    cache.insert_session(std::to_string(index), std::to_string(index),
                         OpenSslPtr<SSL_SESSION>(SSL_SESSION_new()));
    if (index == 2) {
      ASSERT_TRUE(cache.copy_session("0"));
    }
  }
  EXPECT_TRUE(cache.copy_session("0"));
  EXPECT_FALSE(cache.copy_session("1"));
  EXPECT_TRUE(cache.copy_session("2"));
}

}  // namespace
}  // namespace bulkhead
