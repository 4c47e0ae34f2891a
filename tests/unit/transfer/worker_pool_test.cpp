#include "transfer/worker_pool.h"

#include <gtest/gtest.h>

#include "transfer/loop_budget.h"

namespace tfb {
namespace {

struct CountingJob final : Job {
  void run_job() override { ++run_count; }
  void finish_job() override { ++finish_count; }

  int run_count = 0;
  int finish_count = 0;
};

TEST(WorkerPoolTest, FinishesEveryJobOfABatchWhoseLastJobIsWithdrawn) {
  EventLoop loop;
  std::vector<CountingJob> jobs(16);
  WorkerPool pool(loop, 4);
  for (int round = 1; round <= 200; ++round) {
    for (CountingJob& job : jobs) pool.queue_job(job, round % 2 == 0 ? 1000 : 68'000);
    pool.start_jobs();
    pool.withdraw_job(jobs.back());
    const TimePoint deadline = loop.get_time() + 60s;
    for (const CountingJob& job : std::span(jobs).first(jobs.size() - 1)) {
      while (job.finish_count < round && loop.get_time() < deadline) loop.run_once(deadline);
      ASSERT_EQ(job.finish_count, round);
      ASSERT_EQ(job.run_count, round);
    }
  }
  EXPECT_EQ(jobs.back().finish_count, 0);
}

TEST(LoopBudgetTest, HasTimeOnlyWhileTheLoopIsPartlyIdle) {
  LoopBudget budget;
  TimePoint now{1h};
  Duration idle_duration = 1h;
  const auto run_rounds = [&](Duration idle_per_round) {
    for (int round = 0; round < 100; ++round) {
      budget.advance_time(now += 1ms, idle_duration += idle_per_round);
    }
    return budget.has_time();
  };
  EXPECT_TRUE(run_rounds(250us));
  EXPECT_FALSE(run_rounds(50us));
  EXPECT_TRUE(run_rounds(250us));
}

}  // namespace
}  // namespace tfb
