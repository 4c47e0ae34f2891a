#include "scheduler/policy/save_sequencer.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

TEST(SaveSequencerTest, AFinishedAttemptWaitsOnlyForMuchOlderEarlyAttempts) {
  const TimePoint start_time{1h};
  SaveSequencer sequencer;
  sequencer.add_early_attempt(AttemptId{1}, start_time);
  sequencer.add_early_attempt(AttemptId{2}, start_time + 600ms);
  sequencer.add_early_attempt(AttemptId{3}, start_time + 601ms);
  sequencer.add_finished_attempt(AttemptId{2}, {1, 2}, start_time + 600ms);
  sequencer.add_finished_attempt(AttemptId{3}, {1, 3}, start_time + 601ms);
  sequencer.add_finished_attempt(AttemptId{4}, {1, 4}, start_time + 900ms);
  EXPECT_THAT(sequencer.take_due_attempts(600ms), ElementsAre(Key(AttemptId{2})));
  EXPECT_THAT(sequencer.take_due_attempts(600ms), IsEmpty());
  sequencer.remove_attempt(AttemptId{4});
  sequencer.remove_attempt(AttemptId{1});
  EXPECT_THAT(sequencer.take_due_attempts(600ms), ElementsAre(Key(AttemptId{3})));
}

}  // namespace
}  // namespace tfb
