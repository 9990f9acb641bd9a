#include "etcd_admin/backup.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

std::string encode_entries(const std::map<std::string, std::string>& entries) {
  pb::ZoneBackup backup;
  backup.set_zone("a");
  for (const auto& [key, value] : entries) {
    pb::EtcdEntry& entry = *backup.add_entries();
    entry.set_key(key);
    entry.set_value(value);
  }
  return encode_backup(backup);
}

using Entries = std::map<std::string, std::string>;

RC_GTEST_PROP(BackupTest, DecodesWhatItEncoded, (const Entries& entries)) {
  const Result<pb::ZoneBackup> backup = decode_backup(encode_entries(entries));
  RC_ASSERT(backup.ok());
  Entries decoded;
  for (const pb::EtcdEntry& entry : backup->entries()) decoded[entry.key()] = entry.value();
  RC_ASSERT(decoded == entries);
}

RC_GTEST_PROP(BackupTest, RefusesATruncatedOrChangedFile, (const Entries& entries)) {
  std::string content = encode_entries(entries);
  const auto index = *rc::gen::inRange<std::size_t>(0, content.size());
  RC_ASSERT(!decode_backup(content.substr(0, index)).ok());
  content[index] = static_cast<char>(content[index] ^ *rc::gen::nonZero<char>());
  RC_ASSERT(!decode_backup(content).ok());
}

}  // namespace
}  // namespace bulkhead
