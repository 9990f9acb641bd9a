#pragma once

#include <gtest/gtest.h>

#include <cstring>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "protocol/data.pb.h"
#include "protocol/error.h"
#include "sim/process.h"

namespace bulkhead {

// A scripted node that speaks data.proto. All its volumes share `config` and `content`.
class FakeNode {
 public:
  FakeNode(sim::World& world, const std::string& name, std::vector<std::uint8_t>& content)
      : process(world, {Role::kServer, "a", name}), content_(content) {
    member.set_node_id(std::hash<std::string>()(name));
    member.set_address(name + ":1");
    listener_ = *process.listen(member.address(), [this](std::unique_ptr<Connection> connection) {
      Connection* peer = connections_.emplace_back(std::move(connection)).get();
      peer->set_handlers({.on_frame = [this, peer](const Frame& frame) { handle(*peer, frame); },
                          .on_closed = [](const Status&) {}});
    });
  }

  // Answers the watches that `next` satisfies.
  void set_config(const pb::VolumeConfig& next) {
    config = next;
    for (auto& [id, watch] : std::exchange(watches_, {})) handle_watch(*watch.peer, watch.message);
  }

  void release_writes() {
    holds_writes = false;
    for (const Request& write : std::exchange(held_writes_, {})) execute(write);
  }

  [[nodiscard]] std::size_t get_count(pb::ClientMessage::BodyCase body) const {
    return std::ranges::count(received, body, &pb::ClientMessage::body_case);
  }
  [[nodiscard]] std::size_t get_watch_count() const { return watches_.size(); }

  sim::Process process;
  pb::Member member;
  pb::VolumeConfig config;  // Empty if the node does not know the volume.
  std::vector<std::string> controllers;
  bool can_serve = true;
  bool holds_writes = false;
  bool has_lease = true;
  std::set<std::uint64_t> bad_offsets;  // Of snapshot reads.
  Status bad_block_error = absl::DataLossError("bad");
  std::vector<pb::ClientMessage> received;

 private:
  struct Request {
    Connection* peer;
    pb::ClientMessage message;
    Buffer payload;
  };

  static pb::ServerMessage make_reply(const pb::ClientMessage& message) {
    pb::ServerMessage reply;
    reply.set_volume_id(message.volume_id());
    reply.set_request_id(message.request_id());
    return reply;
  }

  [[nodiscard]] bool is_serving() const {
    return can_serve && config.primary().node_id() == member.node_id();
  }

  pb::VolumeConfig get_config(const pb::ClientMessage& message) const {
    pb::VolumeConfig result = config;
    result.set_volume_id(message.volume_id());
    return result;
  }

  void handle(Connection& peer, const Frame& frame) {
    pb::ClientMessage message;
    ASSERT_TRUE(frame.parse_into(message));
    received.push_back(message);
    pb::ServerMessage reply = make_reply(message);
    if (message.has_ping()) {
      reply.mutable_pong();
      return peer.send(reply);
    }
    if (message.has_io()) return handle_io({&peer, message, frame.payload});
    if (message.has_snapshot()) return read_snapshot(peer, message);
    watches_.erase(VolumeId(message.volume_id()));
    if (message.has_watch()) return handle_watch(peer, message);
    if (!message.has_open()) return;
    if (message.open().attachment_number() < config.attachment_number()) {
      reply.mutable_closed()->set_reason(pb::Closed::FENCED);
    } else if (is_serving()) {
      held_writes_.clear();
      *reply.mutable_opened()->mutable_config() = get_config(message);
    } else {
      *reply.mutable_closed()->mutable_config() = get_config(message);
      reply.mutable_closed()->mutable_controllers()->Add(controllers.begin(), controllers.end());
    }
    peer.send(reply);
  }

  void handle_watch(Connection& peer, const pb::ClientMessage& message) {
    pb::ServerMessage reply = make_reply(message);
    if (config.epoch() == 0) {
      reply.mutable_closed();
    } else if (is_serving() || config.epoch() > message.watch().open().epoch()) {
      *reply.mutable_config_changed()->mutable_config() = get_config(message);
    } else {
      watches_[VolumeId(message.volume_id())] = {&peer, message};
      return;
    }
    peer.send(reply);
  }

  void read_snapshot(Connection& peer, const pb::ClientMessage& message) {
    const pb::SnapshotRequest& read = message.snapshot();
    pb::ServerMessage reply = make_reply(message);
    pb::IoReply& result = *reply.mutable_io();
    result.set_has_no_lease(!has_lease);
    *result.mutable_limits() = config.limits();
    result.set_change_count(config.change_count());
    if (can_serve && !has_lease) {
      pb::ServerMessage members = make_reply(message);
      *members.mutable_config_changed()->mutable_config() = config;
      peer.send(members);
    }
    if (can_serve && read.kind() == pb::SnapshotRequest::LIST_CHANGES) {
      result.set_described_length(read.length());
      return peer.send(reply);
    }
    if (can_serve && !bad_offsets.contains(read.offset())) {
      return peer.send(
          reply, Buffer::copy_from(std::span(content_).subspan(read.offset(), read.length())));
    }
    *result.mutable_error() =
        to_wire_error(can_serve ? bad_block_error : absl::UnavailableError("gone"));
    result.mutable_controllers()->Add(controllers.begin(), controllers.end());
    peer.send(reply);
  }

  void handle_io(const Request& request) {
    const pb::IoRequest& io = request.message.io();
    ASSERT_EQ(io.offset() % kBlockSize + io.length() % kBlockSize, 0);
    ASSERT_LE(io.offset() + io.length(), content_.size());
    const bool is_write =
        io.kind() == pb::IoRequest::WRITE || io.kind() == pb::IoRequest::WRITE_ZEROS;
    if (is_write && holds_writes) return held_writes_.push_back(request);
    execute(request);
  }

  void execute(const Request& request) {
    const pb::IoRequest& io = request.message.io();
    const auto bytes = std::span(content_).subspan(io.offset(), io.length());
    pb::ServerMessage reply = make_reply(request.message);
    pb::IoReply& result = *reply.mutable_io();
    Buffer payload;
    if (io.kind() == pb::IoRequest::READ) {
      payload = Buffer::copy_from(bytes);
    } else if (io.kind() == pb::IoRequest::BLOCK_STATUS) {
      result.set_described_length(io.length());
      for (std::uint64_t offset = 0; offset < io.length(); offset += kBlockSize) {
        if (bytes[offset] == 0) continue;
        pb::DataRange& range = *result.add_data_ranges();
        range.set_offset(io.offset() + offset);
        range.set_length(kBlockSize);
      }
    } else {
      std::ranges::fill(bytes, 0);
      std::ranges::copy(request.payload.as_span(), bytes.begin());
      result.set_sequence(++last_sequence_);
    }
    request.peer->send(reply, payload);
  }

  std::vector<std::uint8_t>& content_;
  std::unique_ptr<Listener> listener_;
  std::list<std::unique_ptr<Connection>> connections_;
  std::map<VolumeId, Request> watches_;
  std::vector<Request> held_writes_;
  Sequence last_sequence_;
};

}  // namespace bulkhead
