// A replica tells a sender when the round trip through it has become slow.
#include "cluster_fixture.h"
#include "recorded_output.h"
#include "scheduler/distribution/decision_stream.h"

namespace tfb {
namespace {

constexpr TimePoint kStartTime{1h};

// In one second, in which each status answers the batch of `round_trip_time` ago.
std::size_t count_notices(Duration round_trip_time, Duration forwarding_delay) {
  const ClusterState state = make_running_cluster(1, {1});
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  stream.add_subscriber(ConnectionId{1}, {SenderId{0}});
  stream.set_forwarding_delay(forwarding_delay);
  for (TimePoint now = kStartTime; now < kStartTime + 1s; now += 10ms) {
    stream.record_status({.batch_timestamp = BatchPacer::create_timestamp(now - round_trip_time)},
                         now);
    stream.send_batches(1, now);
  }
  return std::ranges::count_if(output.messages, [](const SenderMessage& message) {
    return std::holds_alternative<StatusOverdue>(message);
  });
}

TEST(OverdueStatusTest, ANoticeFollowsOncePerTimeoutWhileTheWholeRoundTripExceedsIt) {
  EXPECT_EQ(count_notices(170ms, 0ms), 0);
  EXPECT_EQ(count_notices(190ms, 0ms), 5);
  EXPECT_EQ(count_notices(100ms, 90ms), 5);
}

TEST(OverdueStatusTest, AFollowerSeesAQueueAlthoughReceiptsKeepArriving) {
  RecordedOutput output;
  LeaderLink link(Timing(), output);
  std::uint64_t answered_sequence = 0;
  TimePoint now = kStartTime;
  for (int step = 1; step <= 30; ++step) {
    link.advance_time(0, now += 10ms);
    if (step % 2 == 0) link.receive_receipt({.sequence = ++answered_sequence}, 0, now);
  }
  EXPECT_TRUE(link.is_working(now));
  EXPECT_EQ(link.get_round_trip_time(now), 140ms);
}

}  // namespace
}  // namespace tfb
