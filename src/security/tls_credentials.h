#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "common/types.h"
#include "security/identity.h"
#include "security/openssl.h"

namespace bulkhead {

// Resumable TLS sessions. It keeps only the newest of each owner, and when full, it drops the one
// that was used least recently. Thread-safe.
class SessionCache {
 public:
  static constexpr std::size_t kCapacity = 8192;

  void insert_session(const std::string& key, const std::string& owner,
                      OpenSslPtr<SSL_SESSION> session);
  // Null if there is none. A copy, because OpenSSL invalidates the session that it resumes.
  OpenSslPtr<SSL_SESSION> copy_session(const std::string& key);

 private:
  struct Entry {
    std::string key;
    std::string owner;
    OpenSslPtr<SSL_SESSION> session;
  };
  using Entries = std::list<Entry>;
  using Index = std::unordered_map<std::string, Entries::iterator>;

  void remove_entry(const Index& index, const std::string& name);

  std::mutex mutex_;
  Entries entries_;  // Least recently used first.
  Index entries_by_key_;
  Index entries_by_owner_;
};

// One reading of a process's TLS files. Sessions belong to it, so none outlives a reload that
// withdraws the trust in its peer.
struct TlsCredentials {
  OpenSslPtr<SSL_CTX> context;
  std::optional<Identity> identity;
  WallTime expires_at;
  SessionCache client_sessions;  // By peer address.
  SessionCache server_sessions;  // By session id.
};

}  // namespace bulkhead
