#include "api/zone_client.h"

namespace bulkhead {
namespace {

// A large reply takes milliseconds of the event loop, so few are in flight.
constexpr BulkheadOptions kLargeReplyOptions = {
    .concurrency = {.minimum = 2, .initial = 4, .maximum = 4},
    .breaker = {.failure_threshold = 3},
    .max_queue_length = 256};

std::shared_ptr<CallGate> create_gate(Runtime& runtime, const LeaderOptions& leader,
                                      const BulkheadOptions& options,
                                      const std::shared_ptr<CallGate>& shared_gate) {
  if (shared_gate) return shared_gate;
  return std::make_shared<CallGate>(
      runtime, fmt::format("the {} of zone {}", get_role_name(leader.role), leader.zone), options);
}

template <typename Lane>
Lane create_lane(Runtime& runtime, Network& network, const ZoneAddresses& zone, Role role,
                 const BulkheadOptions& options, const std::shared_ptr<CallGate>& shared_gate) {
  const LeaderOptions leader = {
      .addresses = role == Role::kController ? zone.controllers : zone.placements,
      .role = role,
      .zone = zone.name};
  return {create_gate(runtime, leader, options, shared_gate), {runtime, network, leader}};
}

}  // namespace

ZoneClient::ZoneClient(Runtime& runtime, Network& network, ZoneAddresses addresses,
                       const std::shared_ptr<CallGate>& shared_gate)
    : addresses_(std::move(addresses)),
      allocation_lane_(create_lane<Lane<ControllerClient>>(runtime, network, addresses_,
                                                           Role::kController, {}, shared_gate)),
      listing_lane_(create_lane<Lane<ControllerClient>>(
          runtime, network, addresses_, Role::kController, kLargeReplyOptions, shared_gate)),
      volume_lane_(create_lane<Lane<ControllerClient>>(runtime, network, addresses_,
                                                       Role::kController, {}, shared_gate)),
      recovery_lane_(create_lane<Lane<PlacementClient>>(
          runtime, network, addresses_, Role::kPlacement, kLargeReplyOptions, shared_gate)) {}

void ZoneClient::call_controller(pb::ControllerRequest request, const CallTicket& ticket,
                                 ControllerClient::Completion completion) {
  Lane<ControllerClient>* lane = &volume_lane_;
  if (request.has_create_volume() || request.update_volume().has_size_bytes()) {
    lane = &allocation_lane_;
  } else if (request.has_list_volumes() || request.has_list_nodes() || request.has_list_events() ||
             request.has_list_top_volumes() || request.has_list_usage() ||
             request.schedule().action() == pb::ScheduleRequest::LIST ||
             request.snapshot_group().action() == pb::SnapshotGroupRequest::LIST) {
    lane = &listing_lane_;
  }
  call_lane(*lane, std::move(request), ticket, std::move(completion));
}

void ZoneClient::call_placement(pb::PlacementRequest request, const CallTicket& ticket,
                                PlacementClient::Completion completion) {
  if (!ticket.is_operator) request.set_tenant(ticket.tenant);
  call_lane(recovery_lane_, std::move(request), ticket, std::move(completion));
}

std::map<std::string_view, const CallGate*> ZoneClient::list_gates() const {
  return {{"allocation", allocation_lane_.gate.get()},
          {"listing", listing_lane_.gate.get()},
          {"volume", volume_lane_.gate.get()},
          {"recovery", recovery_lane_.gate.get()}};
}

template <typename Client, typename Request>
void ZoneClient::call_lane(Lane<Client>& lane, Request request, const CallTicket& ticket,
                           typename Client::Completion completion) {
  lane.gate->submit_call(
      ticket, [&lane, request = std::move(request),
               completion = std::move(completion)](const Result<CallGate::Permit>& permit) mutable {
        if (!permit.ok()) return completion(permit.status());
        lane.client.call(
            std::move(request), permit->timeout,
            [&lane, id = permit->id, completion = std::move(completion)](auto reply) mutable {
              const bool is_timeout = reply.status().code() == StatusCode::kDeadlineExceeded;
              // The service timed out on etcd or placement. A pending operation concerns one
              // volume.
              const bool is_pending = get_reason(reply.status()) == pb::Error::OPERATION_PENDING;
              const bool is_unavailable = absl::IsUnavailable(reply.status()) && !is_pending;
              lane.gate->finish_call(id, !is_timeout && !is_unavailable, is_pending);
              if (!is_timeout) return completion(std::move(reply));
              completion(make_error(StatusCode::kDeadlineExceeded, "{}: {}",
                                    lane.gate->get_description(), get_message(reply.status())));
            });
      });
}

}  // namespace bulkhead
