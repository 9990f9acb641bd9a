#pragma once

#include <memory>
#include <set>

#include "client/attachment_document.h"
#include "client/group_cut_table.h"
#include "sim/system/durability_checker.h"
#include "sim/system/read_proof_checker.h"

namespace bulkhead::sim {

// A process with the client library, on a compute host.
struct Agent {
  Agent(World& world, const std::string& host_name)
      : process(world, {Role::kAgent, "", host_name}),
        client(process, process, /*lock_id=*/0, &group_cuts) {}
  ~Agent() { process.crash(); }

  Process process;
  GroupCutTable group_cuts;
  BlockClient client;
};

// How the guests of one run issue I/O.
struct IoProfile {
  std::size_t queue_depth = 4;
  Duration max_think_time = std::chrono::milliseconds(50);
  double write_probability = 0.5;
  double large_io_probability = 0.02;
  double partial_block_probability = 0.1;
  double zeros_probability = 0.05;
  // Most I/O goes to this many blocks, spread over the volume.
  std::uint64_t hot_block_count = 8;
  // A new volume's first guest begins with this many writes all over the volume.
  std::uint64_t initial_write_count = 0;
};

struct IoCounters {
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t revert_count = 0;
  std::uint64_t clone_count = 0;
  std::uint64_t group_count = 0;
  std::uint64_t group_revert_count = 0;
};

// What the guests of one volume share.
struct GuestContext {
  World& world;
  Verdict& verdict;
  DurabilityChecker& durability;
  ReadProofChecker& read_proofs;
  const IoProfile& profile;
  IoCounters& counters;
  VolumeModel& model;
  // An operation that begins with an earlier attachment number than this must have no effect.
  std::uint64_t min_attachment_number = 0;
  std::uint64_t writer_count = 0;
};

// Issues random I/O on one attachment and checks every result.
class Guest {
 public:
  Guest(GuestContext& context, std::shared_ptr<Agent> agent, const pb::Volume& volume);

  // Abandons the pending operations and opens the volume again, like a restarted agent.
  void reopen(std::shared_ptr<Agent> agent);
  // Abandons the pending operations for good.
  void close();
  // The NBD client exits with its operations pending, and another connects to the same agent.
  void replace_client();
  // In a live migration, the guest abandons its pending operations and only reads.
  void stop_writing();
  // It replaces the other host's guest as the writer.
  void resume_writing();
  void finish_migration(std::uint64_t attachment_number);
  void refresh_attachment(const pb::VolumeConfig& config) { volume_->refresh_attachment(config); }
  void set_active(bool is_active);
  void fill_volume();
  // One block of each, unless the guest has stopped writing.
  void write_every_chunk();
  // For `duration`, each write begins when the last one has completed.
  void start_write_chain(Duration duration);
  void read_whole_volume();
  void start_write(ByteRange range, bool is_zeros);
  // From now on the attachment may end at any time.
  void expect_end() { is_end_expected_ = true; }

  [[nodiscard]] const std::shared_ptr<Agent>& get_agent() const { return agent_; }
  [[nodiscard]] VolumeId get_volume_id() const { return VolumeId(config_.volume_id()); }
  [[nodiscard]] std::uint64_t get_attachment_number() const {
    return std::max(config_.attachment_number(), migrated_attachment_number_);
  }
  [[nodiscard]] bool can_write() const { return may_write_ && volume_ && !is_end_expected_; }
  [[nodiscard]] std::size_t get_pending_count() const { return start_times_.size(); }
  [[nodiscard]] bool has_pending_operation_from_before(Duration time) const {
    return !start_times_.empty() && *start_times_.begin() < time;
  }

 private:
  void schedule_operation();
  void continue_write_chain();
  void schedule_session_check();
  ByteRange draw_range();
  void start_read(ByteRange range);
  // Returns whether the operation succeeded.
  bool complete_operation(const Status& status, bool was_fenced, Duration start_time);
  [[nodiscard]] bool is_fenced() const;

  GuestContext& context_;
  Random random_;
  pb::AttachmentDocument attachment_;
  const pb::VolumeConfig& config_ = *attachment_.mutable_config();
  std::shared_ptr<Agent> agent_;
  std::unique_ptr<ResumableVolume> volume_;
  std::optional<Timer> timer_;
  std::optional<Timer> session_timer_;
  std::uint64_t writer_number_ = 0;
  std::multiset<Duration> start_times_;  // Of the pending operations.
  Duration write_chain_end_{};
  bool is_active_ = true;
  bool is_end_expected_ = false;
  bool is_migrating_ = false;
  bool may_write_ = true;
  bool may_have_other_writer_ = false;  // Until its first write after a migration.
  std::uint64_t migrated_attachment_number_ = 0;
};

}  // namespace bulkhead::sim
