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

OpenSslPtr<SSL_SESSION> SessionCache::copy_session(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto match = entries_by_key_.find(key);
  if (match == entries_by_key_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, match->second);
  return OpenSslPtr<SSL_SESSION>(SSL_SESSION_dup(match->second->session.get()));
}

void SessionCache::remove_entry(const Index& index, const std::string& name) {
  const auto match = index.find(name);
  if (match == index.end()) return;
  const Entries::iterator entry = match->second;
  entries_by_key_.erase(entry->key);
  entries_by_owner_.erase(entry->owner);
  entries_.erase(entry);
}

}  // namespace bulkhead
