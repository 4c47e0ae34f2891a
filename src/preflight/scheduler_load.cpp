#include "preflight/scheduler_load.h"

#include <algorithm>

#include "protocol/frame_group.h"

namespace tfb {

namespace {

// Estimated from the leader's CPU time. See journal/leader-load.md.
constexpr double kUsableShare = 0.9;
constexpr double kRoundCostS = 300e-6;     // The log entries of one batch round.
constexpr double kSenderCostS = 8e-6;      // A batch and its status.
constexpr double kHeartbeatCostS = 15e-6;  // Of an idle receiver.
constexpr double kExchangeCostS = 17e-6;   // A report; a follower sends the view.
constexpr double kFrameCostS = 16e-6;
constexpr double kPieceCostS = 15e-9;

constexpr double kLedgerBytesPerFrame = 115;

// Of one group: its assignment, its save, its releases, and a probe of a receiver that was idle.
double count_exchanges(const ClusterConfig& config, const NodeSettings& receiver, double group_size,
                       double share_hz) {
  const double release_count = group_size / receiver.capacity_hz / to_seconds(kReleaseReportDelay);
  const bool is_probed = group_size / share_hz > 4 * to_seconds(config.timing.get_lag_timeout());
  return 2 + std::min(1 + release_count, group_size) + (is_probed ? 1 : 0);
}

// Of the leader's thread, with the longest rounds.
double estimate_utilisation(const ClusterConfig& config, const FarmLoad& load, double rate_hz) {
  const double sender_count = count_nodes(config, NodeRole::kSender);
  double utilisation =
      (kRoundCostS + sender_count * kSenderCostS) / to_seconds(config.timing.batch_period) +
      rate_hz * (kFrameCostS + sender_count * kPieceCostS);
  for (const NodeGroup& group : config.groups) {
    if (group.role != NodeRole::kReceiver) continue;
    const double share_hz = rate_hz * group.settings.capacity_hz / load.capacity_hz;
    const std::uint32_t group_size = get_max_group_size(
        rate_hz, share_hz, group.settings.slot_count, convert_seconds(load.get_wire_time_s(group)));
    utilisation += group.count_expected_nodes() *
                   (kHeartbeatCostS / to_seconds(kReceiverHeartbeatPeriod) +
                    kExchangeCostS * count_exchanges(config, group.settings, group_size, share_hz) *
                        share_hz / group_size);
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
