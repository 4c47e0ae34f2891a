#include <gtest/gtest.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

// The isolated sender has reported pieces whose assignments it misses, and expires them.
TEST(ExpiredPieceTest, ItsFrameIsNotSavedWithOrWithoutThePieceTransport) {
  for (const bool has_piece_transport : {true, false}) {
    const Scenario scenario{
        .profile = Profile::kSevere,
        .sender_count = 3,
        .receivers = {{.slot_count = 64, .processing_time = 100us}},
        .frame_period = 1ms,
        .fault_period = 3s,
        .faults = {{FaultKind::kIsolate, 200ms, 2500ms, {TargetRole::kSenders}}},
        .has_piece_transport = has_piece_transport};
    EXPECT_EQ(run_simulation(scenario, 1, TraceLevel::kNone).violation, std::nullopt)
        << "has_piece_transport=" << has_piece_transport;
  }
}

}  // namespace
}  // namespace tfb::simulation
