#include "replication/replica_record.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>

#include "common/names.h"
#include "protocol/config_limits.h"
#include "replication/pair_history.h"
#include "replication/watermarks.h"

namespace bulkhead {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr int kMaxLabelSize = 255;  // The controller's check_label().
constexpr int kMaxAgentIdSize = 64;
constexpr int kMaxSecretSize = 32;
constexpr int kMaxAddressSize = sizeof("[]:65535") - 1 + 253;

// The most bytes of a string, or elements of a list, that the program admits.
int get_field_limit(const FieldDescriptor& field) {
  static const std::map<std::string, int> kLimits = {
      {"Ancestry.cutovers", 0},  // They count against the limit of CutoverList.cutovers.
      {"Attachment.agent_id", kMaxAgentIdSize},
      {"Attachment.Peer.agent_id", kMaxAgentIdSize},
      {"Attachment.Peer.host", kMaxLabelSize},
      {"Attachment.Peer.secret", kMaxSecretSize},
      {"CopyProgress.watermarks", Watermarks::kMaxSpanCount},
      {"CutoverList.cutovers", PairHistory::kMaxCutoverCount},
      {"ErrorMarkers.chunks", 0},
      {"LiftedSeals.node_ids", 2},
      {"Member.address", kMaxAddressSize},
      {"Member.recovery_address", kMaxAddressSize},
      {"Member.server_name", 64},  // A certificate's common name.
      {"PlacementRules.spread_group", kMaxNameSize},
      {"SnapshotSummary.deleted_ids", kMaxSnapshotCount},
      {"SnapshotSummary.known_id_bounds", kMaxSnapshotCount},
      {"SnapshotSummary.live_ids", kMaxSnapshotCount},
      {"VolumeAttributes.Label.key", kMaxNameSize},
      {"VolumeAttributes.Label.value", 128},
      {"VolumeAttributes.Labels.entries", 16},
      {"VolumeAttributes.partly_reverted_snapshot", kMaxNameSize},
      {"VolumeAttributes.restoring_from", kMaxNameSize},
      {"VolumeConfig.attached_host", kMaxLabelSize},
      {"VolumeConfig.attachment_secret", kMaxSecretSize},
      {"VolumeConfig.name", kMaxNameSize},
      {"VolumeConfig.operations", pb::VolumeOperation::descriptor()->oneof_decl(0)->field_count()},
      {"VolumeConfig.tenant", kMaxLabelSize},
      {"VolumeOperation.Fence.host", kMaxLabelSize},
      {"WrappedKey.ciphertext", kMaxWrappedKeySize},
  };
  const auto found = kLimits.find(field.full_name().substr(field.file()->package().size() + 1));
  if (found != kLimits.end()) return found->second;
  ADD_FAILURE() << field.full_name() << " is stored with each replica: bound its size where it is "
                << "set, and add that bound to kLimits";
  return 0;
}

void fill_message(Message& message, int list_index = -1);

void fill_field(Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  // A promotion has no writer_number, which is longer.
  if (field.full_name() == "bulkhead.pb.Cutover.is_promotion") return;
  if (field.is_repeated()) {
    for (int index = 0; index < get_field_limit(field); ++index) {
      if (field.cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
        reflection.AddUInt64(&message, &field, UINT64_MAX);
        continue;
      }
      ASSERT_EQ(field.cpp_type(), FieldDescriptor::CPPTYPE_MESSAGE) << field.full_name();
      fill_message(*reflection.AddMessage(&message, &field), index);
    }
    return;
  }
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return fill_message(*reflection.MutableMessage(&message, &field));
    case FieldDescriptor::CPPTYPE_STRING:
      return reflection.SetString(&message, &field, std::string(get_field_limit(field), 'x'));
    case FieldDescriptor::CPPTYPE_UINT64:
      return reflection.SetUInt64(&message, &field, UINT64_MAX);
    case FieldDescriptor::CPPTYPE_UINT32:
      return reflection.SetUInt32(&message, &field, UINT32_MAX);
    case FieldDescriptor::CPPTYPE_INT64:
      return reflection.SetInt64(&message, &field, INT64_MIN);
    case FieldDescriptor::CPPTYPE_INT32:
      return reflection.SetInt32(&message, &field, INT32_MIN);
    case FieldDescriptor::CPPTYPE_ENUM:
      return reflection.SetEnumValue(&message, &field, INT32_MIN);
    case FieldDescriptor::CPPTYPE_BOOL:
      return reflection.SetBool(&message, &field, true);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return reflection.SetDouble(&message, &field, 1);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return reflection.SetFloat(&message, &field, 1);
  }
}

// A list has at most one element for each case of a oneof. Elsewhere the largest case counts.
void fill_message(Message& message, int list_index) {
  const auto& descriptor = *message.GetDescriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const FieldDescriptor& field = *descriptor.field(index);
    if (field.real_containing_oneof() == nullptr) {
      fill_field(message, field);
    } else if (list_index < 0 || field.index_in_oneof() == list_index) {
      const std::unique_ptr<Message> variant(message.New());
      variant->CopyFrom(message);
      fill_field(*variant, field);
      if (variant->ByteSizeLong() > message.ByteSizeLong()) message.CopyFrom(*variant);
    }
  }
}

TEST(ReplicaRecordTest, LargestConfigIsAdmitted) {
  pb::VolumeConfig config;
  fill_message(config);
  pb::VolumeConfig encrypted = config;
  encrypted.mutable_tenant()->resize(kMaxNameSize);  // The controller's store_wrapped_key().
  config.clear_wrapped_key();
  RecordProperty("config_size", static_cast<int>(config.ByteSizeLong()));
  EXPECT_EQ(check_config_size(config), Status());
  EXPECT_EQ(check_config_size(encrypted), Status());
}

TEST(ReplicaRecordTest, LargestRecordFitsTheSmallestReplica) {
  pb::ReplicaRecord record;
  fill_message(record);
  record.clear_markers();  // Moved into the store before the record is first saved.
  pb::VolumeConfig& config = *record.mutable_config();
  config.mutable_tenant()->resize(kMaxNameSize);
  while (check_config_size(config).ok()) config.mutable_name()->push_back('x');
  const std::string bytes = encode_record(record);
  config.mutable_attributes()->clear_labels();
  config.clear_snapshot_summary();
  RecordProperty("record_size", static_cast<int>(record.ByteSizeLong()));
  ASSERT_LE(record.ByteSizeLong(), get_replica_metadata_limit(kBlockSize));
  EXPECT_EQ(bytes, record.SerializeAsString());
}

TEST(ReplicaRecordTest, LargestLabelsAreStoredBesideOrdinaryNames) {
  pb::ReplicaRecord record;
  fill_message(*record.mutable_config()->mutable_attributes());
  record.mutable_config()->set_name(std::string(1000, 'x'));
  EXPECT_EQ(check_config_size(record.config()), Status());
  EXPECT_EQ(encode_record(record), record.SerializeAsString());
}

TEST(ReplicaRecordTest, SummaryOfTheMostSnapshotsIsStoredBesideOrdinaryNames) {
  pb::ReplicaRecord record;
  fill_message(record);
  record.clear_markers();
  record.clear_config();
  record.mutable_config()->set_name(std::string(1000, 'x'));
  pb::SnapshotSummary& summary = *record.mutable_config()->mutable_snapshot_summary();
  // Each rebuild of etcd adds 2^20 to the ids.
  for (std::size_t index = 0; index < kMaxSnapshotCount; ++index) {
    summary.add_live_ids((100U << 20U) + index);
    summary.add_deleted_ids((99U << 20U) + index);
  }
  EXPECT_EQ(encode_record(record), record.SerializeAsString());
}

// Every other field has its maximal size.
pb::ReplicaRecord make_record_with_the_most_snapshots(std::uint64_t size_bytes) {
  pb::ReplicaRecord record;
  fill_message(record);
  record.clear_markers();
  record.mutable_config()->set_size_bytes(size_bytes);
  record.mutable_config()->clear_wrapped_key();  // It is not admitted with the longest tenant.
  record.mutable_config()->clear_snapshot_summary();
  pb::SnapshotSummary& summary = *record.mutable_config()->mutable_snapshot_summary();
  for (std::size_t index = 0; index < kMaxSnapshotCount; ++index)
    summary.add_live_ids((100U << 20U) + index);
  for (std::uint64_t index = 0; index < 100; ++index) summary.add_known_id_bounds(index << 20U);
  return record;
}

bool is_summary_encoded(const pb::ReplicaRecord& record, std::uint64_t stored_size) {
  pb::ReplicaRecord decoded;
  EXPECT_TRUE(decoded.ParseFromString(encode_record(record, stored_size)));
  EXPECT_LE(decoded.ByteSizeLong(),
            get_replica_metadata_limit(std::min(stored_size, record.config().size_bytes())));
  return decoded.config().has_snapshot_summary();
}

TEST(ReplicaRecordTest, SummaryUsesTheLimitOfAReplicaOfSeveralChunks) {
  EXPECT_TRUE(is_summary_encoded(make_record_with_the_most_snapshots(kMiB), kMiB));
  EXPECT_FALSE(is_summary_encoded(make_record_with_the_most_snapshots(kMiB), kChunkSize));
  EXPECT_FALSE(is_summary_encoded(make_record_with_the_most_snapshots(kChunkSize), kMiB));
}

// Every field that the tenant does not choose has its maximal size.
TEST(ReplicaRecordTest, LargestRecordThatTheControllerAdmitsIsStoredWhole) {
  for (const std::uint64_t size : {kBlockSize, 2 * kChunkSize, 3 * kChunkSize, kMaxVolumeSize}) {
    pb::ReplicaRecord record;
    fill_message(record);
    record.clear_markers();
    pb::VolumeConfig& config = *record.mutable_config();
    config.set_size_bytes(size);
    config.set_tenant("t");
    if (size <= 2 * kChunkSize) config.mutable_attributes()->mutable_labels()->clear_entries();
    pb::SnapshotSummary& summary = *config.mutable_snapshot_summary();
    summary.Clear();
    while (count_description_bytes(config, summary) <
           get_replica_metadata_limit(size) - kMaxUndescribedRecordSize) {
      summary.add_deleted_ids(1);
    }
    EXPECT_EQ(encode_record(record, size).size(), record.ByteSizeLong()) << size;
  }
}

TEST(ReplicaRecordTest, OversizedRecordAborts) {
  pb::ReplicaRecord record;
  record.mutable_config()->set_name(std::string(get_replica_metadata_limit(kBlockSize), 'x'));
  EXPECT_DEATH(encode_record(record), "");
}

TEST(ReplicaRecordTest, PeersHistoryIsTruncated) {
  pb::CutoverList list;
  for (int epoch = 1; epoch <= 100; ++epoch) list.add_cutovers()->set_epoch(epoch);
  const PairHistory history(list);
  EXPECT_EQ(history.get_list().cutovers_size(), PairHistory::kMaxCutoverCount);
  EXPECT_EQ(history.get_cutover_epoch(), 100);
  EXPECT_TRUE(history.get_list().is_truncated());
}

}  // namespace
}  // namespace bulkhead
