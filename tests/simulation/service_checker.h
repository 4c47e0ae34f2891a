// The promises that hold only while the faults do not force a drop: P1's deadline, P5, P6 and P8.
#pragma once

#include "history.h"

namespace tfb::simulation {

// Throws unless the faults force every drop of `drop`, or no healthy receiver has a free slot.
void check_drop_is_unavoidable(const History& history, const Scenario& scenario,
                               const FramesDropped& drop, Duration time);

// Returns the highest latency of a frame whose drop was not forced.
Duration check_frame_deadlines(const History& history);

// Checks every sliding window within `period`. Returns the number of shares that it compared.
std::uint64_t check_balance(const History& history, const Scenario& scenario, TimeInterval period);
// Those that break P5 in any window of `period`.
std::size_t count_unbalanced_receivers(const History& history, const Scenario& scenario,
                                       TimeInterval period);

}  // namespace tfb::simulation
