#include <gmock/gmock.h>

#include "backup/deletion.h"
#include "backup/object_codec.h"
#include "backup/retention.h"
#include "tests/unit/backup/fakes.h"

namespace bulkhead::backup {
namespace {

using ::testing::HasSubstr;

class BackupTest : public ::testing::Test {
 protected:
  Backup create_complete_backup(std::uint64_t snapshot_id) {
    return back_up_image(store_, snapshots_, snapshot_id).value().backup;
  }

  [[nodiscard]] std::vector<std::string> list_keys(std::string_view extension) const {
    std::vector<std::string> keys;
    for (const auto& [key, content] : objects_) {
      if (key.ends_with(extension)) keys.push_back(key);
    }
    return keys;
  }

  MemoryStore::Objects objects_;
  MemoryStore store_{objects_};
  Snapshots snapshots_{{1, Image(40, 'a')}, {2, Image(40, 'a').replace(21, 1, "b")}};
};

TEST_F(BackupTest, IncrementalReadsOnlyTheChangedBlocksAndWritesOneIndex) {
  const Backup first = create_complete_backup(1);
  MemoryDevice device(snapshots_[2], &snapshots_);
  const auto second = create_backup(store_, device, make_create_options(snapshots_, 2), {});
  EXPECT_EQ(device.read_bytes, kBlockSize);
  EXPECT_EQ(second->backup.manifest->base(), first.suffix);
  EXPECT_EQ(list_keys(".index").size(), 3 + 1);
  EXPECT_EQ(restore_image(second->backup).value(), snapshots_[2]);
}

// The two ids have the same series.
TEST_F(BackupTest, RetentionDeletesOnlyTheSchedulesBackupsOfTheSameVolume) {
  const auto back_up = [this](const char* volume_id, const char* schedule_id, std::uint64_t id) {
    CreateOptions options = make_create_options(snapshots_, id);
    options.source.set_volume_id(volume_id);
    options.source.set_schedule_id(schedule_id);
    options.source.set_snapshot_name(std::to_string(id));
    MemoryDevice device(snapshots_[id], &snapshots_);
    return create_backup(store_, device, options, kSerialTransfer).value();
  };
  ASSERT_EQ(generate_backup_id("vol-8732").series, generate_backup_id("vol-21292").series);
  back_up("vol-8732", "s", 1);
  const std::array kept{back_up("vol-21292", "s", 1), back_up("vol-8732", "", 1),
                        back_up("vol-8732", "s", 2)};
  ASSERT_EQ(delete_expired_backups({&kept.back(), 1}, 1, 1), Status());
  EXPECT_EQ(list_backups(store_, "", 1)->size(), kept.size());
  for (const CreateResult& created : kept) {
    EXPECT_EQ(restore_image(created.backup).value(),
              snapshots_[created.backup.manifest->source().snapshot_id()]);
  }
}

TEST_F(BackupTest, SnapshotWithTheSameIdAndOtherContentIsNoBase) {
  create_complete_backup(1);
  CreateOptions options = make_create_options(snapshots_, 2);
  options.list_snapshots = [] { return SnapshotContents{{1, "other"}}; };
  MemoryDevice device(snapshots_[2], &snapshots_);
  EXPECT_EQ(create_backup(store_, device, options, kSerialTransfer)->backup.manifest->base(), "");
}

TEST_F(BackupTest, BaseThatIsListedButNotServedGivesAFullBackup) {
  create_complete_backup(1);
  const Snapshots served;
  MemoryDevice device(snapshots_[2], &served);
  const auto result =
      create_backup(store_, device, make_create_options(snapshots_, 2), kSerialTransfer);
  EXPECT_EQ(restore_image(result.value().backup).value(), snapshots_[2]);
  EXPECT_EQ(list_backups(store_, "", 1)->size(), 2);
}

TEST_F(BackupTest, InterruptedCreateReadsOnlyTheMissingPacks) {
  store_.before_call = [&] {
    return list_keys(".pack").size() < 7 ? Status() : absl::CancelledError("killed");
  };
  EXPECT_THAT(get_message(back_up_image(store_, snapshots_, 1).status()), HasSubstr("resume"));
  MemoryStore store(objects_);
  MemoryDevice device(snapshots_[1]);
  const auto result =
      create_backup(store, device, make_create_options(snapshots_, 1), kSerialTransfer);
  EXPECT_TRUE(result->is_resumed);
  EXPECT_EQ(device.read_bytes, 3 * kTestPackSize);
  EXPECT_EQ(restore_image(result->backup).value(), snapshots_[1]);
}

TEST_F(BackupTest, InterruptedRestoreDownloadsOnlyTheMissingPacks) {
  const Backup backup = create_complete_backup(1);
  MemoryDevice device(Image(40, 0));
  device.image.replace(0, 30, 30, 'a')[1] = 0;
  EXPECT_EQ(restore_backup(backup, device, true, kSerialTransfer).value(), 4 * kTestPackSize);
  EXPECT_EQ(device.image, snapshots_[1]);
}

TEST_F(BackupTest, InterruptedRestoreChecksPartlyUsedPacksWithoutTheirData) {
  create_complete_backup(1);
  snapshots_[2] = snapshots_[1];
  for (std::size_t index = 1; index < 40; index += 4) snapshots_[2][index] = 'b';
  const Backup backup = create_complete_backup(2);
  MemoryDevice device(snapshots_[2]);
  EXPECT_EQ(restore_backup(backup, device, true, kSerialTransfer).value(), 0);
  device.image[6] = 0;
  EXPECT_EQ(restore_backup(backup, device, true, kSerialTransfer).value(), kTestPackSize);
  EXPECT_EQ(device.image, snapshots_[2]);

  // Earlier releases wrote no trailers.
  for (auto& [key, object] : objects_) {
    if (key.ends_with(".pack") && key.find(backup.suffix) == key.npos)
      object.resize(object.size() - get_pack_trailer_size(kTestPackSize));
  }
  EXPECT_EQ(restore_backup(backup, device, true, kSerialTransfer).value(), 10 * kTestPackSize);
  EXPECT_EQ(device.image, snapshots_[2]);
}

TEST_F(BackupTest, RequestReturnsItsBackupOnlyForTheSameSnapshotAndUntilItIsDeleted) {
  const auto create = [&](std::uint64_t snapshot_id) {
    CreateOptions options = make_create_options(snapshots_, snapshot_id);
    options.request_id = "request";
    MemoryDevice device(snapshots_[snapshot_id], &snapshots_);
    return create_backup(store_, device, options, kSerialTransfer).value().backup;
  };
  const Backup first = create(1);
  EXPECT_EQ(create(1).suffix, first.suffix);
  snapshots_[2] = Image(40, 'b');
  EXPECT_EQ(restore_image(create(2)).value(), snapshots_[2]);
  EXPECT_EQ(delete_backup(first.series, first.suffix, 1), Status());
  for (const auto& [key, object] : objects_)
    EXPECT_EQ(key.find("/requests/" + first.suffix), key.npos);
  EXPECT_EQ(restore_image(create(1)).value(), snapshots_[1]);
}

TEST_F(BackupTest, RestoreDetectsALostWriteAndAStrayBlock) {
  snapshots_[1][5] = 0;
  const Backup backup = create_complete_backup(1);
  MemoryDevice lossy(Image(40, 0));
  lossy.dropped_write_count = 1;
  MemoryDevice dirty(Image(40, 0).replace(5, 1, "x"));
  for (MemoryDevice* device : {&lossy, &dirty}) {
    EXPECT_THAT(get_message(restore_backup(backup, *device, false, kSerialTransfer).status()),
                HasSubstr("differs from the backup"));
  }
}

TEST_F(BackupTest, EveryDamagedMissingOrMisplacedObjectFailsVerification) {
  const BackupId id = *parse_backup_id(create_complete_backup(1).format_id());
  const auto verify = [&]() -> Status {
    BULKHEAD_ASSIGN_OR_RETURN(backup, find_complete_backup(store_, "acme", id));
    return verify_backup(backup, kSerialTransfer);
  };
  const MemoryStore::Objects intact = objects_;
  const std::string other_pack = intact.at(list_keys(".pack").front());
  for (const auto& [key, content] : intact) {
    objects_[key].back() ^= 0x40;
    EXPECT_EQ(verify().code(), StatusCode::kDataLoss) << key;
    objects_[key] = other_pack;
    EXPECT_EQ(verify().ok(), content == other_pack) << key;
    objects_.erase(key);
    // A deletion that a full store has refused removes these, and the backup stays whole.
    const bool is_superseded = key.ends_with(".started") || key.ends_with(".planned");
    EXPECT_EQ(verify().ok(), is_superseded) << key;
    if (is_superseded) {
      EXPECT_EQ(restore_image(find_complete_backup(store_, "acme", id).value()).value(),
                snapshots_[1]);
    }
    objects_ = intact;
  }
}

TEST_F(BackupTest, DeletionFreesNothingWhileAnotherBackupsIndexIsUnreadable) {
  const Backup first = create_complete_backup(1);
  const Backup second = create_complete_backup(2);
  const std::size_t pack_count = list_keys(".pack").size();
  objects_.erase("tenant-acme/" + second.series.get_index_key(second.manifest->regions(1)));
  EXPECT_THAT(get_message(delete_backup(first.series, first.suffix, 1)),
              HasSubstr(second.format_id()));
  EXPECT_EQ(list_keys(".pack").size(), pack_count);
  EXPECT_TRUE(delete_backup(second.series, second.suffix, 1).ok());
  EXPECT_EQ(objects_.size(), 2);  // The tombstones.
}

TEST_F(BackupTest, OtherTenantFindsNothing) {
  const BackupId id = *parse_backup_id(create_complete_backup(1).format_id());
  EXPECT_TRUE(list_backups(store_, "other", 1)->empty());
  EXPECT_EQ(find_backup(store_, "other", id).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(find_backup(store_, "other/../tenant-acme", id).status().code(),
            StatusCode::kInvalidArgument);
  EXPECT_TRUE(find_backup(store_, "", id).ok());
}

TEST_F(BackupTest, TransferIsNoFasterThanItsRateLimit) {
  const Backup backup = create_complete_backup(1);
  Progress last_progress;
  const Time start = std::chrono::steady_clock::now();
  EXPECT_TRUE(
      verify_backup(backup,
                    {.thread_count = 4,
                     .bytes_per_second = 400 * kBlockSize,
                     .on_progress = [&](const Progress& progress) { last_progress = progress; }})
          .ok());
  EXPECT_GE(to_seconds(std::chrono::steady_clock::now() - start), 0.099);
  EXPECT_EQ(last_progress.done_bytes, 40 * kBlockSize);
  EXPECT_EQ(last_progress.total_bytes, 40 * kBlockSize);
}

}  // namespace
}  // namespace bulkhead::backup
