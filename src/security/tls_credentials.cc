#include "security/tls_credentials.h"

namespace bulkhead {

void SessionCache::insert_session(const std::string& key, OpenSslPtr<SSL_SESSION> session) {
  const std::lock_guard lock(mutex_);
  if (const auto match = index_.find(key); match != index_.end()) entries_.erase(match->second);
  index_[key] = entries_.emplace(entries_.end(), key, std::move(session));
  if (entries_.size() > kCapacity) {
    index_.erase(entries_.front().first);
    entries_.pop_front();
  }
}

OpenSslPtr<SSL_SESSION> SessionCache::take_session(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto match = index_.find(key);
  if (match == index_.end()) return nullptr;
  OpenSslPtr<SSL_SESSION> session = std::move(match->second->second);
  entries_.erase(match->second);
  index_.erase(match);
  return session;
}

}  // namespace bulkhead
