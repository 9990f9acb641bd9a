#pragma once

#include "io/runtime.h"
#include "replication/retained_images.h"

namespace bulkhead {

// Release 0.4.0 let a copy change a kept replica in place. This turns what it stored into former
// members and retained images.
class KeptCopyImporter {
 public:
  KeptCopyImporter(Runtime& runtime, Store& store, RetainedImages& images)
      : store_(store), images_(images), retry_timer_(runtime) {}

  // Call for each record in the store, before it is indexed. Updates `record` and the store.
  void import_record(PairId store_id, pb::ReplicaRecord& record);
  // Call once all replicas are indexed. Tries again while an image lacks space.
  void import_preserved_heads();

 private:
  Store& store_;
  RetainedImages& images_;
  std::map<PairId, pb::ReplicaRecord> preserved_heads_;  // The records of their images.
  Timer retry_timer_;
};

}  // namespace bulkhead
