#include "recovery/copy_comparer.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "common/volume_id.h"

namespace bulkhead {

void CopyComparer::advance(Replica& replica, bool is_sent, bool may_start,
                           std::uint64_t message_size) {
  using enum PageComparison::State;
  if (page_ && page_->get_state() == kFinished) return finish_page(replica.get_id());
  if (page_ && page_->get_state() == kFailed) page_.reset();
  if (page_ && page_->get_state() == kRequestReady) unsent_request_ = page_->take_request();
  if (is_sent && !unsent_request_ && is_finished() && stated_index_ < next_index_)
    unsent_request_.emplace();
  if (unsent_request_) {
    // The copy may record its progress only behind the blocks that were found to differ.
    if (is_sent) unsent_request_->set_compared_end_index(next_index_);
    if (take_turn(/*is_message=*/true) && try_send(*unsent_request_)) unsent_request_.reset();
  } else if (!page_ && !is_finished() && may_start && take_turn(/*is_message=*/false)) {
    start_page(replica, message_size);
  }
  has_turn_ = false;
}

bool CopyComparer::take_turn(bool is_message) {
  if (background_pacer_ == nullptr || has_turn_) return true;
  if (std::exchange(is_turn_queued_, true)) return false;
  auto begin_turn = scope_.wrap([this] {
    is_turn_queued_ = false;
    has_turn_ = true;
    handlers_.on_progress();
  });
  is_message ? background_pacer_->queue_message(std::move(begin_turn))
             : background_pacer_->queue_start(std::move(begin_turn));
  return false;
}

bool CopyComparer::try_send(const pb::ChecksumRequest& request) {
  if (!handlers_.try_send_request(request)) return false;
  stated_index_ = std::max(stated_index_, request.compared_end_index());
  if (background_pacer_ != nullptr)
    background_pacer_->charge_message(request.ByteSizeLong(), request.indexes_size());
  return true;
}

void CopyComparer::start_page(Replica& replica, std::uint64_t message_size) {
  pb::ChecksumRequest request;
  request.set_request_id(++request_count_);
  request.set_first_index(next_index_);
  request.set_is_background(background_pacer_ != nullptr);
  page_ = std::make_unique<PageComparison>(
      reader_, store_, replicas_, replica, std::move(request),
      background_pacer_ != nullptr ? background_pacer_->get_piece_size() : message_size,
      [this] { handlers_.on_progress(); });
  for (const ByteRange range : handlers_.list_queued_ranges()) page_->observe_write(range);
}

void CopyComparer::handle_reply(const pb::ChecksumReply& reply) {
  if (background_pacer_ != nullptr)
    background_pacer_->charge_message(reply.ByteSizeLong(), reply.chunks_size());
  if (page_) page_->handle_reply(reply);
}

void CopyComparer::finish_page(PairId id) {
  auto differences = page_->list_differences(/*includes_conflicts=*/false);
  std::erase_if(differences, [](const auto& entry) { return entry.second.mask == 0; });
  next_index_ = page_->get_reply().end_index();
  page_.reset();
  for (const auto& [index, difference] : differences) {
    // The source may be the replica that has kept zeroed data, so the copy keeps its zeros. A block
    // that is dirty is sent anyway, and any other becomes a conflict after a cutover.
    const std::uint64_t resent_mask = difference.mask & ~difference.other_zero_mask;
    for (std::uint64_t rest = resent_mask; rest != 0; rest &= rest - 1)
      handlers_.resend_range(
          {index * kChunkSize + std::countr_zero(rest) * kBlockSize, kBlockSize});
  }
  if (!differences.empty()) {
    spdlog::warn(
        "volume {}: a copy differs in {} chunks from offset {} on, where all but its zeros are "
        "sent again",
        format_volume_id(id), differences.size(), differences.begin()->first * kChunkSize);
  }
  handlers_.on_progress();
}

}  // namespace bulkhead
