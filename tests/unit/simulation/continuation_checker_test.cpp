#include <gtest/gtest.h>

#include "ledger_checker.h"
#include "process.h"

namespace tfb::simulation {
namespace {

class UnusedHost : public Host {
 public:
  using Host::Host;
  void wipe_disk() override {}
  void restore_disk_copy() override {}
  void save_disk_copy() override {}

 private:
  std::unique_ptr<Process> create_process() override { return nullptr; }
  void handle_power_loss() override {}
};

// A run with the frame ids [10, 100) is stopped by a command, and then continued.
void check_continuation(const std::string& stop_description, FrameId boundary) {
  Environment environment(1, TraceLevel::kNone);
  const Scenario scenario;
  History history;
  const std::vector senders{SenderId{0}};
  const std::vector<LedgerRecord> records{
      {{}, RunChanged{{1, RunState::kRunning, 10, {}, senders}}},
      {{}, OperatorCommandLogged{stop_description}},
      {{}, RunChanged{{1, RunState::kStopping, 10, 100, senders}}},
      {{}, RunContinued{1, {2, RunState::kRunning, boundary, {}, senders}}}};
  LedgerChecker(environment, scenario, history)
      .check_records(UnusedHost(environment, "replica", 0s), 0, records);
}

// `key` is assigned while the second run of a series has the frame ids from 100 on.
void check_assignment(FrameKey key) {
  Environment environment(1, TraceLevel::kNone);
  Scenario scenario;
  scenario.receivers.resize(1);
  History history;
  history.receivers.resize(1);
  history.receiver_indexes[ReceiverId{0}] = 0;
  history.credit_limits[Incarnation{}] = 1;
  const std::vector senders{SenderId{0}};
  const RunId run_id = get_first_run_id(1);
  const std::vector<LedgerRecord> records{
      {{}, RunChanged{{run_id, RunState::kRunning, 10, {}, senders}}},
      {{}, RunChanged{{run_id, RunState::kStopping, 10, 100, senders}}},
      {{}, RunChanged{{run_id + 1, RunState::kRunning, 100, {}, senders}}},
      {{}, FrameAssigned{.key = key, .attempt = AttemptId{1}, .number = 1}}};
  LedgerChecker checker(environment, scenario, history);
  checker.on_assignment = [](std::size_t, const FrameAssigned&) {};
  checker.check_records(UnusedHost(environment, "replica", 0s), 0, records);
}

TEST(ContinuationCheckerTest, AcceptsAnAssignmentOnlyInTheRunThatHasTheFrameId) {
  const RunId run_id = get_first_run_id(1);
  EXPECT_NO_THROW(check_assignment({run_id, 99}));
  EXPECT_NO_THROW(check_assignment({run_id + 1, 100}));
  EXPECT_THROW(check_assignment({run_id, 100}), Violation);
  EXPECT_THROW(check_assignment({run_id + 1, 99}), Violation);
}

TEST(ContinuationCheckerTest, AcceptsABoundaryOnlyWithinAPlannedRange) {
  EXPECT_NO_THROW(check_continuation("plan end", 99));
  EXPECT_THROW(check_continuation("plan end", 100), Violation);
  EXPECT_THROW(check_continuation("plan end", 9), Violation);
}

TEST(ContinuationCheckerTest, RefusesAnyBoundaryAfterAFinalStop) {
  EXPECT_THROW(check_continuation(describe_final_stop(1), 99), Violation);
}

}  // namespace
}  // namespace tfb::simulation
