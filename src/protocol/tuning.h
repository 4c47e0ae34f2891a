// Every tuning constant of the control plane, with its derivation. None affects safety. Time limits
// that are not here follow from Timing or from measurements. See docs/internals/protocol.md.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace tfb {

// The terms of the promises, from which some of the constants below follow.
inline constexpr Duration kBalanceWindow = 60s;
inline constexpr double kBalanceTolerance = 0.1;
inline constexpr Duration kToleratedOutage = 1200ms;  // Of a sender: it must cost no frame.

// Admission.

// A frame's slack is the drop age less the duration of an attempt without a queue. Attempts may
// queue for this part of it, and a backlog leaves the same part for a retry. The remaining half is
// for the backlog, which with the queue covers the 1.2 s of an outage that must cost no frame.
inline constexpr double kSlackShare = 0.25;
// Moving averages span this many samples, which reduces a spread of 100% to 12%.
inline constexpr int kAverageSampleCount = 32;
// A link's measured rate predicts frames of up to this multiple of the measured size. Even if the
// measurement was all latency, of up to stall_timeout, the error is then within the allowance.
inline constexpr std::uint64_t kMaxExtrapolationFactor = 4;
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

// Liveness.

// An idle receiver reports this often, which is four messages per frame at the full shape.
inline constexpr Duration kReceiverHeartbeatPeriod = 1s;
// Without an active run, the decision stream's period and timeout are this many times longer. A
// sender's timeout covers that case, and is then about a tenth of the drop age.
inline constexpr int kIdlePeriodFactor = 5;
// A node is silent after it has missed this many periodic messages: one may be late and one lost.
inline constexpr int kMissedPeriodCount = 3;
// A node repeats a request to the log this often, which is the duration of a slow failover.
inline constexpr Duration kRegistrationRetryPeriod = 200ms;
// A receiver keeps its turns this long while it reconnects to a sender: a handshake with one
// retransmission.
inline constexpr Duration kReconnectTime = 300ms;

// Balance.

// One turn may be this part of the tolerance.
// Whole frames use the rest.
inline constexpr double kToleranceShare = 0.4;
inline constexpr Duration kMaxTurnDuration =
    scale_duration(kBalanceWindow, kBalanceTolerance* kToleranceShare);
// Receivers that return together get their late turns this far apart, so that one host gets a ninth
// of the real rate.
inline constexpr Duration kReturnGap = 25ms;
// From this frame rate, turns cover several frames. Below it, a sender's packets cost less than a
// twentieth of a core.
inline constexpr double kMinGroupingRateHz = 1000;

// Distribution.

// The batch period grows by this much per sender, up to batch_period. A batch and its status cost a
// replica about half of it.
inline constexpr Duration kBatchPeriodPerSender = 42us;
// The shortest period of any exchange with a replica, which is about one commit.
inline constexpr Duration kMinBatchPeriod = 1ms;
// Any status can repeat this many earlier pieces: those in flight at the real rate. A larger
// backlog takes several, or recording it would stall a new leader for longer than the election
// timeout.
inline constexpr std::size_t kMinRepeatedPieceCount = 128;
// A part of a snapshot or a summary lists this many frames, and a status this many overdue pieces
// or unserved attempts. Such a message has at most 200 kB, and takes about 1 ms to encode.
inline constexpr std::size_t kMaxPartFrameCount = 4096;
// The leader tracks at least this many overdue frames that one sender has reported first.
inline constexpr std::size_t kMinStartedFrameLimit = 16384;
// The round-trip time is a mean of this many statuses: three rounds at 80 senders per replica.
inline constexpr int kEchoSampleCount = 256;

}  // namespace tfb
