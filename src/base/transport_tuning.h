// Every tuning constant of the piece transport and of dialing. None affects safety.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tfb {

// Properties of TCP over Ethernet on Linux.

inline constexpr std::uint64_t kPacketPayloadBytes = 1448;
// A full packet occupies a link for the time of 1,538 bytes.
inline constexpr double kPayloadFraction = kPacketPayloadBytes / 1538.0;
// What an idle connection sends before its first acknowledgement.
inline constexpr std::uint64_t kInitialWindowBytes = 10 * kPacketPayloadBytes;
// The kernel repeats an unanswered SYN after this long.
inline constexpr Duration kSynTimeout = 1s;

// Pacing.

// The most that pacing puts into one queue. A connection that has only seen an empty queue repeats
// its last packet after two kernel ticks, 8 ms at 250 Hz. That duplicate does not count as a loss.
inline constexpr Duration kQueueDelay = 8ms;
// Each planned use of a switch queue is this many times less than its size. The rest absorbs the
// errors of the senders' timers, and the differences between pieces.
inline constexpr int kQueueMargin = 2;
// A queue that holds kQueueDelay with that margin, and as much again for the senders' phases.
inline constexpr Duration kMaxQueueTime = kQueueDelay * kQueueMargin * kQueueMargin;
// The time from a message to the reaction of a sleeping process, and back. It is also the shortest
// poll period: a shorter one would save no wake-up.
inline constexpr Duration kWakeupRoundTrip = 400us;
// One connection carries about 2 GB/s, so this many fill a link of 100 Gb/s.
inline constexpr std::size_t kParallelFlowCount = 8;
// A receiver sleeps for this part of the time in which it expects to have nothing to do. The error
// of that estimate then costs no latency unless it is threefold.
inline constexpr int kPollDivisor = 3;
// A declared rate that gives a frame a longer wire time is measured under grants. Up to here, three
// attempts fit before the default drop age, so a rate that is declared too low costs no frame.
inline constexpr Duration kMaxUnverifiedWireTime = 500ms;

// Loss and delay.

// A sender learns of an assignment up to one batch period of 10 ms after the receiver, and its
// bytes then wait for up to kQueueDelay. Bytes that are later than this are overdue.
inline constexpr Duration kOverdueDelay = 20ms;
// Random loss of up to 4% hits fewer than one in this many pieces of three packets. More is taken
// for congestion: receivers then require grants, and senders run out of tail probes.
inline constexpr std::size_t kPiecesPerLoss = 8;
// Each congested frame multiplies the number of frames that follow under grants by this, so that a
// link that needs grants loses packets in only five of its first 1,000 frames.
inline constexpr std::uint32_t kGrantHoldFactor = 4;
// The probes that a node may send before one has to succeed. At doubling intervals from
// kOverdueDelay, they span the 200 ms after which TCP retransmits by itself.
inline constexpr std::size_t kProbeBudget = 4;

// Threads.

// A copy and a checksum of this many bytes stay in a core's level 2 cache. They take about 50 us,
// so a smaller piece is not worth waking a worker thread.
inline constexpr std::uint64_t kCacheBlockBytes = 256 << 10;
// A worker moves this much in about 4 ms, for which the cancellation of an attempt may wait.
inline constexpr std::uint64_t kMaxJobBytes = 16 << 20;

// Dialing.

// The delay between two dials starts at kOverdueDelay, and grows by this part after each failure.
// It is then about that part of the outage so far, by which it prolongs the outage.
inline constexpr int kBackoffDivisor = 4;
// The longest mean delay between two dials or probes of a peer that is needed. With its jitter, a
// peer that returns is reached within kSynTimeout.
inline constexpr Duration kMaxBackoff = 640ms;
// Outlasts the kernel's first two repeats of a SYN, after 1 and 3 s, and a listener that has to
// greet a whole farm first.
inline constexpr Duration kHandshakeTimeout = 5s;
// A sender gets one dial per this time from all receivers without a frame
// together. A handshake has 8 packets, so that is about the packet rate of 4 KiB pieces at 357 Hz.
inline constexpr Duration kIdleDialGap = 4ms;
// Of data connections. It is several times the 3.9 s between two frames of one receiver, so that a
// run causes no probe, and half of 30 s, a short idle timeout for a firewall.
inline constexpr Duration kKeepalivePeriod = 15s;

}  // namespace tfb
