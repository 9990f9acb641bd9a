#pragma once

#include <cstdlib>
#include <filesystem>
#include <memory>
#include <string>

#include "common/check.h"
#include "security/pki.h"
#include "security/tls_context.h"

namespace bulkhead {

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path()) {
    std::string pattern = parent / "bulkhead-test-XXXXXX";
    BULKHEAD_CHECK(::mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A region with the zones "a" and "b".
struct TestPki {
  // The certificate names the hosts "localhost" and "127.0.0.1".
  [[nodiscard]] TlsFiles issue_files(const Identity& identity,
                                     Duration validity = Pki::kDefaultValidity) const {
    return pki
        .issue_credentials(identity, {"localhost", "127.0.0.1"}, directory / identity.name,
                           validity)
        .value();
  }

  [[nodiscard]] std::shared_ptr<TlsContext> create_context(const Identity& identity) const {
    return TlsContext::load(issue_files(identity)).value();
  }

  TemporaryDirectory directory;
  Pki pki = Pki::open(directory / "pki", {"a", "b"}).value();
};

}  // namespace bulkhead
