#include "scheduler/health/save_history.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

using testing::ElementsAre;

class SaveHistoryTest : public testing::Test {
 protected:
  void apply_save(std::chrono::microseconds unix_time, bool is_new_term = false) {
    history_.record_entry(unix_time, is_new_term, now_);
    history_.record_save(ReceiverId{0});
  }

  std::vector<Duration> list_ages() const {
    std::vector<Duration> ages;
    for (const SaveHistory::Save& save : history_.list_saves()) ages.push_back(now_ - save.time);
    return ages;
  }

  TimePoint now_{1h};
  SaveHistory history_;
};

TEST_F(SaveHistoryTest, ReplayKeepsTheIntervalsOfOneWindow) {
  for (const auto time : {0s, 25s, 50s, 75s, 100s}) apply_save(1000h + time);
  EXPECT_THAT(list_ages(), ElementsAre(75s, 50s, 25s, 0s));
}

TEST_F(SaveHistoryTest, AnotherLeadersClockAndABackwardStepAddNoTime) {
  apply_save(1000h);
  now_ += 1s;
  apply_save(2000h, /*is_new_term=*/true);
  apply_save(500h);
  apply_save(500h + 2s);
  EXPECT_THAT(list_ages(), ElementsAre(3s, 2s, 2s, 0s));
}

}  // namespace
}  // namespace tfb
