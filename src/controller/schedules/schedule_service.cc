#include "controller/schedules/schedule_service.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "controller/state/etcd_keys.h"
#include "controller/state/fingerprint.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr std::ptrdiff_t kMaxTenantScheduleCount = 32;
constexpr std::size_t kMaxZoneScheduleCount = 20'000;
constexpr int kMaxEarlierFingerprintCount = 16;
constexpr int kSchedulePageSize = 200;
constexpr Duration kScheduleLoadRetryDelay = std::chrono::seconds(1);

ScheduleName get_requested_name(const pb::ControllerRequest& request) {
  return {request.tenant(), request.schedule().schedule().name()};
}

Status make_missing_schedule_error(const ScheduleName& name) {
  return make_error(StatusCode::kNotFound, "there is no schedule {} in this zone", name.second);
}

std::string get_schedule_key(const ScheduleName& name) {
  return fmt::format("{}{}/{}", kSchedulePrefix, name.first, name.second);
}

std::ptrdiff_t count_tenant_entries(const ScheduleMap& schedules, const std::string& tenant) {
  return std::distance(schedules.lower_bound({tenant, ""}),
                       schedules.lower_bound({tenant + '\0', ""}));
}

bool has_applied_call(const pb::Schedule& schedule, std::uint64_t fingerprint) {
  return fingerprint != 0 &&
         (schedule.request_fingerprint() == fingerprint ||
          std::ranges::count(schedule.earlier_request_fingerprints(), fingerprint) > 0);
}

void inherit_fingerprints(const pb::Schedule& previous, pb::Schedule& schedule) {
  auto& fingerprints = *schedule.mutable_earlier_request_fingerprints();
  fingerprints = previous.earlier_request_fingerprints();
  if (previous.request_fingerprint() != 0) fingerprints.Add(previous.request_fingerprint());
  if (fingerprints.size() > kMaxEarlierFingerprintCount) fingerprints.erase(fingerprints.begin());
}

}  // namespace

ScheduleService::ScheduleService(Runtime& runtime, Etcd& etcd, ZoneState& zone, AdminService& admin)
    : runtime_(runtime), etcd_(etcd), zone_(zone), admin_(admin) {
  load_schedules();
}

void ScheduleService::load_schedules() {
  schedules_.clear();
  tombstones_.clear();
  reader_ = std::make_unique<PrefixReader>(
      etcd_, kScheduleRootPrefix, [this](const Etcd::Entry& entry) { return load_entry(entry); },
      [this](const Status& status) {
        is_loaded_ = status.ok();
        if (is_loaded_) return start_runner();
        spdlog::error("cannot load the schedules from etcd: {}", get_message(status));
        timer_.start(kScheduleLoadRetryDelay, [this] { load_schedules(); });
      });
}

Status ScheduleService::load_entry(const Etcd::Entry& entry) {
  if (entry.key == kScheduleSaltKey)
    return absl::SimpleAtoi(entry.value, &salt_) ? Status() : make_malformed_key_error(entry.key);
  pb::Schedule schedule;
  if (!schedule.ParseFromString(entry.value) || !check_schedule(schedule).ok())
    return make_malformed_key_error(entry.key);
  publish_record(schedule);
  return {};
}

const pb::Schedule* ScheduleService::find_record(const ScheduleName& name) const {
  if (const auto found = schedules_.find(name); found != schedules_.end()) return &found->second;
  const auto found = tombstones_.find(name);
  return found != tombstones_.end() ? &found->second : nullptr;
}

void ScheduleService::publish_record(const pb::Schedule& schedule) {
  const ScheduleName name{schedule.tenant(), schedule.name()};
  const bool is_deleted = schedule.deleted_unix_seconds() != 0;
  (is_deleted ? schedules_ : tombstones_).erase(name);
  (is_deleted ? tombstones_ : schedules_)[name] = schedule;
}

void ScheduleService::limit_tombstones(const std::string& tenant, Callback on_done) {
  const std::ptrdiff_t count = count_tenant_entries(tombstones_, tenant);
  if (count <= kMaxTenantScheduleCount) return on_done();
  const auto first = tombstones_.lower_bound({tenant, ""});
  const auto get_time = [](const auto& entry) { return entry.second.deleted_unix_seconds(); };
  const ScheduleName name =
      std::ranges::min_element(first, std::next(first, count), {}, get_time)->first;
  tombstones_.erase(name);
  zone_.writer.write(RecordWriter::Priority::kRequest,
                     {.key = get_schedule_key(name), .is_delete = true}, std::move(on_done));
}

void ScheduleService::start_runner() {
  if (runner_ || is_storing_salt_ || schedules_.empty()) return;
  if (salt_ != 0) {
    runner_.emplace(runtime_, zone_, schedules_, salt_, admin_);
    return;
  }
  is_storing_salt_ = true;
  salt_ = runtime_.get_random() | 1;
  zone_.writer.write(RecordWriter::Priority::kRequest, {kScheduleSaltKey, std::to_string(salt_)},
                     [this] {
                       is_storing_salt_ = false;
                       start_runner();
                     });
}

std::size_t ScheduleService::count_schedules(pb::ScheduleStatus::State state) const {
  return runner_ ? runner_->count_schedules(state) : 0;
}

void ScheduleService::handle_call(const AdminCallPointer& call) {
  const pb::ControllerRequest& request = call->get_request();
  pb::ControllerReply reply;
  // A claim of a deposed leader only causes a second backup of the same snapshot.
  if (request.has_poll_backups()) {
    *reply.mutable_backup_claims() =
        runner_ ? runner_->poll_backups(request.poll_backups()) : pb::BackupClaimList();
    return call->send_reply(std::move(reply));
  }
  if (!is_loaded_)
    return call->send_reply(absl::UnavailableError("the schedules are being loaded: retry"));
  switch (request.schedule().action()) {
    case pb::ScheduleRequest::LIST:
      return admin_.reply_after_confirmation(call, list_schedules(request));
    case pb::ScheduleRequest::GET: {
      const ScheduleName name = get_requested_name(request);
      if (!schedules_.contains(name))
        return admin_.reply_after_confirmation(call, make_missing_schedule_error(name));
      add_entry(schedules_.at(name), reply);
      return admin_.reply_after_confirmation(call, std::move(reply));
    }
    default:
      return change_schedule(call);
  }
}

Status ScheduleService::check_schedule_count(const std::string& tenant) const {
  if (zone_.feature_level < FeatureLevel::kLevel4) {
    return make_error(StatusCode::kFailedPrecondition,
                      "schedules need feature level 4, and zone {} has {}: finish its upgrade",
                      zone_.name, to_number(zone_.feature_level));
  }
  if (count_tenant_entries(schedules_, tenant) >= kMaxTenantScheduleCount) {
    return make_error(StatusCode::kOutOfRange,
                      "tenant {} has its limit of {} schedules in this zone: delete one", tenant,
                      kMaxTenantScheduleCount);
  }
  if (schedules_.size() < kMaxZoneScheduleCount) return {};
  return make_error(StatusCode::kOutOfRange, "zone {} has its limit of {} schedules", zone_.name,
                    kMaxZoneScheduleCount);
}

Result<std::optional<pb::Schedule>> ScheduleService::plan_schedule(
    const pb::ControllerRequest& request) const {
  const pb::Schedule& requested = request.schedule().schedule();
  const ScheduleName name = get_requested_name(request);
  const auto current = schedules_.find(name);
  // A key that is used again with other parameters names another request.
  const std::uint64_t fingerprint =
      request.idempotency_key().empty()
          ? 0
          : compute_fingerprint(request.idempotency_key() + request.schedule().SerializeAsString());
  const bool is_delete = request.schedule().action() == pb::ScheduleRequest::DELETE;
  const pb::Schedule* previous = find_record(name);
  if (previous != nullptr && has_applied_call(*previous, fingerprint)) {
    const bool is_deleted = current == schedules_.end();
    const bool is_in_effect =
        is_delete
            ? is_deleted
            : !is_deleted &&
                  (requested.interval_seconds() == 0 ||
                   requested.interval_seconds() == previous->interval_seconds()) &&
                  (requested.keep_count() == 0 || requested.keep_count() == previous->keep_count());
    if (is_in_effect) return std::nullopt;
    return make_error(StatusCode::kAborted,
                      "this call was applied, and a later one has changed schedule {}: repeat it "
                      "with a new idempotency key",
                      name.second);
  }
  const std::int64_t unix_seconds = std::chrono::system_clock::to_time_t(runtime_.get_wall_time());
  pb::Schedule schedule;
  if (request.schedule().action() == pb::ScheduleRequest::CREATE) {
    if (current != schedules_.end()) {
      return make_error(StatusCode::kAlreadyExists,
                        "schedule {} already exists in this zone: choose another name",
                        name.second);
    }
    BULKHEAD_RETURN_IF_ERROR(check_schedule_count(name.first));
    schedule = requested;
    schedule.set_tenant(name.first);
    schedule.set_schedule_id(runtime_.get_random() | 1);
    schedule.set_created_unix_seconds(unix_seconds);
  } else {
    if (current == schedules_.end()) return make_missing_schedule_error(name);
    schedule = current->second;
    if (request.revision() != 0 && request.revision() != schedule.revision()) {
      return add_reason(
          make_error(StatusCode::kAborted, "schedule {} has revision {:016x}, not {:016x}",
                     name.second, schedule.revision(), request.revision()),
          pb::Error::REVISION_MISMATCH);
    }
    if (requested.interval_seconds() != 0)
      schedule.set_interval_seconds(requested.interval_seconds());
    if (requested.keep_count() != 0) schedule.set_keep_count(requested.keep_count());
  }
  BULKHEAD_RETURN_IF_ERROR(check_schedule(schedule));
  // An operator who acts for the tenant sends none, and lifts none.
  if (request.has_quota()) *schedule.mutable_quota() = request.quota();
  schedule.set_revision(runtime_.get_random() | 1);
  if (previous != nullptr) inherit_fingerprints(*previous, schedule);
  schedule.set_request_fingerprint(fingerprint);
  schedule.set_deleted_unix_seconds(is_delete ? unix_seconds : 0);
  return schedule;
}

void ScheduleService::change_schedule(const AdminCallPointer& call) {
  if (call->is_abandoned()) return;
  const pb::ControllerRequest& request = call->get_request();
  const ScheduleName name = get_requested_name(request);
  if (const auto waiting = waiting_calls_.find(name.first); waiting != waiting_calls_.end())
    return waiting->second.push_back(call);
  Result<std::optional<pb::Schedule>> planned = plan_schedule(request);
  if (!planned.ok()) return admin_.reply_after_confirmation(call, planned.status());
  pb::ControllerReply reply;
  add_entry(planned->has_value() ? **planned : *find_record(name), reply);
  if (!planned->has_value()) return admin_.reply_after_confirmation(call, std::move(reply));

  // An earlier release would run a tombstone as a schedule.
  const bool is_erased =
      (*planned)->deleted_unix_seconds() != 0 && zone_.feature_level < FeatureLevel::kLevel5;
  waiting_calls_.try_emplace(name.first);
  zone_.writer.write(RecordWriter::Priority::kRequest,
                     {.key = get_schedule_key(name),
                      .value = is_erased ? "" : (*planned)->SerializeAsString(),
                      .is_delete = is_erased},
                     [this, call, name, reply] {
                       publish_record(reply.schedule_page().entries(0).schedule());
                       start_runner();
                       call->send_reply(reply);
                       limit_tombstones(name.first, [this, tenant = name.first] {
                         const auto waiting = waiting_calls_.extract(tenant);
                         for (const AdminCallPointer& next : waiting.mapped())
                           change_schedule(next);
                       });
                     });
}

pb::ControllerReply ScheduleService::list_schedules(const pb::ControllerRequest& request) const {
  const bool includes_all = request.is_operator() && request.schedule().includes_all_tenants();
  const pb::Schedule& last = request.schedule().schedule();
  pb::ControllerReply reply;
  pb::SchedulePage& page = *reply.mutable_schedule_page();
  for (auto entry =
           schedules_.upper_bound({includes_all ? last.tenant() : request.tenant(), last.name()});
       entry != schedules_.end() && (includes_all || entry->first.first == request.tenant());
       ++entry) {
    page.set_has_more(page.entries_size() == kSchedulePageSize);
    if (page.has_more()) break;
    add_entry(entry->second, reply);
  }
  return reply;
}

void ScheduleService::add_entry(const pb::Schedule& schedule, pb::ControllerReply& reply) const {
  pb::SchedulePage::Entry& entry = *reply.mutable_schedule_page()->add_entries();
  *entry.mutable_schedule() = schedule;
  if (runner_) *entry.mutable_status() = runner_->get_status(schedule);
}

}  // namespace bulkhead
