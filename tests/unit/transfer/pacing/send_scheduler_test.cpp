#include "transfer/pacing/send_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <random>
#include <set>

#include "base/transport_tuning.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr TimePoint kStart(1s);
constexpr Incarnation kIncarnation{1};

// A SendScheduler whose sockets feed one first-in, first-out link.
class ModelSender {
 public:
  struct Write : PieceWrite {
    TimePoint time;
    TimePoint acknowledgement_time;
  };

  explicit ModelSender(std::uint64_t declared_bytes_per_s = 0)
      : scheduler(declared_bytes_per_s, 2, std::bind_front(&ModelSender::read_backlog, this)) {}

  // Frame `index` goes to receiver `index`, unless another is given.
  void add_piece(std::uint32_t index, std::uint64_t piece_bytes, std::uint64_t frame_bytes = 1,
                 std::optional<ReceiverId> receiver_id = {}) {
    if (!receiver_id) scheduler.connect_receiver({ReceiverId{index}, kIncarnation}, now);
    scheduler.add_piece({.attempt = AttemptId{index + 1},
                         .key = {1, index},
                         .receiver_id = receiver_id.value_or(ReceiverId{index}),
                         .receiver_incarnation = kIncarnation,
                         .frame_bytes = frame_bytes,
                         .publish_time = kStart + index * 1us},
                        piece_bytes, now);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      while (const auto write = scheduler.begin_write(now)) {
        link_idle_time_ = std::max(link_idle_time_, now) +
                          compute_link_time(write->end_bytes - write->offset_bytes, bytes_per_s);
        longest_queue = std::max(longest_queue, link_idle_time_ - now);
        const bool is_lost = write->receiver_id == dead_receiver_id;
        writes.push_back(
            {*write, now,
             is_lost ? kNever
                     : link_idle_time_ + round_trip + get_extra_delay(write->receiver_id)});
        scheduler.end_write(write->receiver_id, now);
      }
      for (const ReceiverId id : scheduler.take_probe_targets()) probed_receivers.push_back(id);
      scheduler.take_echo_requests(now);
      ASSERT_GT(scheduler.get_next_deadline(), now);
      now = std::min(scheduler.get_next_deadline(), end_time);
    }
  }

  // One piece of 4 kB every 2 ms. Returns the longest wait.
  Duration offer_pieces(std::uint32_t count) {
    Duration longest_wait{};
    while (count-- > 0) {
      add_piece(offered_count_++, 4000);
      run_for(2ms);
      longest_wait = std::max(longest_wait, scheduler.get_backlog(now).longest_wait);
    }
    return longest_wait;
  }

  SendScheduler scheduler;
  TimePoint now = kStart;
  std::uint64_t bytes_per_s = 0;
  bool is_own_link = false;
  bool is_acknowledged_gradually = false;
  Duration round_trip = 100us;
  std::function<Duration(ReceiverId)> get_extra_delay = [](ReceiverId) { return 0ns; };
  std::optional<ReceiverId> dead_receiver_id;
  std::vector<Write> writes;
  std::vector<ReceiverId> probed_receivers;
  Duration longest_queue{};

 private:
  SocketBacklog read_backlog(ReceiverId receiver_id) const {
    std::uint64_t byte_count = 0;
    for (const Write& write : writes) {
      if (write.receiver_id != receiver_id || write.acknowledgement_time <= now) continue;
      const std::uint64_t size_bytes = write.end_bytes - write.offset_bytes;
      const double remaining_share = is_acknowledged_gradually
                                         ? to_seconds(write.acknowledgement_time - now) /
                                               to_seconds(write.acknowledgement_time - write.time)
                                         : 1;
      byte_count += static_cast<std::uint64_t>(remaining_share * static_cast<double>(size_bytes)) +
                    sizeof(ChunkHeader);
    }
    return {.byte_count = byte_count, .is_in_host_queue = is_own_link && byte_count > 0};
  }

  TimePoint link_idle_time_;
  std::uint32_t offered_count_ = 0;
};

struct IncastCase {
  std::uint32_t sender_count;
  std::uint64_t piece_bytes;
  double size_sigma;
  std::uint64_t bytes_per_s;
  std::uint64_t queue_bytes;
};

class IncastTest : public testing::TestWithParam<IncastCase> {};
INSTANTIATE_TEST_SUITE_P(Links, IncastTest,
                         testing::Values(IncastCase{240, 4096, 0.3, 5'625'000, 192 << 10},
                                         IncastCase{240, 4096, 2, 5'625'000, 192 << 10},
                                         IncastCase{48, 4096, 0.25, 285'000, 38 << 10},
                                         IncastCase{4, 9'000'000, 1, 12'500'000'000, 4 << 20},
                                         IncastCase{240, 9'000'000, 0.3, 12'500'000'000, 4 << 20}));

// Besides at their deadlines, all senders wake at each multiple of wakeup_period.
void check_two_frames(const IncastCase& parameters, Duration wakeup_period) {
  const ReceiverLink link{parameters.bytes_per_s, parameters.queue_bytes, parameters.sender_count};
  std::mt19937 random(1);
  std::lognormal_distribution<double> factor(0, parameters.size_sigma);
  std::vector<std::uint64_t> sizes(parameters.sender_count);
  std::uint64_t frame_bytes = 0;
  for (std::uint64_t& size : sizes) {
    size = static_cast<std::uint64_t>(static_cast<double>(parameters.piece_bytes) * factor(random));
    frame_bytes += size;
  }
  std::multimap<TimePoint, std::uint64_t> arrivals;
  for (std::uint32_t index = 0; index < sizes.size(); ++index) {
    ModelSender sender;
    sender.scheduler.connect_receiver({ReceiverId{0}, kIncarnation, SenderId(index), link}, kStart);
    for (const int frame : {0, 1})
      sender.add_piece(frame, sizes[index], frame_bytes, ReceiverId{0});
    while (sender.scheduler.count_queued_pieces() > 0) sender.run_for(wakeup_period);
    sender.run_for(1s);
    for (const auto& write : sender.writes) {
      arrivals.emplace(write.time, write.end_bytes - write.offset_bytes);
    }
    EXPECT_EQ(sender.scheduler.get_backlog(sender.now).delivered_bytes, 2 * sizes[index]);
  }
  TimePoint idle_time = kStart;
  for (const auto& [time, byte_count] : arrivals) {
    idle_time = std::max(idle_time, time) + link.get_wire_time(byte_count);
    ASSERT_LT(idle_time - time, link.get_wire_time(link.queue_bytes));
  }
  EXPECT_LT(to_seconds(idle_time - kStart), 1.06 * to_seconds(link.get_wire_time(2 * frame_bytes)));
}

TEST_P(IncastTest, TwoFramesFillTheReceiversLinkAndFitItsQueue) {
  check_two_frames(GetParam(), 10s);
}

TEST_P(IncastTest, TwoFramesFitTheQueueIfAllSendersWakeAtOnce) {
  const ReceiverLink link{GetParam().bytes_per_s, GetParam().queue_bytes};
  check_two_frames(GetParam(), link.get_slack() + link.get_max_lateness());
}

TEST(SendSchedulerTest, NeedsNoTimerForChunksIfItIsWokenEvery10Ms) {
  ModelSender sender;
  for (std::uint32_t index = 0; index < 180; ++index) {
    const ReceiverId receiver_id{index};
    sender.scheduler.connect_receiver({receiver_id, kIncarnation, {}, {5'625'000, 192 << 10, 240}},
                                      sender.now);
    sender.add_piece(index, 4000, 1'000'000, receiver_id);
    if (index % 4 == 3) sender.run_for(10ms);
  }
  // The window opens during the first writes, which takes polls.
  const auto later_writes = std::span(sender.writes).subspan(50);
  EXPECT_GT(later_writes.size(), 80);
  for (const auto& write : later_writes) ASSERT_EQ((write.time - kStart) % 10ms, 0ns);
}

TEST(SendSchedulerTest, WritesAtTheSameTimesIfAllSizesAndRatesAreScaled) {
  const auto list_write_times = [](std::uint64_t scale) {
    ModelSender sender(5'000'000 * scale);
    sender.scheduler.connect_receiver(
        {ReceiverId{0}, kIncarnation, SenderId{3}, {5'000'000 * scale, 200'000 * scale, 240}},
        kStart);
    sender.add_piece(7, 24'000 * scale, 1'000'000 * scale, ReceiverId{0});
    sender.run_for(1s);
    std::vector<std::int64_t> times_ms;
    for (const auto& write : sender.writes) times_ms.push_back((write.time - kStart) / 1ms);
    return times_ms;
  };
  EXPECT_THAT(list_write_times(1), testing::SizeIs(8));
  EXPECT_EQ(list_write_times(1), list_write_times(2200));
}

TEST(SendSchedulerTest, GroupsFillTheReceiversLinkWithOneWritePerSenderAndFitItsQueue) {
  const ReceiverLink link{4'000'000, 192 << 10, 128};
  constexpr std::uint32_t kFrameCount = 16;
  constexpr std::uint64_t kPieceBytes = 256;
  std::multimap<TimePoint, std::uint64_t> arrivals;
  for (std::uint32_t index = 0; index < link.sender_count; ++index) {
    ModelSender sender;
    sender.scheduler.connect_receiver({ReceiverId{0}, kIncarnation, SenderId(index), link}, kStart);
    for (std::uint32_t frame = 0; frame < kFrameCount; ++frame)
      sender.add_piece(frame, kPieceBytes, link.sender_count * kPieceBytes, ReceiverId{0});
    sender.run_for(1s);
    ASSERT_EQ(sender.writes.size(), 1);
    EXPECT_EQ(sender.writes[0].packed_count, kFrameCount);
    arrivals.emplace(sender.writes[0].time, sender.writes[0].end_bytes + sizeof(ChunkHeader));
  }
  TimePoint idle_time = kStart;
  for (const auto& [time, byte_count] : arrivals) {
    idle_time = std::max(idle_time, time) + link.get_wire_time(byte_count);
    ASSERT_LT(idle_time - time, kMaxQueueTime / kQueueMargin);
  }
  EXPECT_LT(idle_time - kStart,
            link.get_wire_time(kFrameCount * link.sender_count * kPieceBytes * 11 / 10));
}

TEST(FrameGroupTest, CountsHeadersAndNoPadding) {
  const ReceiverLink link{4'000'000, 192 << 10, 100};
  FrameGroup group(AttemptId{1}, 25'600, kStart);
  for (std::uint64_t attempt = 2; attempt <= 32; ++attempt)
    ASSERT_TRUE(group.add_frame(link, AttemptId{attempt}, 25'600, 20'000, kStart));
  EXPECT_NEAR(group.get_wire_bytes(), 100 * 32 * (200 + kPackedHeaderBytes), 15'000);
  EXPECT_FALSE(group.add_frame(link, AttemptId{34}, 25'600, 20'000, kStart));
  EXPECT_FALSE(group.add_frame(link, AttemptId{33}, 25'600, 20'000, kStart + 1ms));
  EXPECT_FALSE(group.add_frame(link, AttemptId{33}, 400'000, 400'000, kStart));
}

TEST(SendSchedulerTest, PacksThePiecesAroundOneThatIsAbsentRemovedOrLarge) {
  ModelSender sender;
  sender.scheduler.connect_receiver({ReceiverId{0}, kIncarnation, {}, {.sender_count = 99}},
                                    kStart);
  for (const std::uint32_t frame : {0, 1, 3, 4, 5, 6, 7, 8, 9, 10})
    sender.add_piece(frame, frame == 8 ? 20'000 : 100, 30'000, ReceiverId{0});
  sender.scheduler.remove_piece(ReceiverId{0}, AttemptId{6}, kStart);
  sender.run_for(1s);
  std::vector<std::pair<std::uint64_t, std::uint32_t>> chunks;
  for (const auto& write : sender.writes)
    chunks.emplace_back(to_integer(write.attempt), write.packed_count);
  EXPECT_THAT(chunks, ElementsAre(Pair(1, 2), Pair(4, 2), Pair(7, 2), Pair(9, 0), Pair(10, 2)));
  EXPECT_EQ(sender.scheduler.count_queued_pieces(), 0);
}

TEST(SendSchedulerTest, GivesTheIntervalOfARevokedAttemptToTheNextFrame) {
  ModelSender sender;
  sender.scheduler.connect_receiver({ReceiverId{0}, kIncarnation, {}, {1'000'000, 0, 240}}, kStart);
  for (const int frame : {0, 2}) sender.add_piece(frame, 400, 100'000, ReceiverId{0});
  sender.scheduler.remove_piece(ReceiverId{0}, AttemptId{1}, kStart);
  sender.run_for(107ms);
  EXPECT_EQ(sender.writes.size(), 1);
}

TEST(SendSchedulerTest, KeepsABacklogInUserSpaceAndASlowLinkBusy) {
  for (const std::uint64_t declared_bytes_per_s : {0, 1'500'000, 15'000'000}) {
    ModelSender sender(declared_bytes_per_s);
    sender.bytes_per_s = 1'500'000;
    sender.offer_pieces(500);
    const SendBacklog backlog = sender.scheduler.get_backlog(sender.now);
    EXPECT_GT(backlog.delivered_bytes, 0.98 * kPayloadFraction * 1'500'000);
    EXPECT_EQ(backlog.piece_count, 500 - sender.writes.size());
    EXPECT_GT(backlog.longest_wait, 200ms);
    EXPECT_LT(sender.longest_queue, 70ms);
    EXPECT_TRUE(std::ranges::is_sorted(sender.writes, {}, &PieceWrite::attempt));
    EXPECT_THAT(sender.probed_receivers, IsEmpty());
  }
}

constexpr std::uint64_t kSlowPieceBytes = 20'000;

// Offers 50 pieces a second, each acknowledged as a whole, and limits the link after 1 s. Returns
// the longest queue from `start_time` to 6 s.
Duration measure_slow_link_queue(std::uint64_t bytes_per_s, bool is_saved_at_once,
                                 Duration start_time) {
  constexpr std::uint32_t kPeriodMs = 20;
  ModelSender sender;
  std::size_t saved_count = 0;
  for (std::uint32_t time_ms = 0; time_ms < 6000; ++time_ms) {
    if (time_ms == 1000) sender.bytes_per_s = bytes_per_s;
    if (time_ms * 1ms == start_time) sender.longest_queue = {};
    if (time_ms % kPeriodMs == 0) sender.add_piece(time_ms / kPeriodMs, kSlowPieceBytes);
    sender.run_for(1ms);
    for (; is_saved_at_once && saved_count < sender.writes.size(); ++saved_count) {
      const auto& write = sender.writes[saved_count];
      if (write.acknowledgement_time > sender.now) break;
      if (write.end_bytes == kSlowPieceBytes)
        sender.scheduler.remove_piece(write.receiver_id, write.attempt, sender.now);
    }
  }
  return sender.longest_queue;
}

// Each piece needs the link for longer than kOverdueDelay.
TEST(SendSchedulerTest, TakesNoGapBetweenSlowWritesForALongerPath) {
  for (const bool is_saved_at_once : {false, true}) {
    for (const std::uint64_t bytes_per_s : {800'000, 530'000, 370'000}) {
      EXPECT_LT(to_seconds(measure_slow_link_queue(bytes_per_s, is_saved_at_once, 4s)),
                3.5 * to_seconds(compute_link_time(kSlowPieceBytes, bytes_per_s)))
          << "bytes_per_s=" << bytes_per_s << ", is_saved_at_once=" << is_saved_at_once;
    }
  }
}

// See journal/bugs/sender-link-overload-is-not-shed.md.
TEST(SendSchedulerTest, KnownIssueOverflowsAQueueOfLessThanTwoPieces) {
  constexpr std::uint64_t kBytesPerS = 350'000;
  const Duration backlog = measure_slow_link_queue(kBytesPerS, /*is_saved_at_once=*/true, 0s) -
                           compute_link_time(kSlowPieceBytes, kBytesPerS);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(backlog, 100ms), "backlog");
  // At a quarter of the load, the first gap counts as a longer path, and the queue stays.
  const Duration late_queue = measure_slow_link_queue(250'000, /*is_saved_at_once=*/true, 4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late_queue, 300ms), "late_queue");
}

TEST(SendSchedulerTest, SharesACongestedWindowAmongLargePieces) {
  ModelSender sender;
  sender.bytes_per_s = 1'000'000'000;
  for (std::uint32_t index = 0; index < 100; ++index) sender.add_piece(index, 9'000'000);
  sender.run_for(400ms);
  std::set<ReceiverId> pending_receivers;
  for (const auto& write : sender.writes) {
    if (write.acknowledgement_time > sender.now) pending_receivers.insert(write.receiver_id);
  }
  EXPECT_GE(pending_receivers.size(), 16) << "the window holds only five whole pieces";
  EXPECT_GT(sender.scheduler.get_backlog(sender.now).delivered_bytes, 350'000'000);
  EXPECT_LT(sender.longest_queue, 70ms);
}

TEST(SendSchedulerTest, ServesOnlyTheOldestLargePiecesBehindItsOwnBusyLink) {
  ModelSender sender;
  sender.bytes_per_s = 1'000'000'000;
  sender.is_own_link = true;
  for (std::uint32_t index = 0; index < 100; ++index) sender.add_piece(index, 9'000'000);
  sender.run_for(400ms);
  const auto count_writes = [&](auto predicate) {
    return std::ranges::count_if(sender.writes, predicate);
  };
  const auto begun_count = count_writes([](const PieceWrite& write) { return write.is_first; });
  const auto ended_count =
      count_writes([](const PieceWrite& write) { return write.end_bytes == write.piece_bytes; });
  EXPECT_LE(begun_count - ended_count, kParallelFlowCount);
  EXPECT_GT(sender.scheduler.get_backlog(sender.now).delivered_bytes, 350'000'000);
}

TEST(SendSchedulerTest, KeepsItsRateWhenThePathBecomesLong) {
  ModelSender sender;
  EXPECT_LT(sender.offer_pieces(100), 1ms);
  sender.round_trip = 300ms;
  EXPECT_LT(sender.offer_pieces(400), 200ms);
  sender.probed_receivers.clear();
  sender.offer_pieces(200);
  EXPECT_LT(sender.offer_pieces(200), 1ms);
  EXPECT_THAT(sender.probed_receivers, IsEmpty());
}

// The first gap between acknowledgements shows only a quarter of the new round trip.
TEST(SendSchedulerTest, KeepsItsRateWhenThePathGrowsByMoreThanTheFirstGap) {
  ModelSender sender;
  sender.offer_pieces(100);
  for (sender.round_trip = 50ms; sender.round_trip < 200ms; sender.round_trip += 10ms)
    sender.offer_pieces(1);
  sender.offer_pieces(400);
  EXPECT_LT(sender.offer_pieces(200) / 1ms, kOverdueDelay / 1ms);
}

TEST(SendSchedulerTest, KeepsItsRateWhenMostPathsBecomeLong) {
  for (const Duration extra_delay : {50ms, 120ms}) {
    ModelSender sender;
    sender.offer_pieces(100);
    sender.get_extra_delay = [&](ReceiverId id) {
      return to_integer(id) % 10 == 0 ? 0ns : extra_delay;
    };
    sender.offer_pieces(400);
    EXPECT_LT(sender.offer_pieces(400), kOverdueDelay) << extra_delay / 1ms;
  }
}

// Half of the receivers share an uplink that carries a third of their load, with a queue of 300 ms.
TEST(SendSchedulerTest, ASlowUplinkOfSomeReceiversDelaysNoOtherPiece) {
  constexpr std::uint32_t kReceiverCount = 80;
  ModelSender sender;
  for (std::uint32_t index = 0; index < kReceiverCount; ++index)
    sender.scheduler.connect_receiver({ReceiverId{index}, kIncarnation}, kStart);
  sender.is_acknowledged_gradually = true;
  TimePoint uplink_idle_time = kStart;
  sender.get_extra_delay = [&](ReceiverId id) -> Duration {
    if (sender.now < kStart + 1s || to_integer(id) % 4 < 2) return 0ns;
    uplink_idle_time = std::clamp(uplink_idle_time, sender.now, sender.now + 300ms) + 24ms;
    return uplink_idle_time - sender.now;
  };
  for (std::uint32_t index = 0; index < 1000; ++index) {
    sender.add_piece(index, 14'000, 1, ReceiverId{index % kReceiverCount});
    sender.run_for(4ms);
  }
  sender.run_for(10s);
  Duration longest_wait{};
  for (const ModelSender::Write& write : sender.writes) {
    const TimePoint add_time = kStart + (to_integer(write.attempt) - 1) * 4ms;
    if (to_integer(write.receiver_id) % 4 < 2)
      longest_wait = std::max(longest_wait, write.time - add_time);
  }
  EXPECT_LT(longest_wait / 1ms, 2 * kOverdueDelay / 1ms);
}

TEST(SendSchedulerTest, ProbesADistantReceiverOnlyAfterItsRoundTrip) {
  ModelSender sender;
  const ReceiverId distant_id{1000};
  sender.scheduler.connect_receiver({distant_id, kIncarnation}, kStart, 100ms);
  sender.dead_receiver_id = distant_id;
  sender.add_piece(1000, 4000, 1, distant_id);
  sender.offer_pieces(50);
  EXPECT_THAT(sender.probed_receivers, IsEmpty());
  sender.offer_pieces(30);
  EXPECT_THAT(sender.probed_receivers, ElementsAre(distant_id));
}

TEST(SendSchedulerTest, RegainsItsRateWhenThePathBecomesLongDuringAnOverload) {
  for (const Duration round_trip : {30ms, 60ms, 120ms}) {
    ModelSender sender;
    sender.bytes_per_s = 1'500'000;
    sender.offer_pieces(200);
    sender.bytes_per_s = 0;
    sender.round_trip = round_trip;
    sender.offer_pieces(4000);
    EXPECT_LT(sender.offer_pieces(200), round_trip) << round_trip / 1ms;
  }
}

TEST(SendSchedulerTest, ProbesADeadReceiverEverMoreRarelyAndServesTheOthers) {
  ModelSender sender;
  sender.dead_receiver_id = ReceiverId{20};
  EXPECT_LT(sender.offer_pieces(38), 1ms);
  EXPECT_THAT(sender.probed_receivers, ElementsAre(ReceiverId{20}));
  EXPECT_LT(sender.offer_pieces(500), 1ms);
  EXPECT_LE(sender.probed_receivers.size(), 6);
}

TEST(SendSchedulerTest, ListsAReceiverThatDoesNotAcknowledgeWhileOthersDo) {
  ModelSender sender;
  sender.dead_receiver_id = ReceiverId{0};
  sender.offer_pieces(1);
  const auto list_receivers = [&] {
    return sender.scheduler.create_queue_report(sender.now).unacknowledging_receivers;
  };
  sender.run_for(100ms);
  EXPECT_THAT(list_receivers(), IsEmpty());
  sender.offer_pieces(20);
  EXPECT_THAT(list_receivers(), ElementsAre(ReceiverId{0}));
  sender.scheduler.remove_piece(ReceiverId{0}, AttemptId{1}, sender.now);
  EXPECT_THAT(list_receivers(), IsEmpty());
}

TEST(SendSchedulerTest, ServesTheOldestFrameFirstAndPassesOverBlockedConnections) {
  ModelSender sender;
  SendScheduler& scheduler = sender.scheduler;
  for (const int index : {3, 1, 2}) sender.add_piece(index, 1000);
  for (const ReceiverId receiver_id : {ReceiverId{1}, ReceiverId{2}}) {
    EXPECT_EQ(scheduler.begin_write(kStart).value().receiver_id, receiver_id);
    scheduler.mark_blocked(receiver_id, kStart);
  }
  EXPECT_FALSE(scheduler.begin_write(kStart));
  sender.run_for(2 * kOverdueDelay);
  EXPECT_EQ(sender.writes.size(), 1);
  EXPECT_EQ(scheduler.get_backlog(sender.now).piece_count, 0);
}

TEST(SendSchedulerTest, WritesOfSmallPiecesDoNotCountAgainstMaxWriteCount) {
  ModelSender sender;
  sender.offer_pieces(100);
  for (std::uint32_t index = 100; index < 110; ++index) sender.add_piece(index, 1000);
  std::size_t write_count = 0;
  while (sender.scheduler.begin_write(sender.now)) ++write_count;
  EXPECT_EQ(write_count, 10);
}

TEST(SendSchedulerTest, AGrantedPieceHasWaitedOnlySinceItWasAdded) {
  ModelSender sender;
  sender.scheduler.connect_receiver({ReceiverId{0}, kIncarnation}, kStart);
  sender.run_for(10s);
  sender.add_piece(0, 1000, 1000, ReceiverId{0});
  sender.scheduler.apply_feedback(ReceiverId{0}, {FeedbackKind::kProbe, AttemptId{1}, kWholePiece},
                                  sender.now);
  EXPECT_EQ(sender.scheduler.get_backlog(sender.now + 1ms).longest_wait, 1ms);
}

// Returns how many of 10 large pieces are begun before any byte is acknowledged.
std::size_t count_begun_pieces(std::optional<Duration> remote_round_trip) {
  constexpr std::uint64_t kPieceBytes = 1'000'000;
  SendScheduler scheduler(0, 2, [&](ReceiverId) {
    return SocketBacklog{kPieceBytes, remote_round_trip};
  });
  for (std::uint32_t index = 0; index < 10; ++index) {
    scheduler.connect_receiver({ReceiverId{index}, kIncarnation}, kStart);
    scheduler.add_piece({AttemptId{index + 1}, {}, ReceiverId{index}, kIncarnation}, kPieceBytes,
                        kStart);
  }
  std::size_t piece_count = 0;
  for (TimePoint now = kStart; now < kStart + kOverdueDelay / 2; now += kWakeupRoundTrip) {
    for (; const auto write = scheduler.begin_write(now); ++piece_count)
      scheduler.end_write(write->receiver_id, now);
  }
  return piece_count;
}

TEST(SendSchedulerTest, WritesThatWaitForTheirReceiversBlockOthersOnlyBehindALongQueue) {
  EXPECT_EQ(count_begun_pieces(1ms), 10);
  EXPECT_EQ(count_begun_pieces(50ms), 2);
  EXPECT_EQ(count_begun_pieces(std::nullopt), 2);
}

TEST(SendSchedulerTest, AnOverduePieceFillsItsReceiversLinkButNotItsQueue) {
  ModelSender sender;
  sender.bytes_per_s = 2'000'000;
  sender.scheduler.connect_receiver({.incarnation = kIncarnation, .link = {sender.bytes_per_s}},
                                    kStart);
  sender.add_piece(0, 1'000'000, 1'000'000, ReceiverId{0});
  sender.scheduler.apply_feedback(ReceiverId{0}, {FeedbackKind::kProbe, AttemptId{1}, kWholePiece},
                                  kStart);
  sender.run_for(1s);
  EXPECT_LT(sender.longest_queue, 40ms);
  EXPECT_EQ(sender.writes.back().end_bytes, 1'000'000);
  EXPECT_LT(sender.writes.back().acknowledgement_time - kStart, 560ms);
}

TEST(SendSchedulerTest, ResumesOnlyThePieceThatTheGreetingNames) {
  ModelSender sender;
  sender.scheduler.connect_receiver(
      {.incarnation = kIncarnation, .partial_piece = {AttemptId{1}, 300}}, kStart);
  sender.add_piece(0, 1000, 1000, ReceiverId{0});
  sender.add_piece(1, 1000, 1000, ReceiverId{0});
  sender.run_for(1s);
  ASSERT_EQ(sender.writes.size(), 2);
  EXPECT_EQ(sender.writes[0].offset_bytes, 300);
  EXPECT_EQ(sender.writes[1].offset_bytes, 0);
}

TEST(SendSchedulerTest, KeepsAGrantThatPrecedesItsAssignment) {
  ModelSender sender;
  sender.scheduler.connect_receiver({ReceiverId{0}, kIncarnation}, kStart);
  sender.scheduler.apply_feedback(ReceiverId{0}, {FeedbackKind::kGrantMode, {}, 1}, kStart);
  sender.scheduler.apply_feedback(ReceiverId{0}, {FeedbackKind::kGrant, AttemptId{1}, 300}, kStart);
  sender.add_piece(0, 1000, 1000, ReceiverId{0});
  sender.run_for(1s);
  ASSERT_EQ(sender.writes.size(), 1);
  EXPECT_EQ(sender.writes[0].end_bytes, 300);
}

}  // namespace
}  // namespace tfb
