#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "security/pki.h"
#include "security/tls_context.h"
#include "tests/unit/common/loopback_host.h"
#include "tests/unit/common/temporary_directory.h"

namespace bulkhead {

// A region with the zones "a" and "b".
struct TestPki {
  // The certificate names "localhost", "127.0.0.1" and the private loopback host.
  [[nodiscard]] TlsFiles issue_files(const Identity& identity,
                                     Duration validity = Pki::kDefaultValidity) const {
    return pki
        .issue_credentials(identity, {"localhost", "127.0.0.1", get_private_loopback_host()},
                           directory / identity.name, validity)
        .value();
  }

  [[nodiscard]] std::shared_ptr<TlsContext> create_context(const Identity& identity) const {
    return TlsContext::load(issue_files(identity)).value();
  }

  TemporaryDirectory directory;
  Pki pki = Pki::open(directory / "pki", {"a", "b"}).value();
};

}  // namespace bulkhead
