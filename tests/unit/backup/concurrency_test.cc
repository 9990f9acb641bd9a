// Processes create and delete backups of one volume, and are paused and killed between store calls.

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <semaphore>
#include <thread>

#include "backup/deletion.h"
#include "tests/unit/backup/fakes.h"

namespace bulkhead::backup {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr int kScheduleCount = 20;
#else
constexpr int kScheduleCount = 200;
#endif

// Runs only during advance(), so the caller decides the order of all store calls.
class SteppedProcess {
 public:
  SteppedProcess(MemoryStore::Objects& objects, std::function<void(ObjectStore&)> run)
      : store_(objects) {
    store_.before_call = [this] {
      if (remaining_call_count_-- == 0) {
        paused_.release();
        resumed_.acquire();
      }
      return is_killed_ ? absl::CancelledError("killed") : Status();
    };
    thread_ = std::jthread([this, run = std::move(run)] {
      resumed_.acquire();
      run(store_);
      is_finished_ = true;
      paused_.release();
    });
  }
  ~SteppedProcess() { advance(-1); }

  // A negative `call_count` runs it to its end. Returns whether it has ended.
  bool advance(int call_count) {
    if (is_finished_) return true;
    remaining_call_count_ = call_count;
    resumed_.release();
    paused_.acquire();
    return is_finished_;
  }

  void kill() {
    is_killed_ = true;
    advance(-1);
  }

 private:
  MemoryStore store_;
  std::binary_semaphore resumed_{0};
  std::binary_semaphore paused_{0};
  int remaining_call_count_ = 0;
  bool is_killed_ = false;
  bool is_finished_ = false;
  std::jthread thread_;
};

class ConcurrentSeries {
 public:
  explicit ConcurrentSeries(int seed) : random_(seed) {}

  void run_schedule() {
    for (int step = 0; step < 40; ++step) {
      if (processes_.size() < 3) start_process();
      const auto process = std::next(processes_.begin(), draw(processes_.size()));
      if (draw(12) == 0) process->kill();
      if (process->advance(draw(3) == 0 ? -1 : draw(10))) processes_.erase(process);
    }
    processes_.clear();
    check_backups();
    for (const Backup& backup : list_all_backups()) {
      EXPECT_EQ(delete_backup(backup.series, backup.suffix, 1), Status());
    }
  }

  // The next deletion removes what a create wrote between its own deletion and its kill.
  void check_only_tombstones_remain() {
    const BackupId id = generate_backup_id("vol-a-0-1");
    EXPECT_EQ(delete_backup(Series(store_, "acme", id.series), id.suffix, 1), Status());
    for (const auto& [key, content] : objects_) EXPECT_NE(key.find("/deleted/"), key.npos) << key;
  }

 private:
  int draw(std::size_t count) { return static_cast<int>(random_() % count); }

  std::vector<Backup> list_all_backups() { return list_backups(store_, "", 1).value(); }

  void start_process() {
    const std::vector<Backup> backups = list_all_backups();
    if (backups.empty() || draw(2) == 0) return start_create();
    const BackupId id = *parse_backup_id(backups[draw(backups.size())].format_id());
    deleted_suffixes_.insert(id.suffix);
    processes_.emplace_back(objects_, [id](ObjectStore& store) {
      const Status status = delete_backup(Series(store, "acme", id.series), id.suffix, 1);
      EXPECT_TRUE(status.ok() || absl::IsCancelled(status)) << status;
    });
  }

  void start_create() {
    if (snapshots_.empty() || draw(4) != 0) take_snapshot();
    const std::uint64_t id = draw(4) != 0
                                 ? snapshots_.rbegin()->first
                                 : std::next(snapshots_.begin(), draw(snapshots_.size()))->first;
    processes_.emplace_back(
        objects_, [this, id, options = make_create_options(snapshots_, id)](ObjectStore& store) {
          MemoryDevice device(all_images_.at(id), &snapshots_);
          const Result<CreateResult> result =
              create_backup(store, device, options, kSerialTransfer);
          if (result.ok()) confirmed_suffixes_.insert(result->backup.suffix);
          if (absl::IsCancelled(result.status()) || result.ok()) return;
          // Only its own deletion may fail it.
          EXPECT_TRUE(std::ranges::any_of(deleted_suffixes_, [&](const std::string& suffix) {
            return get_message(result.status()).find(suffix) != std::string::npos;
          })) << result.status();
        });
  }

  // After writes and trims, and at times a revert, a resize or the deletion of a snapshot.
  void take_snapshot() {
    Image image(20, 'a');
    if (!snapshots_.empty()) {
      const auto other = std::next(snapshots_.begin(), draw(snapshots_.size()));
      image = draw(5) == 0 ? other->second : snapshots_.rbegin()->second;
      if (draw(5) == 0) snapshots_.erase(other);
    }
    if (draw(5) == 0) image.resize(image.size() + draw(12));
    for (int count = draw(3); count >= 0; --count) {
      const std::size_t first = draw(image.size());
      std::fill_n(&image[first], std::min<std::size_t>(1 + draw(4), image.size() - first),
                  draw(4) == 0 ? '\0' : static_cast<char>('a' + draw(26)));
    }
    const std::uint64_t id = all_images_.size() + 1;
    snapshots_[id] = all_images_[id] = image;
  }

  void check_backups() {
    std::set<std::string> missing_suffixes = confirmed_suffixes_;
    for (const Backup& backup : list_all_backups()) {
      if (backup.stage != Stage::kComplete) continue;
      missing_suffixes.erase(backup.suffix);
      EXPECT_EQ(restore_image(backup),
                Result<Image>(all_images_.at(backup.manifest->source().snapshot_id())));
    }
    EXPECT_TRUE(std::ranges::includes(deleted_suffixes_, missing_suffixes));
  }

  std::mt19937 random_;
  MemoryStore::Objects objects_;
  MemoryStore store_{objects_};
  Snapshots snapshots_;
  Snapshots all_images_;
  std::set<std::string> confirmed_suffixes_;
  std::set<std::string> deleted_suffixes_;
  std::list<SteppedProcess> processes_;
};

TEST(ConcurrencyTest, EveryBackupThatNobodyDeletedStaysWholeAndNothingLeaks) {
  for (int seed = 1; seed <= kScheduleCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ConcurrentSeries series(seed);
    series.run_schedule();
    series.check_only_tombstones_remain();
  }
}

// A deletion is paused at each of its calls, while another process makes a backup from the only
// other one and deletes that one. Then a create is paused at each call, while its base is deleted.
TEST(ConcurrencyTest, PausedProcessMissesNoReference) {
  const Snapshots snapshots{
      {1, Image(20, 'a')}, {2, Image(19, 'a') + 'b'}, {3, Image(19, 'a') + 'c'}};
  for (const bool is_create_paused : {false, true}) {
    bool has_ended = false;
    for (int call_count = 0; !has_ended; ++call_count) {
      MemoryStore::Objects objects;
      MemoryStore store(objects);
      const Backup first = back_up_image(store, snapshots, 1).value().backup;
      const Backup second = back_up_image(store, snapshots, 2).value().backup;
      const auto create_third = [&](ObjectStore& view) {
        EXPECT_EQ(back_up_image(view, snapshots, 3).status(), Status());
      };
      const auto delete_first = [&](ObjectStore& view) {
        const Series series(view, "acme", parse_backup_id(first.format_id())->series);
        EXPECT_EQ(delete_backup(series, first.suffix, 1), Status());
      };
      SteppedProcess paused(objects, [&](ObjectStore& view) {
        is_create_paused ? create_third(view) : delete_first(view);
      });
      has_ended = paused.advance(call_count);
      is_create_paused ? delete_first(store) : create_third(store);
      EXPECT_EQ(delete_backup(second.series, second.suffix, 1), Status());
      paused.advance(-1);
      const std::vector<Backup> backups = list_backups(store, "", 1).value();
      ASSERT_EQ(backups.size(), 1);
      EXPECT_EQ(restore_image(backups[0]), Result<Image>(snapshots.at(3))) << call_count;
    }
  }
}

TEST(ConcurrentRepetitionTest, CreatesWithOneRequestIdShareOneBackup) {
  const Snapshots snapshots{{1, Image(20, 'a')}};
  CreateOptions options = make_create_options(snapshots, 1);
  options.request_id = "request";
  for (int seed = 0; seed < kScheduleCount; ++seed) {
    MemoryStore::Objects objects;
    std::set<std::string> suffixes;
    const auto create = [&](ObjectStore& store) {
      MemoryDevice device(snapshots.at(1), &snapshots);
      const Result<CreateResult> result = create_backup(store, device, options, kSerialTransfer);
      EXPECT_TRUE(result.ok() || absl::IsCancelled(result.status())) << result.status();
      if (result.ok()) suffixes.insert(result->backup.suffix);
    };
    std::mt19937 random(seed);
    std::list<SteppedProcess> processes;
    for (int count = 0; count < 3; ++count) processes.emplace_back(objects, create);
    for (int step = 0; !processes.empty(); ++step) {
      if (step == seed % 50 && processes.size() == 3) processes.front().kill();
      const auto process =
          std::next(processes.begin(), static_cast<int>(random() % processes.size()));
      if (process->advance(static_cast<int>(random() % 4))) processes.erase(process);
    }
    EXPECT_EQ(suffixes.size(), 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace bulkhead::backup
