#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "common/status.h"
#include "security/identity.h"
#include "security/pki.h"

namespace bulkhead {

struct TlsCredentials;

// A process's certificate, key and trusted CAs, and its resumable sessions. Thread-safe.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> load(const TlsFiles& files);

  // Reads the files again, for connections made from now on. On failure, which includes a change
  // of role or zone, the previous credentials stay in use.
  Status reload();

  // Empty without a certificate, or with one that carries no Bulkhead identity.
  [[nodiscard]] std::optional<Identity> get_identity() const;
  [[nodiscard]] const TlsFiles& get_files() const { return files_; }
  // Of the process's own certificate.
  [[nodiscard]] WallTime get_expiry() const;
  [[nodiscard]] std::shared_ptr<TlsCredentials> get_credentials() const;

 private:
  TlsFiles files_;
  mutable std::mutex mutex_;
  std::shared_ptr<TlsCredentials> credentials_;
};

}  // namespace bulkhead
