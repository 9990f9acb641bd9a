// Replaces one node of a running zone with a process that sends the others arbitrary peer and
// client messages, in both directions of both ports. The nodes must survive, and restart.

#include <spdlog/spdlog.h>

#include <cstdint>
#include <span>

#include "protocol/data.pb.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using namespace std::chrono_literals;

// The bodies that one direction of a port expects. Any other ends the pairing or the copy.
using BodyNames = std::vector<std::string>;
const BodyNames kClientRequests = {"open", "io", "watch", "release"};
const BodyNames kPairRequests = {"write", "confirm", "committed_sequence", "config",
                                 "sync_request"};
const BodyNames kPairReplies = {"sync_reply", "durable_sequence", "confirmed_number", "unpaired"};
const BodyNames kRecoveryRequests = {"copy_data",         "catch_up",    "fetch_block",
                                     "list_chunks_from",  "finish_copy", "begin_copy",
                                     "fetch_former_block"};
const BodyNames kRecoveryReplies = {"chunk_list", "copied_count", "copy_completed", "fetched_block",
                                    "probe_copy"};

// In the input, a zero byte selects the value that a correct sender would most likely use.
class ScriptedSender {
 public:
  ScriptedSender(ScriptedZone& zone, std::span<const std::uint8_t> script)
      : zone_(zone), script_(script), index_(read_byte() % 3) {}

  void run_script() {
    // Node 2 is the target of a copy, so the script plays either a member or a candidate.
    if (read_byte() % 2 == 1) zone_.grant_copy(index_ == 0 ? 1 : 0, 2, pb::CopyGrant::MOVE, kMiB);
    zone_.kill_server(index_);
    zone_.servers[index_].process.reset();
    process_.emplace(zone_.world, Identity{Role::kServer, "a", ScriptedZone::get_host(index_)});
    for (const pb::Member& member : {get_member(0), get_member(1), get_member(2)}) {
      open_port(member, member.address());
      open_port(member, member.recovery_address());
      add_channel(agent_.connect({.address = member.address(), .zone = "a"}), kClientRequests);
    }
    zone_.world.run_for(600ms);
    while (!script_.empty()) {
      send_message(*std::next(channels_.begin(), read_byte() % std::ssize(channels_)));
      zone_.world.run_for(std::chrono::milliseconds(read_byte()));
    }
    for (const std::size_t index : {(index_ + 1) % 3, (index_ + 2) % 3}) {
      zone_.kill_server(index);
      zone_.start_server(index);
    }
    zone_.world.run_for(1s);
  }

 private:
  struct Channel {
    std::unique_ptr<Connection> connection;
    const BodyNames* bodies = nullptr;
    std::uint64_t exchange_id = 0;  // Of the last message received.
  };

  std::uint8_t read_byte() {
    if (script_.empty()) return 0;
    return std::exchange(script_, script_.subspan(1)).front();
  }

  const pb::Member& get_member(std::size_t index) { return zone_.servers[index % 3].member; }

  void open_port(const pb::Member& member, const std::string& address) {
    const NodeId node_id(get_member(index_).node_id());
    const bool is_pair_port = address == member.address();
    if (member.node_id() == node_id) {
      listeners_.push_back(*process_->listen(address, [this, is_pair_port](auto connection) {
        add_channel(std::move(connection), is_pair_port ? kPairReplies : kRecoveryReplies);
      }));
      return;
    }
    pb::PeerMessage message;
    message.mutable_hello()->set_from_node_id(node_id);
    message.mutable_hello()->set_to_node_id(member.node_id());
    Connection& connection = add_channel(process_->connect({.address = address, .zone = "a"}),
                                         is_pair_port ? kPairRequests : kRecoveryRequests);
    connection.send(message);
    if (read_byte() % 4 == 3) return;
    // Arbitrary messages seldom start a pairing or a copy, and most handlers need one.
    message = make_peer_message(ScriptedZone::kVolumeId, 1);
    if (is_pair_port) {
      *message.mutable_sync_request()->mutable_config() = zone_.config;
      message.mutable_sync_request()->set_last_sequence(1);
      message.mutable_sync_request()->set_can_pair(true);
    } else {
      *message.mutable_begin_copy()->mutable_config() = zone_.config;
    }
    connection.send(message);
  }

  Connection& add_channel(std::unique_ptr<Connection> connection, const BodyNames& bodies) {
    Channel& channel = channels_.emplace_back(Channel{std::move(connection), &bodies});
    const auto handle_frame = [&channel](const Frame& frame) {
      pb::PeerMessage message;
      if (channel.bodies == &kClientRequests || !frame.parse_into(message)) return;
      if (message.exchange_id() != 0) channel.exchange_id = message.exchange_id();
      if (!message.has_hello() && !message.has_ping()) return;
      message.mutable_pong();
      channel.connection->send(message);
    };
    channel.connection->set_handlers({.on_frame = handle_frame, .on_closed = [](const Status&) {}});
    return *channel.connection;
  }

  std::uint64_t read_integer(const std::string& name, const Channel& channel) {
    const std::uint8_t byte = read_byte();
    if (byte >= 192) return (std::uint64_t{1} << (byte - 192)) - read_byte() % 2;
    if (byte >= 176) return 0 - (byte - 176) * kBlockSize;
    if (name == "volume_id") return ScriptedZone::kVolumeId + byte / 128;
    if (name == "exchange_id") return channel.exchange_id + byte / 128;
    if (name.ends_with("node_id")) return get_member(byte).node_id();
    if (name.ends_with("_id") || name == "attachment_number") return 1 + byte / 128;
    if (name == "epoch" || name == "version") return 1 + byte % 3;
    if (name == "sequence") return 2 + byte % 3;
    if (name == "length") return (1 + byte % 2) * kBlockSize;
    if (name.ends_with("offset") || name.ends_with("blocks")) return byte * 8 * kBlockSize;
    if (name == "size_bytes") return ScriptedZone::kVolumeSize + byte * kBlockSize;
    return (byte + 1) % 4;
  }

  void fill_field(Message& message, const FieldDescriptor* field, const Channel& channel) {
    const auto& fields = *message.GetReflection();
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_UINT64: {
        const std::uint64_t value = read_integer(field->name(), channel);
        return field->is_repeated() ? fields.AddUInt64(&message, field, value)
                                    : fields.SetUInt64(&message, field, value);
      }
      case FieldDescriptor::CPPTYPE_BOOL:
        return fields.SetBool(&message, field,
                              (read_byte() % 4 == 3) != (field->name() == "can_pair"));
      case FieldDescriptor::CPPTYPE_ENUM:
        return fields.SetEnumValue(&message, field, read_byte() % 5);
      case FieldDescriptor::CPPTYPE_STRING:
        return fields.SetString(&message, field, read_byte() < 128 ? "secret" : "");
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return fill_message(field->is_repeated() ? *fields.AddMessage(&message, field)
                                                 : *fields.MutableMessage(&message, field),
                            channel);
      default:
        return;
    }
  }

  void fill_message(Message& message, const Channel& channel) {
    const auto& type = *message.GetDescriptor();
    // Most arbitrary configs would only remove the node from its pair.
    if (&type == pb::VolumeConfig::descriptor() && read_byte() < 224) {
      message.CopyFrom(zone_.config);
      for (int count = read_byte() % 4; count > 0; --count) {
        fill_field(message, type.field(read_byte() % type.field_count()), channel);
      }
      return;
    }
    for (int index = 0; index < type.field_count(); ++index) {
      const FieldDescriptor* field = type.field(index);
      if (field->real_containing_oneof() != nullptr) continue;
      for (int count = field->is_repeated() ? read_byte() % 3 : 1; count > 0; --count) {
        fill_field(message, field, channel);
      }
    }
    if (type.real_oneof_decl_count() == 0) return;
    const auto& body = *type.oneof_decl(0);
    const std::uint8_t byte = read_byte();
    const BodyNames& names = *channel.bodies;
    // A nested message has a oneof of its own, to which the names do not apply.
    const FieldDescriptor* expected = type.FindFieldByName(names[byte % names.size()]);
    fill_field(message,
               byte < 224 && expected != nullptr ? expected : body.field(byte % body.field_count()),
               channel);
  }

  void send_message(const Channel& channel) {
    pb::ClientMessage client_message;
    pb::PeerMessage peer_message;
    Message& message =
        channel.bodies == &kClientRequests ? static_cast<Message&>(client_message) : peer_message;
    fill_message(message, channel);
    // A node closes the connection after a second Hello.
    if (peer_message.has_hello()) return;
    const std::size_t payload_size = read_byte() % 5 * kBlockSize / 2;
    channel.connection->send(message, Buffer::copy_from(std::string(payload_size, 'x')));
  }

  ScriptedZone& zone_;
  std::span<const std::uint8_t> script_;
  std::size_t index_;
  std::optional<sim::Process> process_;
  sim::Process agent_{zone_.world, {Role::kAgent, "", "agent"}};
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::list<Channel> channels_;
};

}  // namespace
}  // namespace bulkhead

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  bulkhead::ScriptedZone zone;
  zone.write_value(zone.open_client(), {0, bulkhead::kBlockSize}, 'a');
  bulkhead::ScriptedSender(zone, {data, size}).run_script();
  return 0;
}
