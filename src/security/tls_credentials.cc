#include "security/tls_credentials.h"

namespace bulkhead {

void SessionCache::insert_session(const std::string& key, const std::string& owner,
                                  OpenSslPtr<SSL_SESSION> session) {
  const std::lock_guard lock(mutex_);
  remove_entry(entries_by_key_, key);
  remove_entry(entries_by_owner_, owner);
  entries_by_key_[key] = entries_by_owner_[owner] =
      entries_.insert(entries_.end(), {key, owner, std::move(session)});
  if (entries_.size() > kCapacity) remove_entry(entries_by_key_, entries_.front().key);
}

OpenSslPtr<SSL_SESSION> SessionCache::take_session(const std::string& key) {
  const std::lock_guard lock(mutex_);
  return remove_entry(entries_by_key_, key);
}

OpenSslPtr<SSL_SESSION> SessionCache::remove_entry(const Index& index, const std::string& name) {
  const auto match = index.find(name);
  if (match == index.end()) return nullptr;
  const Entries::iterator entry = match->second;
  OpenSslPtr<SSL_SESSION> session = std::move(entry->session);
  entries_by_key_.erase(entry->key);
  entries_by_owner_.erase(entry->owner);
  entries_.erase(entry);
  return session;
}

}  // namespace bulkhead
