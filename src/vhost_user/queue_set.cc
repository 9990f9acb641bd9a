#include "vhost_user/queue_set.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace bulkhead::vhost_user {
namespace {

constexpr std::size_t kMaxDescriptorsPerTurn = 2048;
// Bounds the memory of the requests, at about 8 MiB. Others wait in their queues.
constexpr std::size_t kMaxPendingDescriptorCount = 256 * kKiB;
// The bookkeeping of a request, in units of one descriptor's.
constexpr std::size_t kRequestDescriptorCost = 8;

Status make_started_error(std::uint32_t index) {
  return make_error(StatusCode::kFailedPrecondition, "queue {} has been started", index);
}

}  // namespace

class QueueSet::Request final : public BlockRequest {
 public:
  Request(QueueSet& owner, Queue& queue, DescriptorChain chain, const VolumeCommand& command)
      : owner_(owner), queue_(queue), chain_(std::move(chain)) {
    kind = command.kind;
    range = command.range;
    ++queue_.pending_count;
    owner_.pending_descriptor_count_ += kRequestDescriptorCost + chain_.descriptor_count;
  }

  Status copy_from_client(std::uint64_t offset, std::span<std::uint8_t> data) override {
    return to_status(chain_.readable.read_bytes(owner_.memory_, kRequestHeaderSize + offset, data));
  }

  Status copy_to_client(std::uint64_t offset, std::span<const std::uint8_t> data) override {
    return to_status(chain_.writable.write_bytes(owner_.memory_, offset, data));
  }

  void complete(const Status& status) override {
    --queue_.pending_count;
    owner_.pending_descriptor_count_ -= kRequestDescriptorCost + chain_.descriptor_count;
    owner_.answer_request(queue_, chain_,
                          status.ok() ? BlockAnswer::kSuccess : BlockAnswer::kIoError);
  }

 private:
  static Status to_status(bool is_copied) {
    return is_copied ? Status() : absl::InvalidArgumentError("the guest's buffer is unreachable");
  }

  QueueSet& owner_;
  Queue& queue_;
  DescriptorChain chain_;
};

QueueSet::QueueSet(EventLoop& loop, GuestMemory& memory, std::string volume_id, Handlers handlers)
    : loop_(loop),
      memory_(memory),
      volume_id_(std::move(volume_id)),
      handlers_(std::move(handlers)),
      turn_timer_(loop) {}

QueueSet::Queue& QueueSet::get_queue(std::uint32_t index) {
  return queues_.try_emplace(index, loop_, index, [this] { handlers_.on_progress(); })
      .first->second;
}

Status QueueSet::map_in_flight_file(const FileDescriptor& file, const InFlightFile& layout) {
  const std::uint64_t size = layout.queue_count * sizeof(InFlightTable);
  if (layout.queue_count > kMaxQueueCount || layout.range.size < size ||
      layout.range.offset % alignof(InFlightTable) != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "offset {} with size {} does not suit the in-flight tables of {} queues",
                      layout.range.offset, layout.range.size, layout.queue_count);
  }
  for (const auto& [index, queue] : queues_) {
    if (queue.ring) return make_started_error(index);
  }
  BULKHEAD_ASSIGN_OR_RETURN(mapping, memory_.map_file(file, {size, layout.range.offset}));
  in_flight_ = std::move(mapping);
  return {};
}

Status QueueSet::set_queue_size(std::uint32_t index, std::uint32_t size) {
  Queue& queue = get_queue(index);
  if (queue.ring) return make_started_error(index);
  queue.size = size;
  return {};
}

// A live migration changes the flags of a queue that has been started.
void QueueSet::set_queue_addresses(const QueueAddresses& addresses) {
  Queue& queue = get_queue(addresses.queue_index);
  queue.addresses = addresses;
  if (queue.ring) locate_rings(queue);
}

void QueueSet::set_queue_kick(std::uint32_t index, std::shared_ptr<FileDescriptor> event) {
  Queue& queue = get_queue(index);
  queue.kick = std::move(event);
  watch_kick(queue);
}

// The previous descriptor or the previous server may have swallowed an interrupt.
void QueueSet::set_queue_call(std::uint32_t index, std::shared_ptr<FileDescriptor> event) {
  Queue& queue = get_queue(index);
  queue.call.set_descriptor(std::move(event));
  if (queue.ring) queue.call.send_signal();
}

void QueueSet::set_queue_enabled(std::uint32_t index, bool is_enabled) {
  get_queue(index).is_enabled = is_enabled;
}

void QueueSet::relocate_rings() {
  for (auto& [index, queue] : queues_) {
    if (queue.ring) locate_rings(queue);
  }
}

void QueueSet::locate_rings(Queue& queue) {
  if (queue.is_corrupted) return;
  if (const Status status = queue.ring->locate_rings(*queue.addresses); !status.ok()) {
    mark_corrupted(queue, status);
  }
}

void QueueSet::watch_kick(Queue& queue) {
  queue.kick_watch.start(*queue.kick, POLLIN, [this, &queue] {
    reset_eventfd(*queue.kick);
    watch_kick(queue);
    add_ready_queue(queue);
  });
}

void QueueSet::mark_corrupted(Queue& queue, const Status& cause) {
  queue.is_corrupted = true;
  // A guest can repeat this with each reset.
  if (!memory_.has_failed() && std::has_single_bit(++corruption_count_)) {
    spdlog::warn("volume {}: ignoring the guest's queue {} until its reset, because {}", volume_id_,
                 queue.index, get_message(cause));
  }
  schedule_turn();
}

void QueueSet::set_running(bool is_running) {
  is_running_ = is_running;
  start_queues();
}

void QueueSet::start_queues() {
  for (auto& [index, queue] : queues_) start_queue(queue);
}

InFlightTable* QueueSet::find_shared_table(const Queue& queue) {
  if (!in_flight_ || queue.index >= in_flight_->get_bytes().size() / sizeof(InFlightTable)) {
    return nullptr;
  }
  return reinterpret_cast<InFlightTable*>(in_flight_->get_bytes().data()) + queue.index;
}

InFlightTable& QueueSet::get_in_flight_table(Queue& queue) {
  if (InFlightTable* table = find_shared_table(queue)) return *table;
  queue.private_table = std::make_unique<InFlightTable>();
  return *queue.private_table;
}

// Without the client's table, a reconnection cannot be told from a migration.
void QueueSet::detect_lost_log(const Queue& queue) {
  InFlightTable* table = find_shared_table(queue);
  if (table == nullptr ||
      !SplitRing::detect_lost_log(memory_, *table, *queue.addresses, queue.base)) {
    return;
  }
  if (lost_log_indexes_.empty() && std::has_single_bit(++lost_log_count_)) {
    spdlog::error(
        "volume {}: failing all requests until the guest is rebooted, because its memory may be "
        "incomplete: the source's agent was disconnected during its live migration",
        volume_id_);
  }
  lost_log_indexes_.insert(queue.index);
}

// It waits for no kick, since an earlier server may have consumed that.
void QueueSet::start_queue(Queue& queue) {
  if (!is_running_ || !memory_.is_ready() || !queue.kick || !queue.addresses) return;
  // QEMU enables the first queue only after it has set up all of them.
  if (!queue.ring) detect_lost_log(queue);
  if (!queue.ring && (queue.is_stopping || may_take_new_requests(queue))) {
    queue.ring.emplace(memory_, get_in_flight_table(queue), queue.size,
                       (features_ & kFeatureEventIndex) != 0);
    locate_rings(queue);
    queue.call.send_signal();
  }
  add_ready_queue(queue);
}

bool QueueSet::may_take_new_requests(const Queue& queue) const {
  return !queue.is_stopping && (queue.is_enabled || (features_ & kFeatureProtocolFeatures) == 0);
}

// The returned index is all that a migration's destination learns, so the requests of an earlier
// server must be answered too.
std::optional<std::uint16_t> QueueSet::stop_queue(std::uint32_t index) {
  Queue& queue = get_queue(index);
  if (!std::exchange(queue.is_stopping, true)) start_queue(queue);
  const bool may_have_inherited_requests =
      queue.ring ? queue.ring->has_inherited_requests() : queue.kick && queue.addresses;
  if (!queue.is_idle() || (may_have_inherited_requests && !queue.is_corrupted)) return std::nullopt;
  if (queue.ring) queue.base = queue.ring->get_used_index();
  if (queue.ring && !queue.is_corrupted) queue.ring->mark_stopped();
  lost_log_indexes_.erase(index);
  queue.ring.reset();
  queue.kick_watch.stop();
  queue.kick.reset();
  queue.is_stopping = queue.is_corrupted = false;
  return queue.base;
}

void QueueSet::abandon_queues() {
  is_running_ = false;
  turn_timer_.stop();
  for (auto& [index, queue] : queues_) {
    queue.kick_watch.stop();
    queue.call.set_descriptor(nullptr);
  }
}

bool QueueSet::has_started_queue() const {
  return std::ranges::any_of(queues_,
                             [](const auto& entry) { return entry.second.ring.has_value(); });
}

bool QueueSet::is_idle() const {
  return std::ranges::all_of(queues_, [](const auto& entry) { return entry.second.is_idle(); });
}

void QueueSet::add_ready_queue(Queue& queue) {
  if (!std::exchange(queue.is_listed, true)) ready_queues_.push_back(&queue);
  schedule_turn();
}

void QueueSet::schedule_turn() {
  if (turn_timer_.is_pending()) return;
  turn_timer_.start(Duration::zero(), [this] {
    take_requests();
    send_interrupts();
    handlers_.on_progress();
  });
}

void QueueSet::take_requests() {
  std::size_t taken_count = 0;
  while (!ready_queues_.empty() && pending_descriptor_count_ < kMaxPendingDescriptorCount) {
    if (taken_count >= kMaxDescriptorsPerTurn) return schedule_turn();
    Queue& queue = *ready_queues_.front();
    ready_queues_.pop_front();
    const std::size_t descriptor_count = take_request(queue);
    taken_count += descriptor_count;
    queue.is_listed = descriptor_count > 0;
    if (queue.is_listed) ready_queues_.push_back(&queue);
  }
}

std::size_t QueueSet::take_request(Queue& queue) {
  if (!is_running_ || !memory_.is_ready() || !queue.ring || queue.is_corrupted) return 0;
  auto taken = queue.ring->take_request(may_take_new_requests(queue));
  if (!taken.ok()) {
    mark_corrupted(queue, taken.status());
    return 0;
  }
  if (!taken->has_value()) return 0;
  DescriptorChain& chain = **taken;
  const std::size_t descriptor_count = chain.descriptor_count;
  if (!lost_log_indexes_.empty()) {
    answer_request(queue, chain, BlockAnswer::kIoError);
    return descriptor_count;
  }
  const auto parsed = parse_block_request(memory_, chain, volume_id_);
  if (const auto* command = std::get_if<VolumeCommand>(&parsed)) {
    handlers_.on_request(std::make_unique<Request>(*this, queue, std::move(chain), *command));
  } else {
    answer_request(queue, chain, std::get<BlockAnswer>(parsed));
  }
  return descriptor_count;
}

void QueueSet::answer_request(Queue& queue, const DescriptorChain& chain, BlockAnswer answer) {
  schedule_turn();
  if (queue.is_corrupted) return;
  const std::uint64_t size = chain.writable.get_size();
  if (size == 0 || !chain.writable.write_bytes(memory_, size - 1, view_as_bytes(answer))) {
    return mark_corrupted(queue,
                          absl::InvalidArgumentError("a request has no byte for its status"));
  }
  queue.ring->answer_request(chain.head, answer == BlockAnswer::kSuccess
                                             ? std::min<std::uint64_t>(size, kMaxWrittenSize)
                                             : 1);
  if (!std::exchange(queue.has_unchecked_answers, true)) answered_queues_.push_back(&queue);
}

void QueueSet::send_interrupts() {
  for (Queue* queue : answered_queues_) {
    queue->has_unchecked_answers = false;
    if (queue->is_corrupted || queue->ring->check_interrupt()) queue->call.send_signal();
  }
  answered_queues_.clear();
}

}  // namespace bulkhead::vhost_user
