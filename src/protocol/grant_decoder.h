#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "common/types.h"
#include "protocol/recovery.pb.h"

namespace bulkhead {

// Follows a node's copy grants through Grants that are whole or changes.
class GrantDecoder {
 public:
  using CopyGrants = absl::btree_map<PairId, pb::CopyGrant>;

  struct Difference {
    std::vector<PairId> pair_ids;  // Whose grant was sent or removed.
    // Placement reuses a rate that it has taken back only once the node confirms.
    bool is_any_rate_lowered = false;
  };

  // Returns nothing, and changes nothing, if `grants` has changes to a message that was lost.
  std::optional<Difference> apply_grants(const pb::Grants& grants);

  [[nodiscard]] const CopyGrants& get_copy_grants() const { return copy_grants_; }
  // `grants`, which was the last applied, with all copies.
  [[nodiscard]] pb::Grants expand_grants(pb::Grants grants) const;

 private:
  CopyGrants copy_grants_;
  std::uint64_t number_ = 0;
};

}  // namespace bulkhead
