#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "api/revocation_file.h"
#include "api/zone_client.h"

namespace bulkhead {

// The ids of revoked tokens: a grow-only set of which every zone stores a copy. This class keeps
// the union in memory and, in the background, adds to each zone what it lacks. Checking a token
// therefore calls no zone, and a zone that missed a revocation catches up.
class RevocationList {
 public:
  static constexpr Duration kSyncInterval = std::chrono::milliseconds(500);
  static constexpr Duration kSyncTimeout = std::chrono::seconds(2);

  // Receives the zones that have not stored the revocation yet.
  using Completion = absl::AnyInvocable<void(std::vector<std::string>)>;

  RevocationList(Runtime& runtime, ZoneClients& zones);

  // Adds the file's ids, and keeps it up to date from then on.
  Status attach_file(std::unique_ptr<RevocationFile> file);

  // Takes effect here at once. Completes when all copies have it, or after kSyncTimeout.
  void revoke_token(const std::string& token_id, Completion completion);

  [[nodiscard]] bool is_revoked(const std::string& token_id) const {
    return token_ids_.contains(token_id);
  }
  // Whether the zone's copy was read since this instance started.
  [[nodiscard]] bool has_read_zone(const std::string& zone) const;
  // Whether the zone has answered the last poll, and the present one is not overdue.
  [[nodiscard]] bool is_zone_answering(const std::string& zone) const;
  [[nodiscard]] bool has_read_any_zone() const;
  [[nodiscard]] bool has_read_most_zones() const;
  // Whether the zone's copy takes no further id.
  [[nodiscard]] bool is_zone_full(const std::string& zone) const;

 private:
  struct ZoneCopy {
    ZoneCopy(Runtime& runtime, ControllerClient& client) : controller(client), timer(runtime) {}
    ControllerClient& controller;
    std::uint64_t digest = 0;  // 0 until the copy is read.
    std::set<std::string> missing_ids;
    std::size_t free_count = 0;  // How many more ids the last copy had room for.
    bool has_call_failed = false;
    Time called_at;
    Timer timer;  // Pending unless a call is in flight.
  };
  struct Waiter {
    explicit Waiter(Runtime& runtime) : timer(runtime) {}
    std::string token_id;
    Completion completion;
    Timer timer;
  };

  void add_token_id(const std::string& token_id);
  void sync_zone(ZoneCopy& zone);
  void merge_copy(ZoneCopy& zone, const pb::RevocationList& copy);
  void save_file();
  void complete_satisfied_waiters();
  void complete_waiter(std::list<Waiter>::iterator waiter);
  [[nodiscard]] std::vector<std::string> list_zones_missing(const std::string& token_id) const;

  Runtime& runtime_;
  std::set<std::string> token_ids_;
  std::map<std::string, ZoneCopy> zones_;
  std::list<Waiter> waiters_;
  std::unique_ptr<RevocationFile> file_;  // May be null.
  std::size_t saved_count_ = 0;           // Of `token_ids_`, which only grows.
  bool is_saving_ = false;
  Status save_status_;
};

}  // namespace bulkhead
