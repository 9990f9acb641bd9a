#include "sim/system/tracer.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "protocol/data.pb.h"
#include "protocol/membership.pb.h"
#include "protocol/peer.pb.h"
#include "protocol/recovery.pb.h"

namespace bulkhead::sim {
namespace {

class SimulationFormatter final : public spdlog::formatter {
 public:
  explicit SimulationFormatter(const World& world) : world_(world) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const Scheduler::Group* group = world_.get_running_group();
    fmt::format_to(std::back_inserter(output), "{:.6f} {} {}\n", to_seconds(world_.get_time()),
                   group != nullptr ? group->name : "-", message.payload);
  }
  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return std::make_unique<SimulationFormatter>(world_);
  }

 private:
  const World& world_;
};

template <typename Request, typename Reply>
std::string decode_frame(const SentFrame& frame) {
  Request request;
  Reply reply;
  auto& message = frame.is_from_listener ? static_cast<google::protobuf::Message&>(reply) : request;
  return frame.frame.parse_into(message) ? message.ShortDebugString() : "(malformed)";
}

std::string describe_frame(const SentFrame& frame) {
  const Role listener = (frame.is_from_listener ? frame.sender : frame.receiver).role;
  const bool is_from_node =
      (frame.is_from_listener ? frame.receiver : frame.sender).role == Role::kServer;
  if (listener == Role::kServer) {
    return is_from_node ? decode_frame<pb::PeerMessage, pb::PeerMessage>(frame)
                        : decode_frame<pb::ClientMessage, pb::ServerMessage>(frame);
  }
  if (listener == Role::kController) {
    return is_from_node ? decode_frame<pb::NodeToController, pb::ControllerToNode>(frame)
                        : decode_frame<pb::ControllerRequest, pb::ControllerReply>(frame);
  }
  return is_from_node ? decode_frame<pb::NodeToPlacement, pb::PlacementToNode>(frame)
                      : decode_frame<pb::PlacementRequest, pb::PlacementReply>(frame);
}

}  // namespace

Tracer::Tracer(World& world, Zone& zone, spdlog::level::level_enum level) {
  auto logger =
      std::make_shared<spdlog::logger>("sim", std::make_shared<spdlog::sinks::stdout_sink_st>());
  logger->set_formatter(std::make_unique<SimulationFormatter>(world));
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
  if (level > spdlog::level::debug) return;
  zone.add_record_observer([&zone](const Zone::RecordHistory& history) {
    const pb::VolumeRecord& record = history.back();
    const auto [primary, mirror] = zone.get_members(record);
    spdlog::debug("COMMIT volume {} version {} epoch {} ({}, {}) attachment {} size {}{}{}",
                  record.volume_id(), record.version(), record.epoch(), primary->get_name(),
                  mirror->get_name(), record.attachment_number(), record.size_bytes(),
                  record.retained_node_id() != 0 ? " retains" : "",
                  record.is_deleted() ? " deleted" : "");
    if (record.has_snapshots())
      spdlog::debug("CATALOG volume {} {}", record.volume_id(),
                    record.snapshots().ShortDebugString());
    for (const pb::VolumeOperation& operation : record.operations())
      spdlog::debug("OPERATION volume {} {}", record.volume_id(), operation.ShortDebugString());
  });
  if (level > spdlog::level::trace) return;
  zone.add_frame_observer([](const SentFrame& frame) {
    spdlog::trace(
        "-> {} {}{}", frame.receiver.name, describe_frame(frame),
        frame.frame.payload.empty() ? "" : fmt::format(" +{}", frame.frame.payload.size()));
  });
}

}  // namespace bulkhead::sim
