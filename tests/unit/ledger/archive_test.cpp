#include "ledger/archive.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "ledger/lost_ranges.h"
#include "ledger_fixture.h"
#include "support/disk_faults.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

// Run 8 starts at record 230 and run 9 at record 400. A segment has 100 records.
class ArchiveTest : public testing::Test {
 public:
  ArchiveTest() {
    records[230].event = RunChanged{{.run_id = 8}};
    records[400].event = RunChanged{{.run_id = 9}};
    write_store(directory, records, 100);
  }

  // Expects that exactly `range` is readable, and that no record is missing.
  void expect_records(const fs::path& data_directory, RecordRange range) const {
    const LedgerReader reader(get_ledger_directory(data_directory));
    const LedgerPage page = read_all_pages(reader, {{0, reader.get_end_index()}});
    EXPECT_THAT(page.missing, IsEmpty());
    ASSERT_EQ(page.records.size(), range.end - range.first);
    for (const IndexedRecord& entry : page.records) {
      EXPECT_EQ(encode(entry.record), encode(records.at(range.first++)));
    }
  }

  void expect_refusal(RunId run_id, const char* message) const {
    EXPECT_THAT([&] { archive_ledger(data, run_id, archive); },
                ThrowsMessage<std::runtime_error>(HasSubstr(message)));
    EXPECT_EQ(read_start_index(directory), 0U);
    EXPECT_TRUE(fs::exists(get_ledger_file_path(directory, 0, LedgerFileType::kSegment)));
  }

  TemporaryDirectory temporary;
  fs::path data = temporary.get_path() / "data";
  fs::path archive = temporary.get_path() / "archive";
  fs::path directory = get_ledger_directory(data);
  std::vector<LedgerRecord> records = make_records(450);
};

TEST_F(ArchiveTest, AGapThatNoPeerHasIsArchivedAsAGap) {
  fs::remove(get_ledger_file_path(directory, 100, LedgerFileType::kSegment));
  expect_refusal(8, "lacks the record with index=100");
  mark_ranges_lost(directory, {{100, 200}});
  const fs::path salvage_path = get_number_pair_path(directory, {0, UINT64_MAX}, "salvage");
  std::ofstream(salvage_path) << "unread";
  expect_refusal(8, "*.salvage");
  fs::remove(salvage_path);
  archive_ledger(data, 8, archive);
  expect_records(data, {230, records.size()});
  EXPECT_THAT(LedgerReader(get_ledger_directory(archive)).find_missing_ranges({0, 230}),
              testing::ElementsAre(RecordRange{100, 200}));
}

TEST_F(ArchiveTest, EveryRecordIsInAnArchiveOrInTheLedger) {
  EXPECT_EQ(archive_ledger(data, 8, archive), (RecordRange{0, 230}));
  EXPECT_TRUE(fs::exists(directory / "00000000000000000230.start"));
  expect_records(archive, {0, 300});
  expect_records(data, {230, 450});
  EXPECT_EQ(LedgerReader(directory).list_segments().size(), 3U);
  const fs::path second_archive = temporary.get_path() / "second";
  EXPECT_EQ(archive_ledger(data, 9, second_archive), (RecordRange{230, 400}));
  expect_records(second_archive, {230, 400});
  expect_records(data, {400, 450});
}

TEST_F(ArchiveTest, ReplayedRecordsStayArchived) {
  archive_ledger(data, 8, archive);
  write_store(directory, records, 100);
  EXPECT_EQ(LedgerReader(directory).list_segments().size(), 3U);
  expect_records(data, {230, 450});
}

TEST_F(ArchiveTest, FreesTheArchivedSegmentsOfADiskThatTakesNoNewFile) {
  fs::create_symlink("/dev/full", directory / "00000000000000000230.names");
  EXPECT_THAT([&] { archive_ledger(data, 8, archive); }, throws_message("No space left"));
  expect_records(archive, {0, 300});
  EXPECT_EQ(LedgerReader(directory).list_segments().front().range.first, 200U);
}

TEST_F(ArchiveTest, FullDiskWithoutAWholeArchivedSegmentLeavesNoCopyThatBlocksARepeat) {
  fs::remove_all(directory);
  write_store(directory, records, 300);
  fs::create_symlink("/dev/full", directory / "00000000000000000230.names");
  expect_refusal(8, "fill no whole segment");
  expect_records(data, {0, 450});
  EXPECT_EQ(archive_ledger(data, 9, archive), (RecordRange{0, 400}));
}

TEST_F(ArchiveTest, UnwritableLedgerLeavesNoCopyThatBlocksARepeat) {
  const fs::path marker = directory / "00000000000000000230.names";
  fs::create_symlink(directory / "absent" / "file", marker);
  expect_refusal(8, "nothing is changed");
  expect_records(data, {0, 450});
  fs::remove(marker);
  EXPECT_EQ(archive_ledger(data, 8, archive), (RecordRange{0, 230}));
}

// The command is killed after it has renamed the copy, and before it changes the replica's ledger.
class InterruptedArchiveTest : public ArchiveTest {
 public:
  void SetUp() override {
    const fs::path names_path = directory / "00000000000000000230.names";
    ASSERT_EQ(mkfifo(names_path.c_str(), 0600), 0);  // Opening it for writing blocks.
    const pid_t process_id = fork();
    ASSERT_GE(process_id, 0);
    if (process_id == 0) {
      EXPECT_NO_THROW(archive_ledger(data, 8, archive));
      _exit(1);
    }
    while (!fs::exists(get_ledger_directory(archive))) {
      ASSERT_EQ(waitpid(process_id, nullptr, WNOHANG), 0);
      std::this_thread::sleep_for(1ms);
    }
    kill(process_id, SIGKILL);
    waitpid(process_id, nullptr, 0);
    fs::remove(names_path);
  }
};

TEST_F(InterruptedArchiveTest, RepeatCompletesTheCommand) {
  expect_refusal(9, "exists");
  EXPECT_EQ(archive_ledger(data, 8, archive), (RecordRange{0, 230}));
  expect_records(archive, {0, 300});
  expect_records(data, {230, 450});
  EXPECT_THAT([&] { archive_ledger(data, 8, archive); }, throws_message("exists"));
}

TEST_F(InterruptedArchiveTest, RepeatRemovesTheSegmentsBelowAWrittenStartIndex) {
  write_start_index(directory, 230);
  EXPECT_EQ(archive_ledger(data, 8, archive), (RecordRange{0, 230}));
  expect_records(archive, {0, 300});
  expect_records(data, {230, 450});
  EXPECT_EQ(LedgerReader(directory).list_segments().size(), 3U);
}

// On a full disk, the command removes the segments before it writes the start index.
TEST_F(InterruptedArchiveTest, RepeatReadsTheRemovedSegmentsFromTheCopy) {
  fs::remove(get_ledger_file_path(directory, 0, LedgerFileType::kSegment));
  fs::remove(get_ledger_file_path(directory, 100, LedgerFileType::kSegment));
  EXPECT_THAT([&] { archive_ledger(data, 9, archive); }, throws_message("exists"));
  EXPECT_EQ(archive_ledger(data, 8, archive), (RecordRange{0, 230}));
  expect_records(archive, {0, 300});
  expect_records(data, {230, 450});
}

TEST_F(InterruptedArchiveTest, RepeatRefusesADamagedCopyOfARemovedSegment) {
  fs::remove(get_ledger_file_path(directory, 100, LedgerFileType::kSegment));
  std::fstream(get_ledger_file_path(get_ledger_directory(archive), 100, LedgerFileType::kSegment))
          .seekp(60)
      << "damage";
  expect_refusal(8, "index=100");
}

TEST_F(InterruptedArchiveTest, RepeatRefusesADamagedNamesFileInTheCopy) {
  std::fstream(get_ledger_directory(archive) / "00000000000000000000.names").seekp(kFileHeaderBytes)
      << "damage";
  expect_refusal(8, "0.names is damaged");
}

TEST_F(InterruptedArchiveTest, RepeatRefusesADamagedCopy) {
  fs::resize_file(
      get_ledger_file_path(get_ledger_directory(archive), 100, LedgerFileType::kSegment), 60);
  expect_refusal(8, "exists");
}

TEST_F(InterruptedArchiveTest, RepeatRefusesTheCopyOfAnotherLedger) {
  fs::remove_all(directory);
  records[150].unix_time += 1us;
  write_store(directory, records, 100);
  expect_refusal(8, "exists");
}

TEST_F(ArchiveTest, RefusesADamagedNamesFileUntilItIsRemoved) {
  archive_ledger(data, 8, temporary.get_path() / "first");
  const fs::path names_path = directory / "00000000000000000230.names";
  std::fstream(names_path).seekp(kFileHeaderBytes) << "damage";
  EXPECT_THAT([&] { archive_ledger(data, 9, archive); }, throws_message("230.names"));
  expect_records(data, {230, 450});
  fs::remove(names_path);
  EXPECT_EQ(archive_ledger(data, 9, archive), (RecordRange{230, 400}));
}

TEST_F(ArchiveTest, RemovesNothingIfAWrittenNamesFileIsUnreadable) {
  const DiskFaultScope fault_scope;
  const fs::path names_path = directory / "00000000000000000230.names";
  std::ofstream(names_path).close();
  disk_faults.set_unreadable(names_path, 0);
  expect_refusal(8, "230.names");
  disk_faults.clear_faults();
  EXPECT_EQ(archive_ledger(data, 8, archive), (RecordRange{0, 230}));
}

TEST_F(ArchiveTest, RepeatRestoresTheNamesFileOfTheCopy) {
  records[0].event = ReceiverRegistered{ReceiverId{3}, {}, {"r3"}};
  fs::remove_all(directory);
  write_store(directory, records, 100);
  archive_ledger(data, 8, temporary.get_path() / "first");
  // The archive of a duplicate, marked as pending, equals the copy of an interrupted command.
  const fs::path duplicate = temporary.get_path() / "duplicate";
  fs::copy(data, duplicate, fs::copy_options::recursive);
  archive_ledger(duplicate, 9, archive);
  const fs::path output_directory = get_ledger_directory(archive);
  std::ofstream(output_directory / "00000000000000000400.pending").close();
  const std::size_t name_count = read_archived_names(output_directory, 230).size();
  ASSERT_GT(name_count, 0U);
  ASSERT_TRUE(fs::remove(output_directory / "00000000000000000230.names"));
  ASSERT_EQ(archive_ledger(data, 9, archive), (RecordRange{230, 400}));
  EXPECT_EQ(read_archived_names(output_directory, 230).size(), name_count);
}

TEST_F(ArchiveTest, RefusesAnUnknownRun) { expect_refusal(7, "has no run 7"); }

TEST_F(ArchiveTest, RefusesToReplaceALedger) {
  archive = data;
  expect_refusal(8, "exists");
}

TEST_F(ArchiveTest, RefusesAGap) {
  fs::remove(get_ledger_file_path(directory, 100, LedgerFileType::kSegment));
  expect_refusal(8, "lacks the record with index=100");
}

TEST_F(ArchiveTest, RefusesADamagedSegment) {
  std::fstream(get_ledger_file_path(directory, 100, LedgerFileType::kSegment)).seekp(60)
      << "damage";
  expect_refusal(8, "index=100 is damaged");
}

}  // namespace
}  // namespace tfb
