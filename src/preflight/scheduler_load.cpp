#include "preflight/scheduler_load.h"

#include <algorithm>

#include "protocol/frame_group.h"

namespace tfb {

namespace {

// Estimated from the leader's CPU time. See journal/leader-frame-cost.md.
constexpr double kUsableShare = 0.9;
constexpr double kRoundCostS = 300e-6;     // The log entries of one batch round.
constexpr double kSenderCostS = 8e-6;      // A batch and its status.
constexpr double kHeartbeatCostS = 15e-6;  // Of an idle receiver.
constexpr double kExchangeCostS = 22e-6;   // A report; a follower sends the view.
constexpr double kFrameCostS = 11e-6;
constexpr double kPieceCostS = 20e-9;
constexpr double kMissingSenderCostS = 14e-9;  // Of one frame in a progress report.
constexpr double kHeldFrameCostS = 2e-9;       // Of each that a receiver has at a release.
constexpr double kExtentCostS = 7e-9;          // Of each in one search for a receiver's free ones.

constexpr double kLedgerBytesPerFrame = 115;

// Of one group: its assignment, its save, its releases, and a probe of a receiver that was idle.
double count_exchanges(const ClusterConfig& config, const NodeSettings& receiver, double group_size,
                       double share_hz) {
  const double release_count = group_size / receiver.capacity_hz / to_seconds(kReleaseReportDelay);
  const bool is_probed = group_size / share_hz > 4 * to_seconds(config.timing.get_lag_timeout());
  return 2 + std::min(1 + release_count, group_size) + (is_probed ? 1 : 0);
}

// Of a frame on one of `receivers`, whose slots are all in use.
double estimate_frame_cost_s(const ClusterConfig& config, const FarmLoad& load,
                             const NodeGroup& receivers, double rate_hz, double share_hz) {
  const NodeSettings& settings = receivers.settings;
  const Duration wire_time = convert_seconds(load.get_wire_time_s(receivers));
  const double group_size = get_max_group_size(rate_hz, share_hz, settings.slot_count, wire_time);
  const double progress_report_count =
      group_size * to_seconds(wire_time) / to_seconds(config.timing.get_first_milestone(wire_time));
  const double exchange_count =
      (count_exchanges(config, settings, group_size, share_hz) + progress_report_count) /
      group_size;
  const double search_count = settings.buffer_bytes == 0 ? 0 : 2 + exchange_count;
  return kFrameCostS + exchange_count * kExchangeCostS +
         count_nodes(config, NodeRole::kSender) *
             (kPieceCostS + progress_report_count * kMissingSenderCostS) +
         load.count_buffered_frames(settings) * (kHeldFrameCostS + search_count * kExtentCostS);
}

// Of the leader's thread, with the longest rounds.
double estimate_utilisation(const ClusterConfig& config, const FarmLoad& load, double rate_hz) {
  const double sender_count = count_nodes(config, NodeRole::kSender);
  double utilisation =
      (kRoundCostS + sender_count * kSenderCostS) / to_seconds(config.timing.batch_period);
  for (const NodeGroup& group : config.groups) {
    if (group.role != NodeRole::kReceiver) continue;
    const double share_hz = rate_hz * group.settings.capacity_hz / load.capacity_hz;
    utilisation += group.count_expected_nodes() *
                   (kHeartbeatCostS / to_seconds(kReceiverHeartbeatPeriod) +
                    share_hz * estimate_frame_cost_s(config, load, group, rate_hz, share_hz));
  }
  return utilisation;
}

}  // namespace

// Groups grow with the rate, so it searches by bisection.
double estimate_scheduler_capacity_hz(const ClusterConfig& config, const FarmLoad& load) {
  double low_hz = 0;
  double high_hz = kUsableShare / kFrameCostS;
  while (high_hz - low_hz > 1) {
    const double rate_hz = (low_hz + high_hz) / 2;
    (estimate_utilisation(config, load, rate_hz) <= kUsableShare ? low_hz : high_hz) = rate_hz;
  }
  return low_hz;
}

double estimate_ledger_bytes_per_s(const FarmLoad& load) {
  return load.frame_rate_hz * kLedgerBytesPerFrame;
}

}  // namespace tfb
