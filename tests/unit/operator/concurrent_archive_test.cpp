// Archives of concurrent runs, and archives whose files are incomplete.
#include <gmock/gmock.h>

#include "ledger/archive.h"
#include "ledger/block_file.h"
#include "ledger/store.h"
#include "operator/client/ledger_session.h"
#include "operator/reports/run_list.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// Run 2 starts beside run 1, whose open start then moves. A segment has 10 records.
class ConcurrentArchiveTest : public testing::Test {
 public:
  ConcurrentArchiveTest() {
    start_run(1);
    start_run(2);
    change_run(1, RunState::kRunning);
    for (FrameId frame_id = 0; frame_id < 10; ++frame_id) {
      add_event(FrameSaved{{1, frame_id}});
      add_event(FrameReleased{{1, frame_id}});
    }
  }

  void add_event(LedgerEvent event) { records.push_back({1s, std::move(event)}); }

  void change_run(RunId run_id, RunState state) {
    RunInfo run{.run_id = run_id, .state = state, .senders = {SenderId{0}}};
    run.run_uid = RunUid{run_id};
    run.partition_index = static_cast<PartitionIndex>(run_id - 1);
    if (state != RunState::kRunning) run.end_frame_id = 10;
    add_event(RunChanged{run});
  }

  void start_run(RunId run_id) {
    change_run(run_id, RunState::kRunning);
    add_event(SendersListed{{{SenderId{0}, "sender"}}});
  }

  void write_ledger() const {
    LedgerStore store(get_ledger_directory(data), 10);
    for (std::size_t index = 0; index < records.size(); ++index)
      store.write_records(index, std::span(records).subspan(index, 1));
    store.sync_segments();
    store.seal_segments();
  }

  void archive_run_1() {
    change_run(1, RunState::kStopped);
    add_event(OperatorCommandLogged{"the last record"});
    write_ledger();
    archive_ledger(data, 2, archive);
  }

  static std::vector<RunId> list_run_ids(const fs::path& directory) {
    LedgerSession ledger = open_stored_ledger(directory);
    const Json report = describe_runs(ledger, NodeDirectory{}, 10);
    std::vector<RunId> run_ids;
    for (const Json& run : report["runs"]) run_ids.push_back(run["run_id"]);
    return run_ids;
  }

  std::uint64_t count_missing_records() const {
    LedgerSession ledger = open_stored_ledger(archive);
    ledger.read_run_records();
    return ledger.count_missing_records();
  }

  void remove_archive_files(const std::string& extension) const {
    for (const fs::directory_entry& entry : fs::directory_iterator(get_ledger_directory(archive))) {
      if (entry.path().extension() == extension) fs::remove(entry.path());
    }
  }

  fs::path get_last_segment() const {
    return get_ledger_file_path(get_ledger_directory(archive), 20, LedgerFileType::kSegment);
  }

  TemporaryDirectory temporary;
  fs::path data = temporary.get_path() / "data";
  fs::path archive = temporary.get_path() / "archive";
  fs::path second_archive = temporary.get_path() / "second";
  std::vector<LedgerRecord> records;
};

TEST_F(ConcurrentArchiveTest, RunBelongsToTheArchiveThatHasItsFirstRecord) {
  archive_run_1();
  EXPECT_THAT(list_run_ids(archive), ElementsAre(1));
  EXPECT_THAT(open_stored_ledger(archive).list_partial_runs(), ElementsAre(2));
  EXPECT_THAT(list_run_ids(data), ElementsAre(2));
  EXPECT_THAT([&] { open_stored_ledger(data).find_run(1); }, throws_message("are archived"));
  EXPECT_THAT([&] { archive_ledger(data, 1, second_archive); }, throws_message("has no run 1"));
}

TEST_F(ConcurrentArchiveTest, NextArchiveOmitsTheRunsOfThePreviousOne) {
  change_run(1, RunState::kStopped);
  change_run(2, RunState::kStopped);
  start_run(3);
  write_ledger();
  archive_ledger(data, 2, archive);
  archive_ledger(data, 3, second_archive);
  EXPECT_THAT(list_run_ids(second_archive), ElementsAre(2));
}

TEST_F(ConcurrentArchiveTest, MovedStartDoesNotMakeARunTheLatest) {
  change_run(2, RunState::kStopped);
  change_run(1, RunState::kStopped);
  write_ledger();
  EXPECT_EQ(open_stored_ledger(data).find_run({}).run_id, 2U);
}

TEST_F(ConcurrentArchiveTest, ProvisionalEndIsArchivedOnlyWithItsConfirmation) {
  add_event(RunEndChanged{1, /*is_provisional=*/true});
  change_run(1, RunState::kStopped);
  write_ledger();
  EXPECT_THAT([&] { archive_ledger(data, 2, archive); }, throws_message("a provisional end"));
  for (FrameId frame_id = 0; frame_id < 20; ++frame_id) add_event(FrameSaved{{2, frame_id}});
  add_event(RunEndChanged{1, /*is_provisional=*/false});
  write_ledger();
  archive_ledger(data, 2, archive);
  EXPECT_EQ(open_stored_ledger(archive).get_record_count(), records.size());
}

TEST_F(ConcurrentArchiveTest, LaterRunThatInheritsASavedFrameKeepsItsPredecessor) {
  start_run(3);
  add_event(FramesInherited{3, {9, 9}, Outcome::kSaved, 1});
  EXPECT_THAT([&] { archive_run_1(); }, throws_message("run 3 needs the records of frame 9"));
}

TEST_F(ConcurrentArchiveTest, EveryTruncationOfAnArchiveIsMissingRecords) {
  archive_run_1();
  EXPECT_EQ(count_missing_records(), 0U);
  for (auto size = fs::file_size(get_last_segment()); size-- > 0;) {
    fs::resize_file(get_last_segment(), size);
    ASSERT_GT(count_missing_records(), 0U) << size;
  }
  remove_archive_files(".segment");
  EXPECT_EQ(count_missing_records(), records.size());
}

TEST_F(ConcurrentArchiveTest, ArchiveWithoutAStoredCountNeedsTheStopOfEachRun) {
  archive_run_1();
  remove_archive_files(".range");
  EXPECT_EQ(count_missing_records(), 0U);
  fs::remove(get_last_segment());
  EXPECT_GT(count_missing_records(), 0U);
  remove_archive_files(".segment");
  EXPECT_GT(count_missing_records(), 0U);
}

TEST_F(ConcurrentArchiveTest, ArchiveWithoutAStoredCountNeedsEveryRelease) {
  records.pop_back();
  change_run(1, RunState::kStopped);
  add_event(FrameReleased{{1, 9}});
  write_ledger();
  archive_ledger(data, 2, archive);
  remove_archive_files(".range");
  remove_archive_files(".index");
  EXPECT_EQ(count_missing_records(), 0U);
  for (auto size = fs::file_size(get_last_segment()); size-- > 0;) {
    fs::resize_file(get_last_segment(), size);
    ASSERT_GT(count_missing_records(), 0U) << size;
  }
}

TEST_F(ConcurrentArchiveTest, ArchiveWithoutItsEndMarkerIsRefused) {
  archive_run_1();
  remove_archive_files(".end");
  EXPECT_THAT([&] { open_stored_ledger(archive); }, throws_message("is incomplete"));
}

TEST_F(ConcurrentArchiveTest, LossOfTheArchivedNamesIsReported) {
  change_run(2, RunState::kStopped);
  start_run(3);
  archive_run_1();
  archive_ledger(data, 3, second_archive);
  archive = second_archive;
  EXPECT_FALSE(open_stored_ledger(archive).lacks_archived_names());
  remove_archive_files(".names");
  EXPECT_TRUE(open_stored_ledger(archive).lacks_archived_names());
}

TEST_F(ConcurrentArchiveTest, OutputDirectoryIsOutsideTheLedger) {
  change_run(1, RunState::kStopped);
  write_ledger();
  const fs::path directory = get_ledger_directory(data);
  for (const fs::path& output : {fs::path(), directory, directory / "archive"})
    EXPECT_THROW(archive_ledger(data, 2, output), std::invalid_argument) << output;
}

}  // namespace
}  // namespace tfb
