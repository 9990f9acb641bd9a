#pragma once

#include <deque>
#include <memory>

#include "client/block_client.h"
#include "client/volume_locator.h"

namespace bulkhead {

class VolumeSession;

// Implements ResumableVolume::refresh_config(). A resize succeeds only after both members of the
// volume's last pair have stored it as pending. So a reply from that pair's primary proves the size
// unless a resize is pending there. Otherwise, and if no reply comes, the controller must answer.
class ConfigCheck {
 public:
  explicit ConfigCheck(Runtime& runtime) : timer_(runtime) {}

  // Add a volume's sessions in the order of their offsets.
  void add_session(VolumeSession& session);
  void start_check(AttachedVolume::WriteCallback on_done);

 private:
  struct Waiter {
    std::uint64_t number = 0;
    AttachedVolume::WriteCallback on_done;
  };

  void ask_primary();
  void ask_controller();
  void schedule_retry();
  void complete_waiters(std::uint64_t last_number, const Status& status);

  VolumeSession* first_session_ = nullptr;  // Its record is the commit point of a change.
  VolumeSession* last_session_ = nullptr;
  // An answer counts only for the waiters that preceded its request.
  std::deque<Waiter> waiters_;
  std::uint64_t last_number_ = 0;
  bool is_asking_primary_ = false;
  std::shared_ptr<VolumeLocator::Query> query_;
  Timer timer_;
};

}  // namespace bulkhead
