#pragma once

#include "io/event_loop.h"
#include "protocol/grant_decoder.h"
#include "protocol/leader_link.h"
#include "protocol/report_encoder.h"
#include "server/periodic_sender.h"
#include "tools/controller_scale/fleet_state.h"

namespace bulkhead {

// A synthetic server's session with placement, with the encoder and the pacing of a real one.
class SyntheticReporter {
 public:
  struct Handlers {
    absl::AnyInvocable<void(pb::NodeReport&)> fill_report;
    absl::AnyInvocable<void(PairId, ReportEncoder::Section, PairEntries&) const> describe_pair;
    absl::AnyInvocable<std::vector<PairId>() const> list_pair_ids;
    absl::AnyInvocable<void(PairId)> on_grant_changed;
    absl::AnyInvocable<void(PairId)> on_eviction;
  };

  SyntheticReporter(EventLoop& loop, Network& network, const LeaderOptions& placement,
                    const pb::NodeDescription& description, FleetCounters& counters,
                    Handlers handlers);

  void start();
  void stop();
  // Sends and handles nothing more, and leaves the connections open.
  void freeze();
  void enable_changes() { encoder_->enable_changes(); }
  // `is_urgent` sends the report at once.
  void mark_changed(PairId id, bool is_urgent);
  [[nodiscard]] const pb::CopyGrant* find_grant(PairId id) const;
  // A real copy sends nothing while its grant has expired.
  void run_with_valid_grants(Callback callback);

 private:
  void begin_session();
  void end_session();
  void send_report(std::uint64_t number);
  void handle_frame(const Frame& frame);

  EventLoop& loop_;
  const pb::NodeDescription& description_;
  FleetCounters& counters_;
  Handlers handlers_;
  std::optional<ReportEncoder> encoder_;  // A stop ends the process, and its stream.
  GrantDecoder grants_;
  std::uint64_t applied_grants_number_ = 0;
  Time grants_expire_at_;
  std::vector<Callback> grant_waiters_;
  bool is_first_report_ = true;
  bool has_reply_ = false;
  bool is_frozen_ = false;
  PeriodicSender reports_;
  LeaderLink link_;
};

}  // namespace bulkhead
