#pragma once

#include <array>
#include <filesystem>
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
  // kOnChange is for programs that get no SIGHUP: a new connection first reloads changed files.
  enum class Reloading { kOnRequest, kOnChange };

  static Result<std::shared_ptr<TlsContext>> load(const TlsFiles& files,
                                                  Reloading reloading = Reloading::kOnRequest);

  // Reads the files again, for connections made from now on. On failure, which includes a change
  // of role or zone, the previous credentials stay in use.
  Status reload() const;

  // Empty without a certificate, or with one that carries no Bulkhead identity.
  [[nodiscard]] std::optional<Identity> get_identity() const;
  [[nodiscard]] const TlsFiles& get_files() const { return files_; }
  // Of the process's own certificate.
  [[nodiscard]] WallTime get_expiry() const;
  [[nodiscard]] std::shared_ptr<TlsCredentials> get_credentials() const;

 private:
  using WriteTimes = std::array<std::filesystem::file_time_type, 3>;

  [[nodiscard]] WriteTimes read_write_times() const;

  TlsFiles files_;
  Reloading reloading_ = Reloading::kOnRequest;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<TlsCredentials> credentials_;
  mutable WriteTimes write_times_;  // From before `credentials_` was read.
};

}  // namespace bulkhead
