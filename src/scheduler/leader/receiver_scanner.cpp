#include "scheduler/leader/receiver_scanner.h"

namespace tfb {

namespace {

// A move takes at least this long, so 64 frames leave within about 3 s.
constexpr Duration kReceiverScanPeriod = 50ms;

// A check visits each receiver about this often.
constexpr std::size_t kScanCount = 5;

}  // namespace

ReceiverScanner::ReceiverScanner(CommandProposer& proposer, const FarmMonitor& farm,
                                 const Timing& timing, TimePoint now)
    : proposer_(proposer),
      farm_(farm),
      deferrer_(proposer.get_state(), farm),
      workers_{WorkerMonitor(proposer.get_state(), farm, now)},
      mover_(proposer.get_state(), farm, timing,
             std::bind_front(&CommandProposer::propose_command, &proposer)),
      requeuer_(proposer.get_state(), farm,
                std::bind_front(&CommandProposer::propose_command, &proposer)),
      jobs_(proposer.get_state(), farm,
            std::bind_front(&CommandProposer::propose_command, &proposer)),
      check_time_(now) {}

void ReceiverScanner::handle_handover(const HandoverReport& report, TimePoint now) {
  for (const Command& command : deferrer_.record_handover(report, now)) {
    proposer_.propose_command(command, now);
  }
}

void ReceiverScanner::advance_time(double frame_rate_hz, TimePoint now) {
  if (!scan_pacer_.is_due(now)) return;
  const bool is_check_due = now >= check_time_;
  if (is_check_due) {
    check_workers(frame_rate_hz, now);
    jobs_.check_jobs(now);
  }
  if (!is_check_due && !mover_.has_awaited_credit() && !requeuer_.has_awaited_credit()) return;
  scan_pacer_.record_scan(kScanCount * proposer_.get_state().receivers.size(), now);
  mover_.advance_time(now);
  requeuer_.advance_time(now);
  proposer_.reserve_extents(mover_.get_extent_requests(), now);
  proposer_.reserve_extents(requeuer_.get_extent_requests(), now);
}

void ReceiverScanner::check_workers(double frame_rate_hz, TimePoint now) {
  check_time_ = now + kReceiverScanPeriod;
  const ClusterState& state = proposer_.get_state();
  for (const PartitionState& partition : state.partitions) {
    const PartitionIndex index = partition.get_index();
    if (index == workers_.size()) workers_.emplace_back(state, farm_, now, index);
    // `frame_rate_hz` is the sum of all runs.
    double rate_hz = frame_rate_hz;
    if (state.partitions.size() > 1)
      rate_hz = partition.run.is_active() ? proposer_.get_estimates(now, index).frame_rate_hz : 0;
    for (const SetWorkerFault& change : workers_[index].find_changes(rate_hz, now)) {
      proposer_.propose_command(change, now);
    }
  }
  for (const Command& command : deferrer_.find_expired_deferrals(now)) {
    proposer_.propose_command(command, now);
  }
}

}  // namespace tfb
