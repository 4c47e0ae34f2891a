// Which senders a receiver probes when a frame makes no progress.
#include "transfer_fixture.h"

namespace tfb {
namespace {

constexpr std::size_t kSenderCount = 10;

class ProbeTest : public TransferTest {
 protected:
  void SetUp() override {
    start_cluster(kSenderCount);
    begin_frame(create_frame(std::vector<std::uint64_t>(kSenderCount, 100)));
  }

  std::uint64_t count_probes_of_next_round() {
    const std::uint64_t earlier_count = receiver_->get_counters().probe_count;
    wait_until([&] { return receiver_->get_counters().probe_count > earlier_count; });
    return receiver_->get_counters().probe_count - earlier_count;
  }
};

TEST_F(ProbeTest, ProbesASampleOfSendersThatAreOnlyLate) {
  EXPECT_EQ(count_probes_of_next_round(), 1);
  EXPECT_EQ(count_probes_of_next_round(), 4);
}

TEST_F(ProbeTest, ProbesEverMoreRarely) {
  // At most 32 rounds of 20 ms, of which 1, 2, 4, 8, 16, 24 and 32 send probes.
  run_loop_for(650ms);
  EXPECT_LE(receiver_->get_counters().probe_count, 1 + 6 * 4);
}

TEST_F(ProbeTest, ProbesAllSendersOnceAConnectionHasClosed) {
  senders_.back()->transport.reset();
  wait_until([&] { return connected_senders_.size() < kSenderCount; });
  EXPECT_EQ(count_probes_of_next_round(), kSenderCount - 1);
}

}  // namespace
}  // namespace tfb
