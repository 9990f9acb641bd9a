#pragma once

#include <string>

#include "common/callback_scope.h"
#include "io/etcd.h"

namespace bulkhead {

// The first key after all keys that start with `prefix`, whose last byte must be below 0xff.
std::string get_prefix_end(std::string prefix);

// Reads all keys with a prefix in key order, one page at a time. Each page is as of its own read,
// so that compaction cannot fail a long read. Destroying the reader, which `on_done` may do, stops
// the callbacks.
class PrefixReader {
 public:
  static constexpr std::int64_t kPageSize = 4096;

  // An error ends the read.
  using EntryHandler = absl::AnyInvocable<Status(const Etcd::Entry&)>;
  using Completion = absl::AnyInvocable<void(Status)>;

  PrefixReader(Etcd& etcd, const std::string& prefix, EntryHandler on_entry, Completion on_done,
               std::int64_t page_size = kPageSize);

 private:
  void read_page(std::string start_key);
  void finish(Status status);

  Etcd& etcd_;
  const std::string end_key_;
  const std::int64_t page_size_;
  EntryHandler on_entry_;
  Completion on_done_;
  CallbackScope scope_;
};

}  // namespace bulkhead
