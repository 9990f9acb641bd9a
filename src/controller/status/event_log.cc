#include "controller/status/event_log.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "controller/state/completion_counter.h"

namespace bulkhead {
namespace {

constexpr char kEventPrefix[] = "events/";
constexpr std::uint32_t kEventFormatVersion = 1;
// With these, a storm adds at most 8,000 events a second, or 300 kB, to etcd's load.
constexpr std::size_t kBatchesPerStep = 8;
constexpr Duration kStepInterval = std::chrono::milliseconds(250);
constexpr std::uint32_t kMaxEventPageSize = 1000;
// Below the limits of the process's log, which then has room for other lines.
constexpr double kLogLinesPerSecond = 80;
constexpr double kLogLineBurst = 1500;

}  // namespace

EventLog::EventLog(Runtime& runtime, Etcd& etcd, RecordWriter& writer)
    : runtime_(runtime), etcd_(etcd), writer_(writer), timer_(runtime) {
  // A bucket starts empty, so it is dated far enough back to be full.
  log_lines_.set_rate(kLogLinesPerSecond, kLogLineBurst,
                      runtime.get_time() - std::chrono::hours(1));
}

bool EventLog::try_admit_log_line() {
  const Time now = runtime_.get_time();
  if (log_lines_.get_delay(now) > Duration::zero()) return false;
  log_lines_.consume(1, now);
  return true;
}

void EventLog::start_loading() {
  batches_.clear();
  latest_indexes_.clear();
  reader_.emplace(etcd_, kEventPrefix, std::bind_front(&EventLog::load_batch, this),
                  std::bind_front(&EventLog::handle_loaded, this), 2 * kBatchesPerStep);
}

// The zone must not depend on its history, so an unreadable batch counts as empty.
Status EventLog::load_batch(const Etcd::Entry& entry) {
  std::uint64_t number = 0;
  pb::EventBatch batch;
  if (!absl::SimpleHexAtoi(entry.key.substr(std::string_view(kEventPrefix).size()), &number) ||
      number == 0 || !batch.ParseFromString(entry.value) ||
      batch.format_version() != kEventFormatVersion ||
      std::cmp_greater(batch.events_size(), kBatchSize)) {
    spdlog::warn("ignoring etcd key {}: it is no event batch of format version {}", entry.key,
                 kEventFormatVersion);
    return {};
  }
  for (pb::Event& event : *batch.mutable_events()) append_event(number, std::move(event));
  return {};
}

void EventLog::handle_loaded(const Status& status) {
  reader_.reset();
  if (!status.ok()) return timer_.start(kStepInterval, [this] { start_loading(); });
  is_loaded_ = true;
  for (pb::Event& event : std::exchange(events_during_load_, {})) add_new_event(std::move(event));
}

void EventLog::record_event(pb::Event event, Duration age) {
  event.set_unix_ms(to_milliseconds((runtime_.get_wall_time() - age).time_since_epoch()));
  if (is_loaded_) {
    add_new_event(std::move(event));
  } else if (events_during_load_.size() < kBatchSize * kMaxBatchCount / 8) {
    events_during_load_.push_back(std::move(event));
  }
}

void EventLog::append_event(std::uint64_t batch_number, pb::Event event) {
  const std::int64_t latest_unix_ms =
      batches_.empty() ? 0 : batches_.rbegin()->second.latest_unix_ms;
  Batch& batch = batches_[batch_number];
  batch.latest_unix_ms = std::max(latest_unix_ms, event.unix_ms());
  const Index index = batch_number * kBatchSize + batch.previous_indexes.size();
  batch.previous_indexes.push_back(
      std::exchange(latest_indexes_[VolumeId(event.volume_id())], index));
  batch.stored.set_format_version(kEventFormatVersion);
  *batch.stored.add_events() = std::move(event);
}

void EventLog::add_new_event(pb::Event event) {
  const std::uint64_t number = batches_.empty() ? 1 : (find_last_index(~Index{0}) + 1) / kBatchSize;
  append_event(number, std::move(event));
  unstored_numbers_.insert(number);
  if (batches_.size() > kMaxBatchCount) drop_oldest_batch();
  if (!std::exchange(is_storing_, true))
    timer_.start(Duration::zero(), [this] { store_batches(); });
}

void EventLog::drop_oldest_batch() {
  const auto oldest = batches_.extract(batches_.begin());
  for (const pb::Event& event : oldest.mapped().stored.events()) {
    const auto latest = latest_indexes_.find(VolumeId(event.volume_id()));
    if (latest != latest_indexes_.end() && latest->second / kBatchSize == oldest.key()) {
      latest_indexes_.erase(latest);
    }
  }
  unstored_numbers_.insert(oldest.key());
}

// The highest index up to `limit`. A change of leader may have left a batch short or missing.
EventLog::Index EventLog::find_last_index(Index limit) const {
  const auto next = batches_.upper_bound(limit / kBatchSize);
  if (next == batches_.begin()) return 0;
  const auto& [number, batch] = *std::prev(next);
  return std::min(limit, number * kBatchSize + batch.previous_indexes.size() - 1);
}

Result<pb::EventPage> EventLog::list_events(VolumeId volume_id,
                                            const pb::ListEvents& request) const {
  if (!is_loaded_) return absl::UnavailableError("the zone's events are being loaded: retry");
  Index index = find_last_index(request.page_token() != 0 ? request.page_token() : ~Index{0});
  if (volume_id != 0 && request.page_token() == 0) {
    const auto latest = latest_indexes_.find(volume_id);
    index = latest != latest_indexes_.end() ? latest->second : 0;
  }
  pb::EventPage page;
  for (std::uint32_t count = 0;; ++count) {
    const auto batch = batches_.find(index / kBatchSize);
    if (batch == batches_.end() || batch->second.latest_unix_ms < request.since_unix_ms()) break;
    const pb::Event& event = batch->second.stored.events(static_cast<int>(index % kBatchSize));
    // The caller chooses the token, which may lead to another tenant's volume.
    if (volume_id != 0 && event.volume_id() != volume_id) break;
    if (count == std::clamp(request.page_size(), 1U, kMaxEventPageSize)) {
      page.set_next_page_token(index);
      break;
    }
    if (event.unix_ms() >= request.since_unix_ms()) *page.add_entries()->mutable_event() = event;
    index = volume_id != 0 ? batch->second.previous_indexes[index % kBatchSize]
                           : find_last_index(index - 1);
  }
  return page;
}

void EventLog::store_batches() {
  is_storing_ = !unstored_numbers_.empty();
  if (!is_storing_) return;
  CompletionCounter writes([this] { timer_.start(kStepInterval, [this] { store_batches(); }); });
  for (std::size_t count = 0; count < kBatchesPerStep && !unstored_numbers_.empty(); ++count) {
    const std::uint64_t number = unstored_numbers_.extract(unstored_numbers_.begin()).value();
    const auto batch = batches_.find(number);
    Etcd::Operation operation{.key = fmt::format("{}{:016x}", kEventPrefix, number),
                              .is_delete = batch == batches_.end()};
    if (!operation.is_delete) operation.value = batch->second.stored.SerializeAsString();
    writer_.write(RecordWriter::Priority::kBulk, std::move(operation), writes.add_callback());
  }
  writes.finish();
}

}  // namespace bulkhead
