#pragma once

#include "protocol/segment_layout.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {

// A zone whose nodes report snapshots as the test tells them to.
class SnapshotZoneTest : public ZoneTest {
 protected:
  SnapshotZoneTest() { repeat_reports(); }

  // The controller lists a snapshot that it does not know, as after a loss of etcd.
  pb::HeldSnapshot& hold_snapshot(std::uint64_t node_id, VolumeId id, const std::string& name = "s",
                                  std::uint64_t snapshot_id = 1) {
    pb::SnapshotReport& report = get_report(node_id, id);
    pb::HeldSnapshot& held = *report.add_snapshots();
    held.set_snapshot_id(snapshot_id);
    held.set_cut_id(id + snapshot_id);
    held.mutable_label()->set_name(name);
    held.mutable_label()->set_volume_size_bytes(get_volume_size(get_record(id)));
    return held;
  }
  pb::SnapshotReport& get_report(std::uint64_t node_id, VolumeId id) {
    pb::SnapshotReport& report = reports_[node_id][id];
    report.set_volume_id(id);
    report.mutable_progress();
    if (is_member(get_record(id), NodeId(node_id))) report.set_member_epoch(get_record(id).epoch());
    return report;
  }
  const pb::VolumeRecord& get_record(VolumeId id) {
    return *get_leader().controller.get_term()->get_zone().volumes.find(id);
  }
  std::string get_error_message(const std::string& text) {
    const Result<pb::ControllerReply> reply = call(text);
    return reply.ok() ? "" : get_message(reply.status());
  }
  void send_reports() {
    for (const auto& [node_id, reports] : reports_) {
      FakeNode& node = get_node(NodeId(node_id));
      if (node.process.is_crashed()) continue;
      pb::NodeToController message;
      *message.mutable_heartbeat()->mutable_mark() = node.mark;
      for (const auto& [id, report] : reports)
        *message.mutable_heartbeat()->add_snapshot_reports() = report;
      node.send(message);
    }
  }

  std::map<std::uint64_t, std::map<VolumeId, pb::SnapshotReport>> reports_;  // By node.

 private:
  void repeat_reports() {
    send_reports();
    world_.schedule(std::chrono::milliseconds(200), [this] { repeat_reports(); });
  }
};

}  // namespace bulkhead
