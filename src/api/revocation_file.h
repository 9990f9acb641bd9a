#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <thread>

#include "common/callback_scope.h"
#include "common/status.h"
#include "io/event_loop.h"

namespace bulkhead {

// An API instance's durable copy of the revoked tokens. The zones' copies go back with a restore of
// etcd, and a region may have only one zone.
class RevocationFile {
 public:
  RevocationFile(EventLoop& loop, const std::filesystem::path& directory)
      : loop_(loop), path_(directory / "revocations") {}

  // Blocks. Creates the directory if it is missing.
  [[nodiscard]] Result<std::set<std::string>> load_token_ids() const;
  // Replaces the content on another thread. Wait for `completion` before the next call.
  void save_token_ids(const std::set<std::string>& token_ids,
                      absl::AnyInvocable<void(Status)> completion);

 private:
  EventLoop& loop_;
  const std::filesystem::path path_;
  CallbackScope scope_;
  std::jthread writer_;
};

}  // namespace bulkhead
