// The file consensus.log, and the small mapped files, on a disk that fails reads or is slow.
#include <thread>

#include "base/file_content.h"
#include "base/record_journal.h"
#include "consensus/disk_store.h"
#include "consensus/log_file.h"
#include "protocol/receiver_journal.h"
#include "shm/journal_file.h"
#include "shm/state_file.h"
#include "support/disk_faults.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class LogFaultTest : public testing::Test {
 protected:
  LogFaultTest() {
    DiskStore store(directory_);
    for (std::uint64_t index = 1; index <= 20; ++index)
      store.submit_write(index, make_write(index));
  }

  static AppendWrite make_write(std::uint64_t index) {
    return {index, {{1, EntryType::kCommand, Bytes(1000, 1)}}};
  }

  DiskFaultScope faults_;
  const TemporaryDirectory temporary_directory_;
  const fs::path directory_ = temporary_directory_.get_path();
  const fs::path path_ = directory_ / "consensus.log";
  const fs::path damaged_path_ = directory_ / "consensus.log.damaged";
};

TEST_F(LogFaultTest, TheLogEndsBeforeAnUnreadableSectorAndItsFileIsKeptWhole) {
  const Bytes original = read_file_content(path_).bytes;
  disk_faults.set_unreadable(path_, 2 * DiskFaults::kSectorBytes);
  EXPECT_THAT(load_log_file(directory_).warning, HasSubstr("consensus.log is unreadable"));
  EXPECT_FALSE(fs::exists(damaged_path_));
  EXPECT_EQ(DiskStore(directory_).take_loaded_state().get_last_entry().index, 7);
  EXPECT_EQ(DiskStore(directory_).get_load_warning(), "");
  disk_faults.clear_faults();
  EXPECT_EQ(read_file_content(damaged_path_).bytes, original);
}

TEST_F(LogFaultTest, ACrashWhileADamagedFileIsReplacedLosesNoReadableEntry) {
  disk_faults.set_unreadable(path_, 2 * DiskFaults::kSectorBytes);
  DiskStore{directory_};
  fs::rename(path_, directory_ / "consensus.log.new");
  EXPECT_EQ(DiskStore(directory_).take_loaded_state().get_last_entry().index, 7);
  EXPECT_TRUE(fs::exists(path_) && fs::exists(damaged_path_));
}

TEST_F(LogFaultTest, ADiskThatFailsEveryReadIsAnErrorAndChangesNothing) {
  disk_faults.set_unreadable(path_, 0, fs::file_size(path_));
  EXPECT_THAT([&] { DiskStore{directory_}; }, throws_message("consensus.log: Input/output error"));
  EXPECT_THAT([&] { replace_unreadable_file(path_); }, throws_message("Input/output error"));
  disk_faults.clear_faults();
  EXPECT_EQ(DiskStore(directory_).take_loaded_state().get_last_entry().index, 20);
}

TEST_F(LogFaultTest, ABlockedDiskDelaysOnlyTheDurability) {
  {
    DiskStore store(directory_);
    disk_faults.is_blocked = true;
    store.submit_write(1, make_write(21));
    while (disk_faults.blocked_call_count == 0) std::this_thread::yield();
    store.submit_write(2, make_write(22));
    EXPECT_EQ(store.collect_durable_sequence(), 0);
    disk_faults.is_blocked = false;
  }
  EXPECT_EQ(load_log_file(directory_).state.get_last_entry().index, 22);
}

TEST_F(LogFaultTest, AReplacedFileHasZerosOnlyForTheUnreadableSector) {
  Bytes expected = read_file_content(path_).bytes;
  EXPECT_FALSE(replace_unreadable_file(path_));
  disk_faults.set_unreadable(path_, DiskFaults::kSectorBytes + 10, 1);
  EXPECT_TRUE(replace_unreadable_file(path_));
  std::fill_n(&expected[DiskFaults::kSectorBytes], DiskFaults::kSectorBytes, 0);
  EXPECT_EQ(read_file_content(path_).bytes, expected);
  EXPECT_EQ(read_file_content(damaged_path_).unreadable_bytes, DiskFaults::kSectorBytes);
}

TEST_F(LogFaultTest, ASendersStateSurvivesAnyUnreadableSector) {
  const Bytes state{1, 2, 3};
  for (std::uint64_t offset = 0; offset < StateFile::kFileBytes;
       offset += DiskFaults::kSectorBytes) {
    const fs::path path = directory_ / std::to_string(offset);
    StateFile(path).store_state(state);
    disk_faults.set_unreadable(path, offset);
    EXPECT_EQ(StateFile(path).load_state(), state);
    EXPECT_EQ(read_file_content(path).unreadable_bytes, 0);
  }
}

TEST_F(LogFaultTest, AnEnlargedJournalKeepsBothSegments) {
  {
    const JournalFile file(directory_, 1000);
    RecordJournal records(file.get_memory());
    for (const Bytes& record : {Bytes{1}, Bytes{2}}) std::ignore = records.begin_segment(record);
  }
  const JournalFile file(directory_, 3000);
  ASSERT_EQ(file.get_memory().size(), 3000);
  const auto segments = RecordJournal(file.get_memory()).read_segments();
  ASSERT_EQ(segments.size(), 2);
  EXPECT_EQ(segments[0].at(0)[0], 1);
  EXPECT_EQ(segments[1].at(0)[0], 2);
}

TEST_F(LogFaultTest, AJournalKeepsItsReadableSectors) {
  const fs::path path = directory_ / JournalFile::kName;
  JournalFile(directory_, get_receiver_journal_bytes(kMaxSlotCount)).get_memory().back() = 7;
  disk_faults.set_unreadable(path, 0);
  EXPECT_EQ(JournalFile(directory_, get_receiver_journal_bytes(kMaxSlotCount)).get_memory().back(),
            7);
  EXPECT_EQ(read_file_content(path).unreadable_bytes, 0);
}

}  // namespace
}  // namespace tfb
