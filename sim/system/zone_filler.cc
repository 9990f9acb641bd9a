#include "sim/system/zone_filler.h"

namespace bulkhead::sim {
namespace {

constexpr std::uint64_t kLivePercent = 92;
// The first volumes, as parts of a server. Each fits in the spare space, and each refusal halves
// the size.
constexpr std::uint64_t kLiveSizeDivisor = 20;
constexpr std::uint64_t kDeletedSizeDivisor = 64;

}  // namespace

ZoneFiller::ZoneFiller(Workload& workload)
    : workload_(workload),
      missing_bytes_(workload.zone.get_options().server_count *
                     workload.zone.get_options().server_capacity / 2 * kLivePercent / 100),
      live_size_(workload.zone.get_options().server_capacity / kLiveSizeDivisor),
      deleted_size_(workload.zone.get_options().server_capacity / kDeletedSizeDivisor) {
  create_volume();
}

void ZoneFiller::create_volume() {
  live_size_ = round_down(std::min(live_size_, missing_bytes_), kChunkSize);
  std::uint64_t& size = live_size_ > 0 ? live_size_ : deleted_size_;
  if (size < kChunkSize) return delete_volumes();
  pb::ControllerRequest request;
  request.mutable_create_volume()->set_name(fmt::format("idle-{}", request_count_));
  request.mutable_create_volume()->set_size_bytes(size);
  call_controller(request, [this, &size](const Result<pb::ControllerReply>& reply) {
    if (!reply.ok()) {
      size = round_down(size / 2, kChunkSize);
      return create_volume();
    }
    const VolumeId id(reply->volume().config().volume_id());
    workload_.created_volume_ids.insert(id);
    if (live_size_ > 0) {
      missing_bytes_ -= size;
      ++live_count_;
    } else {
      surplus_ids_.push_back(id);
    }
    create_volume();
  });
}

void ZoneFiller::delete_volumes() {
  is_complete_ = surplus_ids_.empty();
  if (is_complete_) return;
  pb::ControllerRequest request;
  request.mutable_volume()->set_volume_id(surplus_ids_.back());
  request.mutable_delete_volume()->set_is_restorable(true);
  surplus_ids_.pop_back();
  call_controller(request, [this](const auto&) { delete_volumes(); });
}

void ZoneFiller::call_controller(
    pb::ControllerRequest request,
    const std::function<void(const Result<pb::ControllerReply>&)>& on_reply) {
  request.set_tenant("filler");
  if (request.idempotency_key().empty())
    request.set_idempotency_key(std::to_string(++request_count_));
  workload_.zone.get_controller_client().call(
      request, std::chrono::seconds(5),
      [this, request, on_reply](const Result<pb::ControllerReply>& reply) {
        if (reply.ok() || absl::IsResourceExhausted(reply.status())) return on_reply(reply);
        if (!is_transient(reply.status()))
          return workload_.verdict.report("call_failed", "filler: {}", reply.status().ToString());
        workload_.world.schedule(std::chrono::milliseconds(200),
                                 [this, request, on_reply] { call_controller(request, on_reply); });
      });
}

}  // namespace bulkhead::sim
