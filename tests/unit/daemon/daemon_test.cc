#include "daemon/daemon.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <csignal>
#include <sstream>

#include "common/files.h"
#include "daemon/logging.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

using testing::HasSubstr;

class DaemonTest : public testing::Test, public TestPki {
 protected:
  Result<std::unique_ptr<Daemon>> create_daemon(const std::string& extra_line,
                                                std::string_view zone = "a") {
    (void)issue_files({Role::kServer, "a", "a-1"});
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(directory / "a-1/config.toml", extra_line + R"(
      name = "a-1"
      tls.ca = "ca.pem"
      tls.certificate = "certificate.pem"
      tls.key = "key.pem")"));
    BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(directory / "a-1/config.toml"));
    return Daemon::create(config, Role::kServer, zone);
  }
};

TEST_F(DaemonTest, RefusesBadConfiguration) {
  for (const std::string key : {"tls.encryption", "log_level", "metrics_address", "unknown_key"}) {
    EXPECT_THAT(get_message(create_daemon(key + " = 'wrong'").status()), HasSubstr(key));
  }
  EXPECT_THAT(get_message(create_daemon("", "b").status()), HasSubstr("role server in zone b"));
}

TEST_F(DaemonTest, RefusesTheCertificateOfAnotherServer) {
  ASSERT_TRUE(create_daemon("").ok());
  ASSERT_TRUE(pki.issue_credentials({Role::kServer, "a", "a-2"}, {}, directory / "a-1").ok());
  ConfigReader config = ConfigReader::open(directory / "a-1/config.toml").value();
  EXPECT_THAT(get_message(Daemon::create(config, Role::kServer, "a").status()),
              HasSubstr("is that of server a-2"));
}

TEST_F(DaemonTest, ReloadsOnSighupAndStopsOnSecondSigterm) {
  const auto daemon = create_daemon("tls.encryption = 'Always'").value();
  ASSERT_TRUE(pki.issue_credentials({Role::kServer, "a", "rotated"}, {}, directory / "a-1").ok());
  ::kill(::getpid(), SIGHUP);
  ::kill(::getpid(), SIGTERM);
  int stop_count = 0;
  daemon->run([&] {
    ++stop_count;
    ::kill(::getpid(), SIGTERM);
  });
  EXPECT_EQ(stop_count, 1);
  EXPECT_EQ(daemon->get_tls()->get_identity(), (Identity{Role::kServer, "a", "rotated"}));
}

TEST(LoggingTest, EscapesTextAndLimitsEachLevel) {
  std::ostringstream output;
  const auto logger = create_logger(
      "a-1", std::make_shared<BackgroundWriter>(
                 apply_log_format(std::make_shared<spdlog::sinks::ostream_sink_mt>(output)), kMiB));
  logger->info("volume {}", "x\"\nlevel=error");
  logger->flush();
  EXPECT_THAT(
      output.str(),
      testing::EndsWith("Z level=info process=a-1 message=\"volume x\\\"\\nlevel=error\"\n"));
  for (int index = 0; index < 50'000; ++index) logger->info("repeated");
  logger->error("important");
  logger->flush();
  EXPECT_LT(std::ranges::count(output.str(), '\n'), 5000);
  EXPECT_THAT(output.str(), HasSubstr("important"));
}

}  // namespace
}  // namespace bulkhead
