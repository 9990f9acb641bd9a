#pragma once

#include "controller/admin_service.h"
#include "controller/schedules/schedule_runner.h"
#include "coordination/prefix_reader.h"

namespace bulkhead {

// Stores the zone's schedules, and answers the calls about them. It loads them by itself, so that
// they delay no failover.
class ScheduleService {
 public:
  ScheduleService(Runtime& runtime, Etcd& etcd, ZoneState& zone, AdminService& admin);

  // For a ScheduleRequest or a PollBackups.
  void handle_call(const AdminCallPointer& call);
  [[nodiscard]] std::size_t count_schedules(pb::ScheduleStatus::State state) const;

 private:
  void load_schedules();
  Status load_entry(const Etcd::Entry& entry);
  void start_runner();
  // Has no value if the request has been applied already.
  [[nodiscard]] Result<std::optional<pb::Schedule>> plan_schedule(
      const pb::ControllerRequest& request) const;
  [[nodiscard]] Status check_schedule_count(const std::string& tenant) const;
  // The schedule or its tombstone, or null.
  [[nodiscard]] const pb::Schedule* find_record(const ScheduleName& name) const;
  void publish_record(const pb::Schedule& schedule);
  // Deletes the tenant's oldest tombstone if it has too many.
  void limit_tombstones(const std::string& tenant, Callback on_done);
  void change_schedule(const AdminCallPointer& call);
  [[nodiscard]] pb::ControllerReply list_schedules(const pb::ControllerRequest& request) const;
  void add_entry(const pb::Schedule& schedule, pb::ControllerReply& reply) const;

  Runtime& runtime_;
  Etcd& etcd_;
  ZoneState& zone_;
  AdminService& admin_;
  ScheduleMap schedules_;
  ScheduleMap tombstones_;  // No name is in both.
  std::uint64_t salt_ = 0;
  std::unique_ptr<PrefixReader> reader_;
  bool is_loaded_ = false;
  // One change of each tenant is stored at a time, which also bounds its load on etcd.
  std::map<std::string, std::vector<AdminCallPointer>> waiting_calls_;
  bool is_storing_salt_ = false;
  std::optional<ScheduleRunner> runner_;
  Timer timer_{runtime_};
};

}  // namespace bulkhead
