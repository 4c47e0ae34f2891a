// A forced recovery whose lost decisions have many unreleased frames, and scattered drops.
#include "base/codec.h"
#include "forked_log.h"
#include "scheduler/replica.h"

namespace tfb {
namespace {

constexpr FrameId kFrameCount = 60'000;

// Every odd frame is dropped.
HistorySummary create_lost_summary(const ForkedLog& log) {
  HistorySummary summary = log.summary;
  for (FrameId index = 0; index < kFrameCount; ++index) {
    const FrameSaved save{.key = {kRunId, 2 * index},
                          .payload_bytes = 100,
                          .frame_digest = FrameDigest{UINT64_MAX - index}};
    const FramesDropped drop{kRunId, {2 * index + 1, 2 * index + 1}, Outcome::kMissingPiece};
    summary.apply_decisions({.position = summary.position + 1, .events = {save, drop}});
  }
  return summary;
}

// The history searches all its spans for each further one above its limit.
TEST_F(ForkedLogTest, RestorationKeepsTheHistoryWithinItsLimit) {
  const auto& spans = kept_.state.history.ranges.spans;
  for (const Command& command : kept_.plan_restoration({create_lost_summary(lost_)})) {
    Effects effects;
    ASSERT_TRUE(apply_command(kept_.state, command, effects));
    ASSERT_LE(spans.size(), OutcomeHistory::kMaxSpanCount + MergeSummary::kMaxItemCount);
  }
  EXPECT_EQ(kept_.state.frames.size(), kFrameCount);
  EXPECT_EQ(kept_.state.history.ranges.find_first_hole({kRunId, 0}), 2 * kFrameCount);
  EXPECT_EQ(kept_.find_outcome(2 * kFrameCount - 1), Outcome::kMissingPiece);
}

// One replica with the kept log, and one sender that has followed the lost one.
class LargeRestorationTest : public ForkedLogTest, ReplicaOutput {
 protected:
  StoredConsensusState create_forced_log() const {
    StoredConsensusState log{
        .metadata = {.term = 1},
        .snapshot = {{1, 1}, {{make_raft_id(0, 1), true}}, encode(kept_.state)}};
    prepare_forced_recovery(log);
    return log;
  }

  void send_message(const NodeMessage& message) {
    const Bytes bytes = encode(message);
    max_message_bytes_ = std::max(max_message_bytes_, bytes.size());
    ASSERT_TRUE(replica_.receive_node_message(ConnectionId{1}, bytes, now_));
  }

  // The sender is slow: all its parts together take longer than the timeout for one.
  void run_step() {
    now_ += 1ms;
    if (request_ && now_ >= request_time_ + 100ms) {
      ASSERT_EQ(std::exchange(request_, {})->part_index, splitter_.get_next_part_index());
      send_message(splitter_.take_part());
    }
    replica_.advance_time(now_, {});
    replica_.complete_writes(written_sequence_, now_);
  }

  const HistorySummary summary_ = create_lost_summary(lost_);
  SummarySplitter splitter_{summary_};
  TimePoint now_{1h};
  std::optional<SummaryRequest> request_;
  TimePoint request_time_;
  std::size_t max_message_bytes_ = 0;
  std::uint64_t written_sequence_ = 0;
  std::vector<std::function<void()>> jobs_;
  std::size_t saved_count_ = 0;
  Replica replica_{{.consensus = {.replica_count = 1}, .senders = {{"a"}, {"b"}}},
                   create_forced_log(),
                   *this,
                   now_};

 private:
  void send_to_node(ConnectionId /*connection*/, ByteView bytes) override {
    const auto message = decode<SenderMessage>(bytes).value();
    if (!std::holds_alternative<SummaryRequest>(message)) return;
    request_ = std::get<SummaryRequest>(message);
    request_time_ = now_;
  }
  void send_to_replica(ReplicaIndex /*peer*/, ByteView /*message*/) override {}
  void write_storage(std::uint64_t sequence, StorageWrite /*write*/) override {
    written_sequence_ = sequence;
  }
  void append_to_ledger(std::uint64_t /*first_record_index*/,
                        std::span<const LedgerRecord> records) override {
    for (const LedgerRecord& record : records)
      saved_count_ += std::holds_alternative<FrameSaved>(record.event);
  }
  void run_in_background(std::function<void()> job) override { jobs_.push_back(std::move(job)); }
  void complete_command(std::uint64_t /*request_id*/, const CommandResult& /*result*/) override {}
};

TEST_F(LargeRestorationTest, SummaryPlanAndLeaderCopyEachTakeSeveralSteps) {
  send_message(SubscribeSender{
      .knowledge = {.position = summary_.position, .epoch_id = summary_.lineage.epoch_id}});
  const TimePoint deadline = now_ + 10s;
  while (jobs_.empty() && now_ < deadline) run_step();
  ASSERT_EQ(jobs_.size(), 1);
  EXPECT_LT(max_message_bytes_, 400'000);
  for (int step = 0; step < 2000; ++step) run_step();
  EXPECT_TRUE(replica_.is_leader());
  EXPECT_EQ(saved_count_, 0);

  jobs_.front()();
  while (replica_.get_recovery_wait_reason() != RecoveryWaitReason::kNone && now_ < deadline)
    run_step();
  ASSERT_EQ(saved_count_, kFrameCount);
  std::size_t copy_step_count = 0;
  for (run_step(); replica_.get_next_deadline() <= now_ && copy_step_count < 100; run_step())
    ++copy_step_count;
  EXPECT_GE(copy_step_count, kFrameCount / StateCopier::kSliceFrameCount - 1);
  EXPECT_LT(copy_step_count, 100);
}

class ManyLostRunsTest : public ForkedLogTest {
 protected:
  // Each run has three released frames, of which the kept log knows none.
  void lose_runs(RunId run_count) {
    for (RunId run_id = kRunId; run_id < kRunId + run_count; ++run_id) {
      if (run_id != kRunId) lost_.start_run(run_id);
      for (FrameId frame_id = 0; frame_id < 3; ++frame_id) {
        lost_.save_frame(frame_id);
        lost_.release_frame({run_id, frame_id});
      }
      lost_.stop_run(3);
    }
  }

  std::optional<RunId> find_max_omitted_run_id() const {
    for (const LedgerEvent& event : kept_.events) {
      if (const auto* record = std::get_if<RestorationBegun>(&event))
        return record->max_omitted_run_id;
    }
    return std::nullopt;
  }

  void expect_whole_run(RunId run_id) const {
    const RunHistory::Entry* entry = kept_.state.run_history.find_entry(run_id);
    ASSERT_NE(entry, nullptr) << run_id;
    EXPECT_EQ(entry->run.end_frame_id, 3) << run_id;
    EXPECT_EQ(kept_.find_outcome(2, run_id), Outcome::kSaved) << run_id;
  }
};

TEST_F(ManyLostRunsTest, EveryRunOfTheCatalogIsRestored) {
  constexpr RunId kRunCount = 100;
  lose_runs(kRunCount);
  kept_.restore_decisions({lost_.summary});
  for (RunId run_id = kRunId; run_id < kRunId + kRunCount; ++run_id) expect_whole_run(run_id);
  EXPECT_EQ(find_max_omitted_run_id(), 0);
}

TEST_F(ManyLostRunsTest, ActiveRunGetsItsOutcomesWithoutADescriptorInTheSummary) {
  lose_runs(3);
  lost_.summary.remove_old_runs(1);
  kept_.restore_decisions({lost_.summary});
  expect_whole_run(kRunId);
  EXPECT_EQ(find_max_omitted_run_id(), kRunId + 1);
}

TEST_F(ManyLostRunsTest, RunsBeforeTheCatalogAreRecordedAsOmittedAndKeepTheirIds) {
  lose_runs(RunCatalog::kMaxRunCount + 10);
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(find_max_omitted_run_id(), kRunId + 9);
  EXPECT_TRUE(kept_.state.run_catalog.has_started(kRunId + 9));
  expect_whole_run(kRunId + 10);
}

}  // namespace
}  // namespace tfb
