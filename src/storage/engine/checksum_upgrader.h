#pragma once

#include <list>

#include "storage/engine/record.h"

namespace bulkhead::storage {

// Stores the blocks that a scrub finds with a checksum of format 2 or 3 again. The present checksum
// identifies their content if they go bad, and the earlier one does not.
class ChecksumUpgrader {
 public:
  explicit ChecksumUpgrader(Store& store) : store_(store) {}

  // See Store::scrub().
  void scrub(ImageId id, ByteRange range, absl::AnyInvocable<void(ReadResult)> completion);
  // Call for each record before it is applied.
  void observe_record(const Record& record);

 private:
  struct Read {
    ImageId id;
    ByteRange range;
    bool is_outdated = false;
  };

  void store_legacy_blocks(const Read& read, const ReadResult& content);

  Store& store_;
  std::list<Read> reads_;
};

}  // namespace bulkhead::storage
