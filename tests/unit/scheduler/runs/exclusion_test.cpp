#include "base/transport_tuning.h"
#include "run_fixture.h"

namespace tfb {
namespace {

class ExclusionTest : public RunTest {
 protected:
  void start_excluding_run(std::size_t sender_count) {
    start_run(sender_count);
    enable_auto_exclusion();
    advance_by(1s);
  }

  // Of 8 senders. Each attempt stalls on one piece, when only one other has arrived.
  void cut_paced_senders(std::size_t cut_count, bool is_order_rotated = false) {
    for (std::size_t index = 0; index < cut_count; ++index) sources_[index].has_cut_paths = true;
    change_report_ = [this, is_order_rotated](ReceiverReport& report) {
      for (SlotReport& slot : report.slots) {
        const auto arrived_id = static_cast<SenderId>(to_integer(report.receiver_id) % 8);
        const std::size_t index = is_order_rotated ? slot.key.frame_id : 0;
        slot.overdue_senders = {slot.missing_senders[index % slot.missing_senders.size()]};
        slot.missing_senders = get_state().get_senders(slot.key);
        if (!sources_[to_integer(arrived_id)].has_cut_paths)
          std::erase(slot.missing_senders, arrived_id);
      }
    };
  }

  // Call after cut_paced_senders. A receiver gives up a connection once its test has timed out.
  void answer_path_tests() {
    change_report_ = [this, change_slots = change_report_,
                      end_time = kNever](ReceiverReport& report) mutable {
      change_slots(report);
      if (get_state().path_test.position > 0) end_time = std::min(end_time, now_ + kSynTimeout);
      for (std::size_t index = 0; index < sources_.size() && now_ >= end_time; ++index) {
        if (sources_[index].has_cut_paths)
          report.disconnected_senders.push_back(static_cast<SenderId>(index));
      }
    };
  }

  std::vector<int> list_excluded_senders() const {
    std::vector<int> indexes;
    for (int index = 0; index < std::ssize(sources_); ++index) {
      if (!get_run().contains_sender(static_cast<SenderId>(index))) indexes.push_back(index);
    }
    return indexes;
  }
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ExclusionTest, SenderThatSkipsSomeFramesStaysBesideADeadOne) {
  start_excluding_run(6);
  sources_[1].skip_period = 10;
  sources_[5].is_up = false;
  advance_by(8s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(5));
}

TEST_F(ExclusionTest, EndOfASharedOutageExcludesNobody) {
  start_excluding_run(8);
  for (std::size_t index = 0; index < 6; ++index) sources_[index].is_up = false;
  advance_by(5s);
  for (std::size_t index = 0; index < 6; ++index) {
    sources_[index].is_up = true;
    advance_by(200ms);
  }
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, BacklogOfAnOutageOfAllSendersDoesNotCountAgainstTheLastToReturn) {
  start_run(4);
  enable_auto_exclusion(2s);
  advance_by(1s);
  for (Source& source : sources_) source.is_up = false;
  advance_by(5s);
  for (const int index : {0, 1, 2}) sources_[index].is_up = true;
  advance_by(800ms);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, CutDataPathsAreTimedWhileOnlyOneAttemptIsOpen) {
  start_run(4);
  enable_auto_exclusion(20s);
  advance_by(1s);
  sources_[2].has_cut_paths = true;
  advance_by(22s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, ReadoutThatSkipsWhileTheOthersAreSilentStays) {
  start_excluding_run(4);
  for (Source& source : sources_) source.is_publishing = false;
  sources_[0] = {.skip_period = 1};
  advance_by(10s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, ReadoutsThatAllSkipStay) {
  start_excluding_run(4);
  for (Source& source : sources_) source.skip_period = 1;
  advance_by(10s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, FullBufferIsNoFaultOfTheSender) {
  start_excluding_run(4);
  sources_[0].is_overflowing = true;
  advance_by(10s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, OfTwoReadoutsWithDifferentIdsNeitherIsExcluded) {
  start_excluding_run(2);
  sources_[0].id_offset = 400;
  advance_by(10s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, ReadoutThatIsAheadOfTheMajorityIsExcluded) {
  start_excluding_run(3);
  sources_[0].id_offset = 400;
  const TimePoint end_time = now_ + 4s;
  while (now_ < end_time && list_excluded_senders().empty()) advance_by(1ms);
  const FrameId end_of_early_ids = next_frame_id_ + sources_[0].id_offset;
  advance_by(end_time - now_);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(0));
  expect_building(5s);
  ASSERT_LT(end_of_early_ids, next_frame_id_);
}

TEST_F(ExclusionTest, RunBuildsTheIdsThatAnExcludedReadoutHasJumpedTo) {
  start_run(4);
  advance_by(1s);
  for (int count = 0; count < 500; ++count) {
    sources_[3].id_offset += 99;
    advance_by(kFramePeriod);
  }
  execute_request(ContinueRunRequest{.excluded_patterns = {"3"}, .keeps_run_id = true});
  expect_building(10s);
  EXPECT_GT(
      get_state().partitions[0].counters.discard_counts[to_integer(DiscardCause::kOutsideRun)], 0);
}

TEST_F(ExclusionTest, FramesThatMostReadoutsPublishLateAreDroppedAtTheDropAge) {
  start_run(3);
  advance_by(1s);
  sources_[1].is_publishing = sources_[2].is_publishing = false;
  advance_by(1s);
  sources_[1].is_publishing = sources_[2].is_publishing = true;
  sources_[1].id_offset = sources_[2].id_offset = -100;
  // The two fall further behind.
  for (int count = 0; count < 300; ++count) {
    advance_by(kFramePeriod);
    for (Source* source : {&sources_[1], &sources_[2]}) {
      source->is_publishing = count % 2 == 0;
      source->id_offset -= count % 2;
    }
  }
  const FrameId frame_id = next_frame_id_;
  advance_by(1800ms);
  EXPECT_EQ(get_state().history.find_outcome({kRunId, frame_id}), Outcome::kMissingPiece);
}

TEST_F(ExclusionTest, RestartBuildsTheIdsThatTheExcludedReadoutHasPublishedTooEarly) {
  start_run(3);
  advance_by(1s);
  sources_[0].id_offset = 400;
  advance_by(3s);
  ASSERT_EQ(exclude_sender(0).status, CommandStatus::kDone);
  advance_by(1s);
  expect_building();
}

TEST_F(ExclusionTest, SenderWithoutDataPathsIsExcluded) {
  start_excluding_run(4);
  sources_[2].has_cut_paths = true;
  advance_by(2900ms);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
  advance_by(3s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, PiecesThatAreStillPacedDoNotHideACutDataPath) {
  start_excluding_run(4);
  sources_[2].has_cut_paths = true;
  change_report_ = [&](ReceiverReport& report) {
    if (next_frame_id_ % 50 < 10) return;  // The other pieces have arrived.
    for (SlotReport& slot : report.slots)
      slot.overdue_senders = std::exchange(slot.missing_senders, get_run().senders);
  };
  advance_by(4s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, SharedCutOfPacedPiecesExcludesNobody) {
  start_excluding_run(8);
  for (std::size_t index = 0; index < 5; ++index) sources_[index].has_cut_paths = true;
  change_report_ = [](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) slot.overdue_senders = {slot.missing_senders.front()};
  };
  advance_by(10s);
  for (auto source = sources_.rbegin(); source != sources_.rend(); ++source) {
    source->has_cut_paths = false;
    advance_by(200ms);
  }
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, CutMinorityIsExcludedAlthoughEveryAttemptStallsEarly) {
  start_excluding_run(8);
  cut_paced_senders(3);
  advance_by(20s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(0, 1, 2));
}

TEST_F(ExclusionTest, CutMajorityIsNotExcludedAlthoughTheOthersDeliver) {
  start_excluding_run(8);
  cut_paced_senders(5);
  advance_by(20s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, CutSendersOfPacedFramesAreExcludedTogether) {
  start_excluding_run(8);
  cut_paced_senders(3, /*is_order_rotated=*/true);
  advance_by(5s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(0, 1, 2));
}

TEST_F(ExclusionTest, SharedCutAfterASingleOneExcludesNobody) {
  start_excluding_run(8);
  for (const auto& [cut_count, is_order_rotated] :
       {std::pair<std::size_t, bool>{8, false}, {8, true}, {5, true}}) {
    cut_paced_senders(1, is_order_rotated);
    advance_by(get_timing().frame_deadline);
    cut_paced_senders(cut_count, is_order_rotated);
    advance_by(15s);
    // The first sender's time begins again after the shared fault.
    for (std::size_t index = 1; index < cut_count; ++index) sources_[index].has_cut_paths = false;
    advance_by(get_timing().frame_deadline);
    sources_[0].has_cut_paths = false;
    advance_by(5s);
    ASSERT_THAT(list_excluded_senders(), IsEmpty()) << cut_count << " " << is_order_rotated;
  }
}

TEST_F(ExclusionTest, PiecesThatArrivedBeforeASharedCutDoNotCountDuringIt) {
  start_excluding_run(8);
  sources_[0].has_cut_paths = true;
  advance_by(2500ms);
  const LogPosition cut_position = get_state().position;
  for (Source& source : sources_) source.has_cut_paths = true;
  change_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (to_integer(slot.attempt) <= cut_position) slot.missing_senders = {SenderId{0}};
    }
  };
  advance_by(10s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, PathTestFindsTheCutSendersThatAreNeverOverdueFirst) {
  start_excluding_run(8);
  cut_paced_senders(3);
  answer_path_tests();
  advance_by(5s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(0, 1, 2));
  EXPECT_EQ(get_run().sender_set_index, 1);
}

TEST_F(ExclusionTest, MajorityThatFailsThePathTestIsNotExcluded) {
  start_excluding_run(8);
  cut_paced_senders(1);
  advance_by(1s);
  cut_paced_senders(5);
  answer_path_tests();
  advance_by(10s);
  ASSERT_GT(get_state().path_test.position, 0);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, SenderThatStaysCutAfterASharedCutIsExcluded) {
  start_excluding_run(8);
  cut_paced_senders(8, /*is_order_rotated=*/true);
  advance_by(10s);
  for (std::size_t index = 1; index < 8; ++index) sources_[index].has_cut_paths = false;
  advance_by(10s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(0));
}

TEST_F(ExclusionTest, CutSenderIsExcludedIfAttemptsEndBeforeAnyPieceIsComplete) {
  start_excluding_run(4);
  sources_[2].has_cut_paths = true;
  change_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      slot.overdue_senders = std::exchange(slot.missing_senders, get_run().senders);
      slot.progressing_senders = {SenderId{0}, SenderId{1}, SenderId{3}};
    }
  };
  advance_by(4s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, SenderWithoutDataPathsIsExcludedIfFramesComeInBursts) {
  start_excluding_run(4);
  sources_[2].has_cut_paths = true;
  advance_by(kFramePeriod);
  pause_detector(10s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
  for (int burst = 0; burst < 2; ++burst) {
    advance_by(500ms);
    pause_detector(5s);
  }
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, CutPathsOfTheOnlyReceiversThatAreNotFullExcludeNobody) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/12);
  enable_auto_exclusion();
  is_reconstruction_stalled_ = true;
  silent_receivers_ = {ReceiverId{0}, ReceiverId{1}};
  advance_by(2s);
  // Only these two get attempts from now on.
  silent_receivers_.clear();
  sources_[2].has_cut_paths = true;
  change_report_ = [](ReceiverReport& report) {
    if (to_integer(report.receiver_id) >= 2) report.slots.clear();
  };
  advance_by(8s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, DeadSenderIsExcludedIfFramesComeInBursts) {
  start_excluding_run(4);
  sources_[2].is_up = false;
  for (int burst = 0; burst < 3; ++burst) {
    advance_by(1s);
    pause_detector(2s);
  }
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, PauseOfTheDetectorDoesNotCountAsFailure) {
  start_excluding_run(4);
  sources_[2].is_publishing = false;
  for (int burst = 0; burst < 2; ++burst) {
    advance_by(kFramePeriod);
    pause_detector(10s);
  }
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, OneOmittedFrameBeforeAPauseExcludesNobody) {
  start_run(4);
  enable_auto_exclusion(1s);
  advance_by(1s);
  sources_[2].is_publishing = false;
  advance_by(kFramePeriod);
  pause_detector(3s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, ShortOmissionBeforeAPauseExcludesNobody) {
  start_run(4);
  enable_auto_exclusion(1s);
  advance_by(1s);
  sources_[2].is_publishing = false;
  advance_by(200ms);
  pause_detector(3s);
  EXPECT_THAT(list_excluded_senders(), IsEmpty());
}

TEST_F(ExclusionTest, HealedDataPathsStopCountingWhileADeadSenderPreventsAttempts) {
  start_excluding_run(6);
  sources_[1].has_cut_paths = true;
  advance_by(300ms);
  sources_[2].is_up = false;
  advance_by(1800ms);
  sources_[1].has_cut_paths = false;
  advance_by(5s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(2));
}

TEST_F(ExclusionTest, LastDropsOfTheOldRunNameTheSenderWithoutDataPaths) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/400);
  advance_by(1s);
  sources_[2].has_cut_paths = true;
  change_report_ = [](ReceiverReport& report) { report.disconnected_senders = {SenderId{2}}; };
  advance_by(8s);
  ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  named_senders_.clear();
  pause_detector(2s);
  EXPECT_THAT(named_senders_, ElementsAre(SenderId{2}));
}

TEST_F(ExclusionTest, ExclusionDoesNotFixAnOpenStartAtItsLowerBound) {
  start_run(2, /*is_start_open=*/true);
  enable_auto_exclusion(1s);
  next_frame_id_ = kFarFrameId;
  sources_[1].is_publishing = false;
  advance_by(2s);
  EXPECT_THAT(list_excluded_senders(), ElementsAre(1));
  EXPECT_GE(get_run().first_frame_id, kFarFrameId);
  expect_building(2s);
  EXPECT_EQ(get_state().history.find_outcome({kRunId, 0}), std::nullopt);
}

TEST_F(ExclusionTest, AttemptsThatWaitForTheExcludedSenderYieldTheirSlots) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/20);
  advance_by(1s);
  sources_[3].is_up = false;
  advance_by(800ms);
  ASSERT_EQ(exclude_sender(3).status, CommandStatus::kDone);
  EXPECT_LT(get_run().first_frame_id, next_frame_id_);
  expect_building();
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 0);
}

}  // namespace
}  // namespace tfb
