#include "scheduler/assignment/host_links.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

// Receivers 0 and 1 share a host. kFrameBytes need 100 ms on every link.
class HostLinksTest : public testing::Test {
 protected:
  static constexpr TimePoint kStart{1h};
  static constexpr std::uint64_t kFrameBytes = 100;

  HostLinksTest() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      ReceiverReport report{ReceiverId{index}, state_.receivers[index].incarnation, 1, kSlotCount};
      report.link_bytes_per_s = 1000;
      farm_.record_report(report, true, kStart);
      set_address(index, index < 2 ? "10.0.0.1" : "10.0.0.2");
    }
  }

  void set_address(std::uint32_t index, const std::string& address) {
    state_.receivers[index].copy_address = address + ":" + std::to_string(index + 1);
    links_.update_receiver(ReceiverId{index});
  }

  double get_reserved_ms(std::uint32_t index) const {
    return 1000 * to_seconds(links_.get_wait_time(ReceiverId{index}, kStart));
  }

  ClusterState state_ = make_running_cluster(1, {1, 1, 1});
  FarmMonitor farm_{Timing{}};
  HostLinks links_{state_, farm_};
};

TEST_F(HostLinksTest, AddsUpTurnsBackupsAndRefetchesWithAMargin) {
  links_.reserve_link(ReceiverId{0}, kFrameBytes, kStart);
  EXPECT_NEAR(get_reserved_ms(1), 150, 1);
  links_.record_event(BackupAssigned{.frame_bytes = kFrameBytes}, kStart);
  links_.record_event(FrameAssigned{.frame_bytes = kFrameBytes, .is_saved = true}, kStart);
  EXPECT_NEAR(get_reserved_ms(1), 450, 1);
  EXPECT_EQ(get_reserved_ms(2), 0);
}

TEST_F(HostLinksTest, OnlyTheSaveOfTheLatestTransferEndsTheReservation) {
  links_.reserve_link(ReceiverId{0}, kFrameBytes, kStart);
  links_.reserve_link(ReceiverId{1}, kFrameBytes, kStart);
  links_.record_event(FrameSaved{.receiver_id = ReceiverId{0}}, kStart + 110ms);
  EXPECT_NEAR(get_reserved_ms(0), 300, 1);
  links_.record_event(FrameSaved{.receiver_id = ReceiverId{1}}, kStart + 210ms);
  EXPECT_NEAR(get_reserved_ms(0), 210, 1);
}

TEST_F(HostLinksTest, ARevocationLeavesTheLinkTimeToDrain) {
  links_.reserve_link(ReceiverId{0}, kFrameBytes, kStart);
  links_.record_event(AttemptRevoked{}, kStart + 200ms);
  EXPECT_NEAR(get_reserved_ms(1), 350, 1);
}

TEST_F(HostLinksTest, FollowsAReceiverToAnotherHost) {
  set_address(1, "10.0.0.2");
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{2}})
    links_.reserve_link(id, kFrameBytes, kStart);
  EXPECT_EQ(get_reserved_ms(0), 0);
  EXPECT_NEAR(get_reserved_ms(1), 150, 1);
  set_address(0, "10.0.0.2");
  EXPECT_EQ(links_.get_host_count(), 1);
}

}  // namespace
}  // namespace tfb
