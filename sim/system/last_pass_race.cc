#include "sim/system/last_pass_race.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace bulkhead::sim {
namespace {

constexpr ByteRange kLongTrimRange{0, kMaxIoSize + kBlockSize};
// Between the two trims, so that they fall into different batches. It fits into the smallest queue.
constexpr std::uint64_t kFillerSize = kChunkSize / 2;
constexpr Duration kPassTimeout = std::chrono::seconds(60);
constexpr Duration kWriteTimeout = std::chrono::seconds(2);

}  // namespace

bool LastPassRace::choose_volume(const std::vector<Guest*>& guests) {
  Guest* chosen_guest = nullptr;
  for (Guest* guest : guests) {
    const pb::VolumeRecord& record = zone_.get_volumes().at(guest->get_volume_id()).back();
    pair_id_ = PairId(record.volume_id());
    if (!guest->can_write() || record.has_layout() || record.size_bytes() < 2 * kChunkSize ||
        record.size_bytes() <= size_ || !is_standby_current()) {
      continue;
    }
    chosen_guest = guest;
    size_ = record.size_bytes();
  }
  if (chosen_guest == nullptr) return false;
  guest_ = chosen_guest;
  pair_id_ = PairId(zone_.get_volumes().at(guest_->get_volume_id()).back().volume_id());
  size_ = std::min(size_, kMaxIoSize + kChunkSize);
  return true;
}

bool LastPassRace::allows_long_trim() const { return size_ >= kLongTrimRange.length + kFillerSize; }

void LastPassRace::run_race() {
  Random& random = workload_.world.get_random();
  const bool is_long = allows_long_trim() && random.draw_chance(0.7);
  const bool has_first_write = !is_long && random.draw_chance(0.4);
  const ByteRange range = is_long ? kLongTrimRange : ByteRange{0, kChunkSize};
  spdlog::debug("RACE volume {}: length={} has_first_write={}", pair_id_, range.length,
                has_first_write);
  if (!write_range({0, kChunkSize}, /*is_zeros=*/has_first_write) ||
      !write_range({size_ - kChunkSize, kChunkSize}, /*is_zeros=*/false) || !begin_last_pass() ||
      !write_during_pass(range, has_first_write)) {
    return;
  }
  if (!has_first_write) interrupt_stream();
  if (wait_until_([this] { return is_standby_current(); }, kPassTimeout) && has_first_write)
    check_listing(range);
}

LastPassRace::Standby LastPassRace::find_standby() const {
  for (const auto& server : zone_.get_servers()) {
    for (Shard* shard : server->list_shards()) {
      Replica* replica = shard->get_node()->get_replicas().find_replica(pair_id_);
      if (replica != nullptr && replica->is_standby()) return {server.get(), shard, replica};
    }
  }
  return {};
}

const Replica* LastPassRace::find_primary() const {
  const NodeId id(zone_.get_volumes().at(get_volume_id(pair_id_)).back().primary_node_id());
  const Shard* shard = zone_.get_server(id).find_shard(id);
  return shard != nullptr ? shard->get_node()->get_replicas().find_replica(pair_id_) : nullptr;
}

bool LastPassRace::is_standby_current() const {
  const Replica* primary = find_primary();
  const Replica* standby = find_standby().replica;
  return primary != nullptr && primary->is_paired() && standby != nullptr &&
         standby->get_consistent_prefix() &&
         standby->get_consistent_prefix()->sequence() == primary->get_stored().last_sequence;
}

bool LastPassRace::write_range(ByteRange range, bool is_zeros) {
  guest_->start_write(range, is_zeros);
  return wait_until_([this] { return guest_->get_pending_count() == 0; }, kWriteTimeout);
}

// Returns once the pass of a new standby has sent its first chunk.
bool LastPassRace::begin_last_pass() {
  const Standby evicted = find_standby();
  if (evicted.replica == nullptr) return false;
  const std::uint64_t instance = evicted.replica->get_instance();
  evicted.shard->get_node()->get_replicas().evict_candidate(pair_id_);
  return wait_until_(
      [&] {
        const Standby standby = find_standby();
        return standby.replica != nullptr &&
               (standby.server != evicted.server || standby.replica->get_instance() != instance) &&
               standby.replica->get_watermarks().get_end_index() > 0;
      },
      kPassTimeout);
}

// The standby's disk hangs meanwhile, which makes the pass long.
bool LastPassRace::write_during_pass(ByteRange range, bool has_first_write) {
  Medium::Options& disk = find_standby().server->get_medium().get_options();
  disk.is_hung = true;
  bool is_written = write_range({range.offset, has_first_write ? kBlockSize : range.length},
                                /*is_zeros=*/!has_first_write);
  if (const Replica* primary = find_primary())
    written_sequence_ = primary->get_stored().last_sequence;
  is_written = is_written && write_range({size_ - kFillerSize, kFillerSize}, /*is_zeros=*/false) &&
               write_range(range, /*is_zeros=*/true);
  disk.is_hung = false;
  return is_written;
}

void LastPassRace::interrupt_stream() {
  const auto members = zone_.get_members(zone_.get_volumes().at(get_volume_id(pair_id_)).back());
  const auto is_streaming = std::make_shared<bool>();
  zone_.add_delivery_observer(
      [id = pair_id_, result = std::weak_ptr(is_streaming)](const SentFrame& frame, Duration) {
        pb::PeerMessage message;
        if (!result.expired() && is_recovery_frame(frame) && frame.frame.parse_into(message) &&
            message.volume_id() == id && message.copy_data().has_stream_batch()) {
          *result.lock() = true;
        }
      });
  if (!wait_until_([&] { return *is_streaming; }, kPassTimeout)) return;
  Random& random = workload_.world.get_random();
  if (zone_.get_options().stream_memory_limit <= kChunkSize && random.draw_chance(0.7)) {
    spdlog::debug("FAULT the queue of volume {} overflows", pair_id_);
    for (int count = 0; count < 2; ++count)
      guest_->start_write({size_ - kFillerSize, kFillerSize}, /*is_zeros=*/false);
    wait_until_([this] { return guest_->get_pending_count() == 0; }, kWriteTimeout);
    return;
  }
  ServerHost& member = *random.draw_element(members);
  spdlog::debug("FAULT {} crashes during the stream of volume {}", member.get_name(), pair_id_);
  member.kill();
  member.start();
}

void LastPassRace::check_listing(ByteRange range) {
  const Standby standby = find_standby();
  // A copy from nothing records the trims that it omits, and its cutover passes that to the store.
  if (std::max<std::uint64_t>(
          standby.replica->get_stored().oldest_listable_sequence,
          standby.replica->get_record().copy_progress().oldest_listable_sequence()) >
      written_sequence_) {
    return;
  }
  const auto page = std::make_shared<std::optional<ChangePage>>();
  standby.shard->get_store()->list_changes(
      pair_id_, written_sequence_, {range.offset, kBlockSize},
      [page](ChangePage listed) { *page = std::move(listed); });
  if (wait_until_([&] { return page->has_value(); }, kWriteTimeout) &&
      (*page)->end_offset > range.offset && (*page)->changes.empty()) {
    workload_.verdict.report("unlisted_change",
                             "volume {} on {}: offset {} was trimmed after the write {}", pair_id_,
                             standby.server->get_name(), range.offset, written_sequence_);
  }
}

}  // namespace bulkhead::sim
