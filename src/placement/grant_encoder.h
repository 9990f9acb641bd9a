#pragma once

#include <vector>

#include "placement/grant_ledger.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// Writes the ledger's grants into Grants: all of them, or the changes since a session's last ones.
class GrantEncoder {
 public:
  GrantEncoder(const ZoneMap& zone, const GrantLedger& ledger) : zone_(zone), ledger_(ledger) {}

  void begin_session(NodeIndex node);
  // `grants` has its number. The node must receive every message of its session, in order.
  void encode_grants(NodeIndex node, bool takes_changes, pb::Grants& grants);

 private:
  struct SentCopy {
    PairId pair_id;
    std::uint64_t rate = 0;
    NodeIndex target = 0;
    NodeIndex replaced = 0;
    pb::CopyGrant::Purpose purpose = pb::CopyGrant::REMIRROR;
    bool may_overcommit = false;
    std::uint32_t target_version = 0;
    bool operator==(const SentCopy&) const = default;
  };
  struct Session {
    std::uint64_t number = 0;  // Of the last Grants, or 0.
    std::uint64_t ledger_version = 0;
    std::uint64_t member_version = 0;
    std::uint64_t rejoin_rate = 0;
    std::uint64_t snapshot_rate = 0;
    std::vector<SentCopy> copies;  // By pair id.
  };

  void read_ledger(NodeIndex node, Session& session) const;
  void add_copy(const SentCopy& copy, pb::Grants& grants) const;

  const ZoneMap& zone_;
  const GrantLedger& ledger_;
  std::vector<Session> sessions_;  // By NodeIndex.
};

}  // namespace bulkhead::placement
