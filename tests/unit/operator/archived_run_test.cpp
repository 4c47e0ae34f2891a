// Queries on a ledger and its archive, when the records of two runs overlap.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include "ledger/archive.h"
#include "ledger/store.h"
#include "operator/client/errors.h"
#include "operator/client/ledger_session.h"
#include "operator/reports/sender_report.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// Run 2 continues run 1 at frame 1, in the format of release 0.1.0: no run has a sender list. The
// stop of run 1 and the release of its frame are several segments later.
class ArchivedRunTest : public testing::Test {
 public:
  ArchivedRunTest() {
    add_event(SenderRegistered{SenderId{0}, {}, {"first"}});
    add_event(ReceiverRegistered{ReceiverId{0}, {}, {"proc"}});
    add_event(RunChanged{{1, RunState::kRunning, 0}});
    add_event(FrameSaved{{1, 0}});
    add_event(RunChanged{{1, RunState::kStopping, 0, 1}});
    RunInfo next_run{2, RunState::kRunning, 1};
    next_run.senders = {SenderId{0}};
    add_event(RunChanged{next_run});
    add_frames_of_run_2();
    add_event(RunChanged{{1, RunState::kStopped, 0, 1}});
    add_frames_of_run_2();
  }

  void add_event(LedgerEvent event) { records.push_back({1s, std::move(event)}); }

  void add_frames_of_run_2() {
    for (int index = 0; index < 20; ++index) add_event(FrameSaved{{2, records.size()}});
  }

  void write_ledger() const {
    LedgerStore store(get_ledger_directory(data), 10);
    for (std::size_t index = 0; index < records.size(); ++index) {
      store.write_records(index, std::span(records).subspan(index, 1));
    }
    store.sync_segments();
    store.seal_segments();
  }

  void finish_run_1() {
    add_event(FrameReleased{{1, 0}});
    add_event(SendersListed{{{SenderId{0}, "second"}}});
    add_frames_of_run_2();
    write_ledger();
  }

  std::vector<std::string> list_senders_of_run_2() const {
    NodeDirectory nodes;
    LedgerSession ledger = open_stored_ledger(data);
    ledger.translate_ids_into(nodes);
    std::vector<SenderId> ids;
    for (const auto& [piece_id, id] : ledger.find_run_senders(2).sender_ids) ids.push_back(id);
    return nodes.get_names(ids);
  }

  TemporaryDirectory temporary;
  fs::path data = temporary.get_path() / "data";
  fs::path archive = temporary.get_path() / "archive";
  std::vector<LedgerRecord> records;
};

TEST_F(ArchivedRunTest, RunThatInheritsASavedFrameKeepsItsPredecessor) {
  add_event(FramesInherited{2, {500, 500}, Outcome::kSaved, 1});
  finish_run_1();
  EXPECT_THAT([&] { archive_ledger(data, 2, archive); }, throws_message("frame 500 in run 1"));
}

TEST_F(ArchivedRunTest, EachRunIsWholeInOnePlaceAndRefusedInTheOther) {
  finish_run_1();
  archive_ledger(data, 2, archive);
  LedgerSession archived = open_stored_ledger(archive);
  const RunInfo run = archived.find_run({});
  const Json report = describe_run_account(make_run_account(run, archived.summarize_run(1)), {});
  EXPECT_EQ(run.run_id, 1U);
  EXPECT_EQ(report["is_final"], true);
  EXPECT_EQ(report["reconstructed"], 1);
  EXPECT_THAT([&] { archived.find_run(2); }, throws_message("not in this archive"));
  LedgerSession remaining = open_stored_ledger(data);
  EXPECT_EQ(remaining.find_run({}).run_id, 2U);
  EXPECT_THAT([&] { remaining.find_run(1); }, throws_message("are archived"));
  EXPECT_THROW(remaining.require_run(1), OperatorError);
}

TEST_F(ArchivedRunTest, ARunWithPendingFramesIsNotArchived) {
  write_ledger();
  EXPECT_THAT([&] { archive_ledger(data, 2, archive); }, throws_message("run 1 has pending"));
  EXPECT_EQ(open_stored_ledger(data).find_run(1).run_id, 1U);
}

TEST_F(ArchivedRunTest, TheStopOfAnArchivedRunIsNoBoundary) {
  finish_run_1();
  archive_ledger(data, 2, archive);
  EXPECT_THAT([&] { archive_ledger(data, 1, temporary.get_path() / "second"); },
              throws_message("has no run 1"));
  EXPECT_EQ(open_stored_ledger(data).find_run(2).run_id, 2U);
}

TEST_F(ArchivedRunTest, ArchivedRegistrationsStillNameTheNodes) {
  finish_run_1();
  archive_ledger(data, 2, archive);
  EXPECT_THAT(list_senders_of_run_2(), ElementsAre("first"));
  NodeDirectory nodes;
  open_stored_ledger(data).add_registrations(nodes);
  EXPECT_EQ(nodes.get_name(ReceiverId{0}), "proc");
}

TEST_F(ArchivedRunTest, ASenderWhoseRegistrationIsGoneGetsNoOtherName) {
  finish_run_1();
  write_start_index(get_ledger_directory(data), 5);
  EXPECT_THAT(list_senders_of_run_2(), ElementsAre("sender#0"));
}

TEST_F(ArchivedRunTest, AFailedCopyIsNoArchiveAndCanBeRepeated) {
  finish_run_1();
  ChildProcess failing_copy([&] {
    const rlimit limit{100, 100};
    setrlimit(RLIMIT_FSIZE, &limit);
    archive_ledger(data, 2, archive);
  });
  EXPECT_EQ(WTERMSIG(failing_copy.wait_for_status()), SIGXFSZ);
  EXPECT_THROW(open_stored_ledger(archive), ConfigError);
  archive_ledger(data, 2, archive);
  EXPECT_EQ(open_stored_ledger(archive).find_run(1).state, RunState::kStopped);
}

}  // namespace
}  // namespace tfb
