#include "sim/system/guest.h"

#include <algorithm>

namespace bulkhead::sim {
namespace {

constexpr double kHotIoProbability = 0.8;
// A prime, so that the hot blocks fall into different chunks.
constexpr std::uint64_t kHotBlockStride = 37;
constexpr Duration kMaxIdleTime = std::chrono::seconds(6);
constexpr Duration kSessionCheckInterval = std::chrono::seconds(4);
constexpr double kIdleProbability = 0.004;

}  // namespace

Guest::Guest(GuestContext& context, std::shared_ptr<Agent> agent, const pb::Volume& volume)
    : context_(context), random_(context.world.get_random().draw()) {
  attachment_.set_zone(kZoneName);
  for (const std::string& address : Zone::list_controller_addresses())
    attachment_.add_controllers(address);
  *attachment_.mutable_config() = volume.config();
  for (const auto& segment : volume.segments()) *attachment_.add_segments() = segment.config();
  reopen(std::move(agent));
}

void Guest::close() {
  start_times_.clear();
  session_timer_.reset();
  timer_.reset();
  volume_.reset();
}

void Guest::reopen(std::shared_ptr<Agent> agent) {
  close();
  writer_number_ = ++context_.writer_count;
  agent_ = std::move(agent);
  timer_.emplace(agent_->process);
  volume_ =
      agent_->client.open_volume(to_volume_attachment(attachment_),
                                 {.on_config_changed = [this](const pb::VolumeConfig& config) {
                                   store_config(attachment_, config);
                                 }});
  schedule_operation();
  session_timer_.emplace(agent_->process);
  schedule_session_check();
}

// As an agent does.
void Guest::schedule_session_check() {
  session_timer_->start(random_.draw_duration(kSessionCheckInterval, 2 * kSessionCheckInterval),
                        [this] {
                          volume_->restore_idle_session();
                          schedule_session_check();
                        });
}

void Guest::replace_client() {
  spdlog::debug("CLIENT EXIT volume {}", config_.volume_id());
  volume_->settle_requests([] {});
  writer_number_ = ++context_.writer_count;
}

void Guest::stop_writing() {
  replace_client();
  is_migrating_ = may_have_other_writer_ = true;
  may_write_ = false;
}

void Guest::resume_writing() {
  writer_number_ = ++context_.writer_count;
  may_write_ = true;
}

void Guest::finish_migration(std::uint64_t attachment_number) {
  is_migrating_ = false;
  migrated_attachment_number_ = attachment_number;
}

void Guest::set_active(bool is_active) {
  is_active_ = is_active;
  if (!timer_) return;
  timer_->stop();
  schedule_operation();
}

void Guest::fill_volume() {
  for (auto count = context_.profile.initial_write_count; count > 0; --count) {
    const std::uint64_t block_index = random_.draw_below(volume_->get_size() / kBlockSize);
    start_write({block_index * kBlockSize, kBlockSize}, /*is_zeros=*/false);
  }
}

void Guest::write_every_chunk() {
  if (!is_active_ || !may_write_ || !timer_) return;
  for (std::uint64_t offset = 0; offset < volume_->get_size(); offset += kChunkSize)
    start_write({offset, kBlockSize}, /*is_zeros=*/false);
}

void Guest::start_write_chain(Duration duration) {
  write_chain_end_ = context_.world.get_time() + duration;
  continue_write_chain();
}

void Guest::continue_write_chain() {
  if (is_active_ && may_write_ && timer_ && context_.world.get_time() < write_chain_end_)
    start_write({draw_range().offset / kBlockSize * kBlockSize, kBlockSize}, /*is_zeros=*/false);
}

void Guest::read_whole_volume() {
  for (const ByteRange range : context_.model.list_checked_ranges({0, volume_->get_size()}))
    start_read(range);
}

void Guest::schedule_operation() {
  const IoProfile& profile = context_.profile;
  if (!is_active_ || timer_->is_pending()) return;
  Duration delay = random_.draw_duration({}, profile.max_think_time);
  if (random_.draw_chance(0.3)) delay /= 200;
  if (random_.draw_chance(kIdleProbability)) delay = random_.draw_duration({}, kMaxIdleTime);
  timer_->start(delay, [this, &profile] {
    // Reads have their own slots, so they go on while the writes to a degraded volume wait.
    if (get_pending_count() >= 2 * profile.queue_depth) return;
    if (may_write_ && get_pending_count() < profile.queue_depth &&
        random_.draw_chance(profile.write_probability)) {
      start_write(draw_range(), random_.draw_chance(profile.zeros_probability));
    } else {
      start_read(draw_range());
    }
    schedule_operation();
  });
}

ByteRange Guest::draw_range() {
  const IoProfile& profile = context_.profile;
  const std::uint64_t size = volume_->get_size();
  const std::uint64_t block_index =
      random_.draw_chance(kHotIoProbability)
          ? random_.draw_below(profile.hot_block_count) * kHotBlockStride
          : random_.draw();
  ByteRange range{block_index % (size / kBlockSize) * kBlockSize, kBlockSize};
  if (random_.draw_chance(profile.large_io_probability)) {
    range.length = kBlockSize << random_.draw_between(2, 8);
    if (random_.draw_chance(0.5)) range.offset = round_down(range.offset, kChunkSize);
  } else if (random_.draw_chance(profile.partial_block_probability)) {
    range.offset += random_.draw_below(kBlockSize / kSectorSize) * kSectorSize;
    range.length = random_.draw_between(1, 2 * kBlockSize / kSectorSize) * kSectorSize;
  } else if (random_.draw_chance(0.2)) {
    range.length *= random_.draw_between(2, 3);
  }
  range.length = std::min(range.length, size - range.offset);
  return range;
}

void Guest::start_read(ByteRange range) {
  const Duration start_time = *start_times_.insert(context_.world.get_time());
  spdlog::debug("READ volume {} writer {} offset {} length {}", config_.volume_id(), writer_number_,
                range.offset, range.length);
  volume_->read(range,
                [this, read = context_.model.begin_read(range), writer_number = writer_number_,
                 settling_number = may_have_other_writer_ ? 0 : writer_number_,
                 was_fenced = is_fenced(), start_time](const Result<Buffer>& data) {
                  if (!complete_operation(data.status(), was_fenced, start_time) ||
                      writer_number != writer_number_)
                    return;
                  ++context_.counters.read_count;
                  context_.read_proofs.check_read(agent_->process.get_identity().name,
                                                  get_volume_id(), start_time);
                  if (const auto violation =
                          context_.model.complete_read(read, settling_number, data->as_span())) {
                    context_.verdict.report(*violation);
                  }
                });
}

void Guest::start_write(ByteRange range, bool is_zeros) {
  const Duration start_time = *start_times_.insert(context_.world.get_time());
  const VolumeModel::Write& write = context_.model.begin_write(
      writer_number_, range, is_zeros, is_fenced(), context_.world.get_event_count());
  spdlog::debug("WRITE #{} volume {} writer {} offset {} length {}{}", write.order.write_number,
                config_.volume_id(), writer_number_, range.offset, range.length,
                is_zeros ? " zeros" : "");
  auto on_done = [this, &write, start_time](const Status& status) {
    if (absl::IsAborted(status) && write.order.writer_number != writer_number_ &&
        (is_migrating_ || migrated_attachment_number_ != 0)) {
      start_times_.extract(start_time);
      return schedule_operation();
    }
    if (!complete_operation(status, write.is_fenced, start_time) ||
        write.order.writer_number != writer_number_)
      return;
    spdlog::debug("ACKNOWLEDGED #{} volume {}", write.order.write_number, config_.volume_id());
    ++context_.counters.write_count;
    may_have_other_writer_ = false;
    context_.model.complete_write(write, context_.world.get_event_count());
    context_.durability.check_acknowledgement(config_, write, start_time);
    if (get_pending_count() < context_.profile.queue_depth) continue_write_chain();
  };
  if (is_zeros) return volume_->write_zeros(range, on_done);
  volume_->write(range.offset, context_.model.make_data(write), on_done);
}

bool Guest::complete_operation(const Status& status, bool was_fenced, Duration start_time) {
  start_times_.extract(start_time);
  if (!status.ok()) {
    if (!absl::IsPermissionDenied(status) || !is_end_expected_) {
      context_.verdict.report("io_error", "volume {}: {}", config_.volume_id(), status.ToString());
    }
    set_active(false);
    return false;
  }
  if (was_fenced) {
    context_.verdict.report("fenced_io", "volume {}: an operation of attachment {} has succeeded",
                            config_.volume_id(), get_attachment_number());
  }
  context_.min_attachment_number =
      std::max(context_.min_attachment_number, get_attachment_number());
  schedule_operation();
  return true;
}

bool Guest::is_fenced() const {
  return !is_migrating_ && get_attachment_number() < context_.min_attachment_number;
}

}  // namespace bulkhead::sim
