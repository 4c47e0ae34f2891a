// Every tuning constant of the control plane, with its derivation. None affects safety. Time limits
// that are not here follow from Timing or from measurements. See docs/protocol.md.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace tfb {

// The terms of the balance promise, from which some of the constants below follow.
inline constexpr Duration kBalanceWindow = 60s;
inline constexpr double kBalanceTolerance = 0.1;

// Admission.

// A frame's slack is the drop age less the duration of an attempt without a queue. Attempts may
// queue for this part of it, and a backlog leaves the same part for a retry. The remaining half is
// for the backlog, which with the queue covers the 1.2 s of an outage that must cost no frame.
inline constexpr double kSlackShare = 0.25;
// Moving averages span this many samples, which reduces a spread of 100% to 12%.
inline constexpr int kAverageSampleCount = 32;
// One attempt uses the bottleneck while the next is being assigned.
inline constexpr std::size_t kMinWindowCount = 2;

// Revocation.

// A timeout is this multiple of the longest recent delay that ended in a save, so that it follows a
// growing queue.
inline constexpr double kLagMargin = 1.5;
// A receiver's own timeout doubles at most this often: to 240 ms, which is above TCP's least
// retransmission timeout and leaves time for several retries.
inline constexpr int kMaxTimeoutDoublingCount = 2;
// The retry budget holds one attempt for each receiver of four racks.
inline constexpr double kRetryBurstCount = 140;
// Each save adds this much to that budget, which bounds the load of retries.
inline constexpr double kRetriesPerSave = 0.25;

}  // namespace tfb
