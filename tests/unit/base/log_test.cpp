#include <deque>
#include <thread>

#include "base/line_format.h"
#include "base/rate_limiter.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

TEST(LogTest, QuotesValuesThatCouldForgeAFieldOrALine) {
  std::string line;
  for (const char* value : {"plain-1.2:3", "", "a b=c", "a\"\nlevel=error"}) {
    append_log_field({"key", value}, line);
  }
  EXPECT_EQ(line, R"( key=plain-1.2:3 key="" key="a b=c" key="a\"\nlevel=error")");
}

TEST(LogTest, RateLimiterAllowsABurstAndThenOneLineForEachPeriod) {
  RateLimiter limiter;
  const auto count_allowed = [&](Duration time) {
    int count = 0;
    while (limiter.try_acquire(TimePoint(time))) ++count;
    return count;
  };
  EXPECT_EQ(count_allowed(1h), RateLimiter::kBurstCount);
  EXPECT_EQ(count_allowed(1h + RateLimiter::kPeriod - 1ns), 0);
  EXPECT_EQ(count_allowed(1h + RateLimiter::kPeriod), 1);
  EXPECT_EQ(count_allowed(2h), RateLimiter::kBurstCount);
}

void log_until_suppressed() {
  start_logging("proc-1");
  for (int index = 0; index < 100; ++index) log_warning("repeated", {{"index", index}});
  std::this_thread::sleep_for(RateLimiter::kPeriod);
  log_warning("repeated", {{"index", "last"}});
  flush_log();
  _exit(0);
}

TEST(LogDeathTest, ReportsSuppressedLines) {
  EXPECT_EXIT(log_until_suppressed(), testing::ExitedWithCode(0),
              "^time=[-0-9]+T[:.0-9]+Z level=warning node=proc-1 event=repeated index=0\n.*"
              " suppressed_count=[0-9]+\n");
}

void log_to_full_pipe() {
  int descriptors[2];
  check_system_call(pipe(descriptors), "pipe");
  dup2(descriptors[1], STDERR_FILENO);
  alarm(30);
  start_logging("proc-1");
  std::deque<std::string> events;
  for (int index = 0; index < 2000; ++index) {
    log_info(events.emplace_back(std::to_string(index)), {{"text", std::string(1000, 'x')}});
  }
  flush_log();
  _exit(0);
}

TEST(LogDeathTest, NeverBlocksOnAFullPipe) {
  EXPECT_EXIT(log_to_full_pipe(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tfb
