#include "client/volume_cipher.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "tests/unit/client/fake_node.h"
#include "tests/unit/client/filled_buffer.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class VolumeCipherTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 8 * kBlockSize;

  VolumeCipherTest() {
    pb::VolumeConfig& config = node_.config;
    config.set_volume_id(1);
    config.set_version(1);
    config.set_epoch(1);
    *config.mutable_primary() = *config.mutable_mirror() = node_.member;
    config.set_size_bytes(kSize);
    config.set_attachment_number(1);
    config.mutable_wrapped_key()->set_data_key_id(compute_data_key_id(key_));
    client_.set_sealing_key(sealing_key_);
  }

  static std::string seal_key(const SealingKey& recipient, const DataKey& key) {
    return PublicKey::parse(recipient.format_public_key())->seal_message(key.as_string_view());
  }

  std::unique_ptr<ResumableVolume> open_volume(std::string sealed_key, std::uint64_t snapshot_id) {
    return client_.open_volume({.zone = "a",
                                .config = node_.config,
                                .snapshot_id = snapshot_id,
                                .sealed_key = std::move(sealed_key)});
  }

  Result<std::string> read_range(AttachedVolume& volume, ByteRange range) {
    Result<std::string> result;
    bool is_done = false;
    volume.read(range, [&](const Result<Buffer>& data) {
      result = data.ok() ? Result<std::string>(std::string(data->as_string_view())) : data.status();
      is_done = true;
    });
    EXPECT_TRUE(world_.run_until([&] { return is_done; }, 10s));
    return result;
  }

  sim::World world_{1};
  std::vector<std::uint8_t> content_ = std::vector<std::uint8_t>(kSize);
  FakeNode node_{world_, "node", content_};
  sim::Process process_{world_, {Role::kAgent, "", "agent"}};
  BlockClient client_{process_, process_};
  const DataKey key_ = DataKey::generate();
  const SealingKey sealing_key_;
};

TEST_F(VolumeCipherTest, OverlappingUnalignedWritesAreStoredAsCiphertext) {
  const auto volume = open_volume(seal_key(sealing_key_, key_), 0);
  const auto snapshot = open_volume(seal_key(sealing_key_, key_), 1);
  std::mt19937_64 random(1);
  const auto draw_range = [&] {
    const std::uint64_t offset = random() % kSize;
    return ByteRange{offset, 1 + random() % std::min(kSize - offset, 3 * kBlockSize)};
  };
  std::string expected(kSize, '\0');
  for (int round = 0; round < 200; ++round) {
    int pending_count = 4;
    const auto on_written = [&](const Status& status) { pending_count -= status.ok() ? 1 : 0; };
    for (int index = 0; index < 4; ++index) {
      const ByteRange range = draw_range();
      const auto value = static_cast<std::uint8_t>(random() % 3);
      expected.replace(range.offset, range.length, range.length, static_cast<char>(value));
      value == 0 ? volume->write_zeros(range, on_written)
                 : volume->write(range.offset, make_data(range.length, value), on_written);
    }
    ASSERT_TRUE(world_.run_until([&] { return pending_count == 0; }, 10s));
    ASSERT_EQ(BlockCipher(key_).decrypt_blocks(0, Buffer::copy_from(content_)).as_string_view(),
              expected);
    const ByteRange range = draw_range();
    for (AttachedVolume* reader : {volume.get(), snapshot.get()})
      ASSERT_EQ(read_range(*reader, range).value(), expected.substr(range.offset, range.length));
  }
}

TEST_F(VolumeCipherTest, MissingOrWrongKeyFailsEveryRequestBeforeItIsSent) {
  for (const std::string& sealed_key :
       {std::string(), seal_key(SealingKey(), key_), seal_key(sealing_key_, DataKey::generate())}) {
    for (const std::uint64_t snapshot_id : {0, 1}) {
      const auto volume = open_volume(sealed_key, snapshot_id);
      Status write_status;
      volume->write(0, make_data(kBlockSize, 1),
                    [&](const Status& status) { write_status = status; });
      const Status status = read_range(*volume, {0, kBlockSize}).status();
      EXPECT_EQ(status.code(), StatusCode::kPermissionDenied);
      EXPECT_THAT(get_message(status), testing::HasSubstr("key"));
      world_.run_for(1s);
      EXPECT_EQ(write_status.code(), StatusCode::kPermissionDenied);
    }
  }
  EXPECT_TRUE(node_.received.empty());
}

}  // namespace
}  // namespace bulkhead
