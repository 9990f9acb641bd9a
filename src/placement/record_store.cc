#include "placement/record_store.h"

#include <spdlog/spdlog.h>

#include "coordination/shared_keys.h"
#include "protocol/feature_level.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

static_assert(std::string_view(kPlacementRecordKey).starts_with(kPlacementPrefix),
              "backups would omit it");
constexpr Duration kEtcdTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxQueuedUpdateCount = 1024;

}  // namespace

RecordStore::RecordStore(Runtime& runtime, Etcd& etcd, Etcd::Condition fence, Observer observer)
    : etcd_(etcd), fence_(std::move(fence)), observer_(std::move(observer)), retry_timer_(runtime) {
  read_record(/*must_rewrite=*/false);
}

void RecordStore::update_record(Mutation mutation, Completion completion) {
  if (updates_.size() >= kMaxQueuedUpdateCount) {
    return completion(absl::UnavailableError("too many changes are waiting for etcd; retry later"));
  }
  updates_.push_back({std::move(mutation), std::move(completion)});
  if (!is_busy_) write_record();
}

void RecordStore::raise_format_version(std::uint32_t version) {
  if (is_busy_ || record_.format_version() >= version) return;
  update_record(
      [version](pb::PlacementRecord& record) {
        record.set_format_version(version);
        return Status();
      },
      [](const Status&) {});
}

void RecordStore::read_record(bool must_rewrite) {
  auto handle_reply = [this, must_rewrite](const Result<Etcd::RangeReply>& reply) {
    if (const Status status = reply.ok() ? load_record(*reply) : reply.status(); !status.ok()) {
      spdlog::warn("cannot load {}: {}", kPlacementRecordKey, get_message(status));
      // Their callers give up, and must not be surprised by them much later.
      for (Update& update : std::exchange(updates_, {})) update.completion(status);
      return retry_timer_.start(kReportInterval,
                                [this, must_rewrite] { read_record(must_rewrite); });
    }
    is_busy_ = false;
    if (must_rewrite || !updates_.empty()) write_record();
  };
  etcd_.read_range({.start_key = kPlacementRecordKey}, kEtcdTimeout,
                   scope_.wrap(std::move(handle_reply)));
}

Status RecordStore::load_record(const Etcd::RangeReply& reply) {
  record_.Clear();
  if (reply.entries.empty()) {
    revision_ = 0;
    record_.set_format_version(to_number(FeatureLevel::kLevel1));
  } else {
    revision_ = reply.entries[0].mod_revision;
    if (!record_.ParseFromString(reply.entries[0].value)) {
      return absl::DataLossError("the record is malformed; delete the key to reset the settings");
    }
  }
  return observer_(record_);
}

void RecordStore::write_record() {
  is_busy_ = true;
  pb::PlacementRecord record = record_;
  std::vector<Completion> completions;
  for (Update& update : std::exchange(updates_, {})) {
    if (const Status status = update.mutation(record); status.ok()) {
      completions.push_back(std::move(update.completion));
    } else {
      update.completion(status);
    }
  }
  Etcd::Transaction transaction{.conditions = {fence_, {kPlacementRecordKey, revision_}},
                                .operations = {{kPlacementRecordKey, record.SerializeAsString()}}};
  auto handle_reply = [this, record = std::move(record), completions = std::move(completions)](
                          const Result<Etcd::TransactionReply>& reply) mutable {
    Status status = absl::UnavailableError("etcd did not confirm the change; retry");
    if (reply.ok() && reply->succeeded) {
      revision_ = reply->revision;
      record_ = std::move(record);
      status = observer_(record_);
    }
    for (Completion& completion : completions) completion(status);
    if (!status.ok()) {
      // The transaction may still commit. Rewriting what etcd holds then rules that out.
      return retry_timer_.start(kReportInterval, [this] { read_record(/*must_rewrite=*/true); });
    }
    is_busy_ = false;
    if (!updates_.empty()) write_record();
  };
  etcd_.commit(std::move(transaction), kEtcdTimeout, scope_.wrap(std::move(handle_reply)));
}

}  // namespace bulkhead::placement
