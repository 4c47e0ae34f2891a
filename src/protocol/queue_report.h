// What a node measures of its own queues. A drop blames a link or a CPU only on this evidence.
#pragma once

#include <optional>
#include <vector>

#include "base/transport_tuning.h"
#include "protocol/ids.h"
#include "protocol/sample_history.h"

namespace tfb {

// A queue must last this long, which is about the time for which attempts may queue. It is then
// known well before its backlog costs a frame.
inline constexpr Duration kQueueWindow = 400ms;
// Rates are means over this time, of which the bytes in flight are a small part.
inline constexpr Duration kRateWindow = 4 * kQueueWindow;
// The median of this many delays is not changed by two stalls.
inline constexpr std::size_t kMinDelaySampleCount = 5;
// A delay of a few milliseconds can fall on one sample.
inline constexpr int kMinStallSampleCount = 2;
// A well-sized link may be loaded to 85%. A paced one is idle between its frames.
inline constexpr std::uint8_t kBusyLinkPercent = 90;
// A sender's link that limits the farm is used at least as much as P9 promises.
inline constexpr std::uint8_t kOverloadedLinkPercent = 95;

// The round trips over a sender's idle data connections, above the least of each connection.
struct DataPathDelay {
  std::chrono::microseconds minimum{};
  std::chrono::microseconds median{};
};

struct QueueReport {
  bool is_link_busy() const { return link_busy_percent > kBusyLinkPercent; }
  // A sender's link is also busy while it drains a backlog.
  bool is_link_overloaded() const {
    return link_busy_percent >= kOverloadedLinkPercent && link_bytes_per_s < published_bytes_per_s;
  }
  // The rest of the declared rate is for headers and the error of the measurement.
  bool has_declared_rate() const {
    return declared_bytes_per_s > 0 && 4 * link_bytes_per_s >= 3 * declared_bytes_per_s;
  }
  bool has_cpu_queue() const { return timer_lateness > to_microseconds(kQueueDelay); }
  bool has_stalls() const { return std::popcount(stall_samples) >= kMinStallSampleCount; }
  bool has_cpu_wait() const { return has_cpu_queue() || has_stalls(); }

  std::uint8_t link_busy_percent = 0;
  std::chrono::microseconds timer_lateness{};  // The median.
  SampleMask stall_samples = 0;                // See StallSampler.
  // Only senders have the rest.
  std::uint64_t published_bytes_per_s = 0;
  std::uint64_t link_bytes_per_s = 0;            // Delivered per second in which the link was busy.
  std::optional<DataPathDelay> data_path_delay;  // While its frames are late.
  std::uint64_t declared_bytes_per_s = 0;
  bool has_data_contact = false;  // Any input on a data connection within kToleratedOutage.
  std::optional<ReceiverId> queued_receiver_id;  // Its echoes are slower than other receivers'.
  // Those whose hosts have not acknowledged a write in time, although others have later writes.
  std::vector<ReceiverId> unacknowledging_receivers;
};

// Identifies the time at which a replica sent a view.
struct ViewTimestamp {
  static constexpr bool kIsPositional = true;

  ReplicaIndex replica_index = 0;
  std::uint16_t value = 0;     // Opaque to the receiver.
  bool has_slow_path = false;  // That replica's views are too late to be the receiver's only ones.
};

struct ViewEcho {
  static constexpr bool kIsPositional = true;

  ViewTimestamp timestamp;
  std::chrono::microseconds answer_delay{};  // From the view's arrival to the report.
};

}  // namespace tfb
