#include "copies/backup_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/mman.h>

#include <future>

#include "base/checksum.h"
#include "base/mapped_file.h"
#include "protocol/frame_digest.h"
#include "support/disk_faults.h"
#include "support/loop_utilities.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr StoredBackup kBackup{.key = {1, 5},
                               .attempt = AttemptId{11},
                               .run_uid = RunUid{0xABC},
                               .origin = {ClusterUid{3}, {EpochId{4}, 12}}};
constexpr std::uint64_t kCopyToken = 7;
constexpr std::uint64_t kFrameBytes = 1 << 20;
constexpr std::uint64_t kSectorOffset = kFrameBytes / 2;

// A new thread's stack may reuse the addresses, but leaves nearly all of its pages untouched.
bool is_resident(std::span<std::uint8_t> memory) {
  std::vector<std::uint8_t> page_flags(memory.size() / getpagesize());
  return mincore(memory.data(), memory.size(), page_flags.data()) == 0 &&
         std::ranges::all_of(page_flags, [](std::uint8_t flags) { return (flags & 1) != 0; });
}

class BackupStoreTest : public testing::Test {
 protected:
  BackupStoreTest() { start_store(); }

  // Each process has its own loop, which does not run after the store's destruction.
  void start_store(std::uint64_t copy_token = kCopyToken, Duration read_timeout = 1min) {
    store_.reset();
    loop_.emplace();
    statuses_.clear();
    stored_attempts_.clear();
    store_.emplace(*loop_, BackupDirectories{directory_},
                   BackupStore::Callbacks{[this](AttemptId attempt, SlotStatus status,
                                                 FrameDigest) { statuses_[attempt] = status; },
                                          [this](const StoredBackup& backup) {
                                            stored_attempts_.push_back(backup.attempt);
                                            latest_stored_ = backup;
                                          }},
                   BackupTiming{2ms, read_timeout});
    store_->list_backups(copy_token);
  }

  std::span<std::uint8_t> begin_write(const StoredBackup& backup) {
    const auto memory =
        store_->allocate_memory({.attempt = backup.attempt, .frame_bytes = kFrameBytes}).value();
    std::ranges::fill(memory, 0xAB);
    store_->write_backup(backup, {{SenderId{0}, 0, kFrameBytes, compute_checksum(memory)}});
    return memory;
  }

  void write_backup() {
    begin_write(kBackup);
    wait_for_status(SlotStatus::kComplete);
  }

  void wait_for_status(SlotStatus status) {
    wait_until(*loop_, [&] {
      return statuses_.contains(kBackup.attempt) && statuses_.at(kBackup.attempt) == status;
    });
  }

  void expect_lasting_status(SlotStatus status) {
    wait_for_status(status);
    statuses_.clear();
    run_loop_for(*loop_, 50ms);
    EXPECT_THAT(statuses_, IsEmpty());
  }

  std::filesystem::path get_path() const {
    return BackupFiles({directory_}, kCopyToken).get_path(kBackup);
  }

  TemporaryDirectory root_;
  const std::filesystem::path directory_ = root_.get_path() / "backups";
  DiskFaultScope fault_scope_;
  std::map<AttemptId, SlotStatus> statuses_;
  std::vector<AttemptId> stored_attempts_;
  StoredBackup latest_stored_;
  std::optional<EventLoop> loop_;
  std::optional<BackupStore> store_;
};

TEST_F(BackupStoreTest, FileOnAFailedDiskDoesNotCountUntilTheDiskWorksAgain) {
  write_backup();
  disk_faults.set_unreadable(get_path(), 0, UINT64_MAX);
  expect_lasting_status(SlotStatus::kUnreadable);
  EXPECT_EQ(store_->get_counters().unreadable_count, 1);
  disk_faults.clear_faults();
  wait_for_status(SlotStatus::kComplete);
}

TEST_F(BackupStoreTest, FailedAllocationFailsOnlyItsBackup) {
  EXPECT_FALSE(store_->allocate_memory({.attempt = AttemptId{10}, .frame_bytes = 1ULL << 62}));
  EXPECT_THAT(statuses_, IsEmpty());
  write_backup();
  EXPECT_EQ(statuses_.at(AttemptId{10}), SlotStatus::kFailed);
  EXPECT_EQ(store_->get_counters().write_error_count, 1);
}

TEST_F(BackupStoreTest, ListingHasTheIdentityOfEachFile) {
  write_backup();
  start_store();
  wait_until(*loop_, [&] { return !stored_attempts_.empty(); });
  const PieceEntry piece{0, 0, kFrameBytes, compute_checksum(Bytes(kFrameBytes, 0xAB))};
  EXPECT_EQ(latest_stored_.key, kBackup.key);
  EXPECT_EQ(latest_stored_.run_uid, kBackup.run_uid);
  EXPECT_EQ(latest_stored_.frame_digest, compute_frame_digest(kBackup.key, std::span(&piece, 1)));
  EXPECT_EQ(latest_stored_.frame_bytes, kFrameBytes);
  EXPECT_EQ(latest_stored_.origin, kBackup.origin);
}

TEST_F(BackupStoreTest, FileWithoutAValidOriginIsOfTheClusterWhoseTokenItsNameHas) {
  write_backup();
  write_at_offset(open_file(get_path(), O_WRONLY).get(), 16, Bytes(32, 0));
  rename(get_path(), directory_ / "run-1-frame-5-11-0000000000000007.tfb");
  EXPECT_EQ(BackupFiles({directory_}, kCopyToken).list_files().backups.at(0).origin,
            (BackupOrigin{ClusterUid{kCopyToken}, {EpochId{}, 11}}));
}

TEST_F(BackupStoreTest, FileOfARunWithoutAUidIsNamedByTheCopyToken) {
  write_backup();
  rename(get_path(), directory_ / "run-1-frame-5-11-0000000000000007.tfb");
  EXPECT_EQ(BackupFiles({directory_}, kCopyToken).list_files().backups.at(0).run_uid, RunUid{});
  start_store();
  store_->find_backup({kBackup.key, kBackup.attempt});
  expect_lasting_status(SlotStatus::kComplete);
}

TEST_F(BackupStoreTest, FileWithAnotherDigestIsMissing) {
  write_backup();
  start_store();
  store_->find_backup({kBackup.key, kBackup.attempt, kBackup.run_uid, FrameDigest{1}});
  expect_lasting_status(SlotStatus::kMissing);
}

TEST_F(BackupStoreTest, UnreadableSectorIsFoundAtTheStart) {
  write_backup();
  disk_faults.set_unreadable(get_path(), kSectorOffset);
  start_store();
  store_->find_backup(kBackup);
  expect_lasting_status(SlotStatus::kUnreadable);
  disk_faults.clear_faults();
  wait_for_status(SlotStatus::kComplete);
}

TEST_F(BackupStoreTest, FileOnABlockedDiskDoesNotCount) {
  write_backup();
  disk_faults.is_blocked = true;
  start_store(kCopyToken, 20ms);
  store_->find_backup(kBackup);
  wait_for_status(SlotStatus::kUnreadable);
  disk_faults.clear_faults();
  wait_for_status(SlotStatus::kComplete);
}

TEST_F(BackupStoreTest, DestructorDoesNotWaitForAScrub) {
  write_backup();
  disk_faults.blocked_offset = kSectorOffset;
  disk_faults.is_blocked = true;
  start_store();
  wait_until(*loop_, [&] { return disk_faults.blocked_call_count > 0; });
  auto destruction = std::async(std::launch::async, [&] { store_.reset(); });
  EXPECT_EQ(destruction.wait_for(30s), std::future_status::ready);
  disk_faults.clear_faults();
}

TEST_F(BackupStoreTest, OnlyTheDirectoryThatHadAFileShowsThatItIsDeleted) {
  write_backup();
  rename(directory_, root_.get_path() / "unmounted");
  create_directory(directory_);
  expect_lasting_status(SlotStatus::kNotFound);
  start_store();
  store_->find_backup(kBackup);
  expect_lasting_status(SlotStatus::kNotFound);
  rename(root_.get_path() / "unmounted", directory_);
  expect_lasting_status(SlotStatus::kComplete);
  // A check that overlaps the rename identifies no directory. This waits for a later check.
  disk_faults.set_unreadable(get_path(), 0, UINT64_MAX);
  wait_for_status(SlotStatus::kUnreadable);
  disk_faults.clear_faults();
  wait_for_status(SlotStatus::kComplete);
  remove(get_path());
  wait_for_status(SlotStatus::kMissing);
}

TEST_F(BackupStoreTest, FileOfAnotherRunUidIsNeitherUsedNorDeletedInPlaceOfABackup) {
  write_backup();
  start_store();
  store_->find_backup({kBackup.key, kBackup.attempt, RunUid{0xDEF}});
  expect_lasting_status(SlotStatus::kNotFound);
  EXPECT_THAT(stored_attempts_, IsEmpty());
  EXPECT_FALSE(store_->is_readable(kBackup.attempt));
  store_->delete_backup({kBackup.key, kBackup.attempt});
  start_store();
  wait_until(*loop_, [&] { return !stored_attempts_.empty(); });
  EXPECT_THAT(stored_attempts_, ElementsAre(kBackup.attempt));
}

TEST_F(BackupStoreTest, FileOfVersion2IsFoundAlthoughTheLogDoesNotListIt) {
  write_backup();
  copy_file(get_path(), directory_ / "run-1-frame-6-12.tfb");
  start_store();
  wait_until(*loop_, [&] { return !stored_attempts_.empty(); });
  EXPECT_EQ(stored_attempts_.size(), 2);
}

TEST_F(BackupStoreTest, DeletedBackupFreesItsMemoryWhileTheDiskIsBlocked) {
  disk_faults.is_fsync_blocked = true;
  begin_write(kBackup);
  const StoredBackup queued{{1, 6}, AttemptId{12}};
  const auto memory = begin_write(queued);
  ASSERT_TRUE(is_resident(memory));
  store_->delete_backup({queued.key, queued.attempt});
  wait_until(*loop_, [&] { return !is_resident(memory); });
  disk_faults.clear_faults();
  wait_for_status(SlotStatus::kComplete);
  EXPECT_EQ(store_->get_counters().written_count, 1);
}

TEST_F(BackupStoreTest, ListingOmitsAFileWhoseDeletionHasBegun) {
  write_backup();
  disk_faults.is_fsync_blocked = true;
  begin_write({{1, 6}, AttemptId{12}});  // The deletion waits behind it.
  store_->delete_backup({kBackup.key, kBackup.attempt});
  stored_attempts_.clear();
  store_->list_backups(kCopyToken);
  run_loop_for(*loop_, 50ms);
  disk_faults.clear_faults();
  wait_until(*loop_, [&] { return !exists(get_path()); });
  run_loop_for(*loop_, 50ms);
  EXPECT_THAT(stored_attempts_, IsEmpty());
  EXPECT_EQ(store_->get_counters().lost_file_count, 0);
}

TEST_F(BackupStoreTest, FileThatWasHiddenAtItsDeletionIsOfferedAgain) {
  write_backup();
  rename(directory_, root_.get_path() / "unmounted");
  create_directory(directory_);
  wait_for_status(SlotStatus::kNotFound);
  store_->delete_backup({kBackup.key, kBackup.attempt});
  run_loop_for(*loop_, 50ms);
  stored_attempts_.clear();
  rename(root_.get_path() / "unmounted", directory_);
  wait_until(*loop_, [&] { return !stored_attempts_.empty(); });
}

TEST_F(BackupStoreTest, StoreWithoutFilesChecksRarelyAndStillFindsALateDisk) {
  write_backup();
  store_.reset();
  rename(directory_, root_.get_path() / "unmounted");
  start_store();
  // 200 check periods. Each check is two wake-ups, and a slow machine only has fewer.
  const TimePoint end_time = loop_->get_time() + 400ms;
  std::size_t wakeup_count = 0;
  for (; loop_->get_time() < end_time; ++wakeup_count) loop_->run_once(end_time);
  EXPECT_LT(wakeup_count, 100);
  rename(root_.get_path() / "unmounted", directory_);
  wait_until(*loop_, [&] { return !stored_attempts_.empty(); });
}

TEST_F(BackupStoreTest, CorruptFileIsReportedWithItsOriginUntilItIsRemoved) {
  write_backup();
  write_at_offset(open_file(get_path(), O_WRONLY).get(), 100, get_object_bytes(UINT64_MAX));
  start_store();
  wait_until(*loop_, [&] { return latest_stored_.is_corrupt; });
  EXPECT_EQ(latest_stored_.origin, kBackup.origin);
  remove(get_path());
  wait_until(*loop_, [&] { return !latest_stored_.is_corrupt; });
}

TEST_F(BackupStoreTest, FailedWriteDoesNotFailTheOthersOfItsBatch) {
  const StoredBackup failing{{1, 6}, AttemptId{12}};
  const StoredBackup last{{1, 7}, AttemptId{13}};
  write_backup();
  store_->delete_backup({kBackup.key, kBackup.attempt});
  create_directories(BackupFiles({directory_}, kCopyToken).get_path(failing) / "entry");
  for (const StoredBackup& backup : {StoredBackup{{1, 4}, AttemptId{10}}, failing, last})
    begin_write(backup);
  wait_until(*loop_, [&] { return statuses_[last.attempt] == SlotStatus::kComplete; });
  EXPECT_EQ(statuses_.at(failing.attempt), SlotStatus::kFailed);
}

TEST_F(BackupStoreTest, FileIsOfferedForDeletionAgainAfterAnError) {
  write_backup();
  remove(get_path());
  create_directories(get_path() / "entry that prevents the deletion");
  store_->delete_backup({kBackup.key, kBackup.attempt});
  wait_until(*loop_, [&] { return !stored_attempts_.empty(); });
  EXPECT_EQ(statuses_.at(kBackup.attempt), SlotStatus::kUnreadable);
}

TEST_F(BackupStoreTest, FailedWriteIsNotOfferedAsAFileAfterItsDeletionFails) {
  open_file(directory_, O_WRONLY | O_CREAT);
  begin_write(kBackup);
  wait_for_status(SlotStatus::kFailed);
  create_directory_symlink(directory_, root_.get_path() / "loop");
  rename(root_.get_path() / "loop", directory_);
  store_->delete_backup({kBackup.key, kBackup.attempt});
  run_loop_for(*loop_, 100ms);
  EXPECT_THAT(stored_attempts_, IsEmpty());
}

}  // namespace
}  // namespace tfb
