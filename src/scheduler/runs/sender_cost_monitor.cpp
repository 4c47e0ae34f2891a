#include "scheduler/runs/sender_cost_monitor.h"

#include <utility>

namespace tfb {

std::map<SenderId, Duration> SenderCostMonitor::update_costs(TimePoint now) {
  if (loss_fractions_.empty()) return {};
  const RunInfo& run = partition_.run;
  const std::uint64_t total_count = partition_.outcome_count;
  const std::uint64_t frame_count = total_count - std::exchange(frame_count_, total_count);
  const std::vector<std::uint64_t> previous_counts =
      std::exchange(drop_counts_, state_.operator_state.sender_drop_counts);
  drop_counts_.resize(state_.senders.size());
  const RunId previous_run_id = std::exchange(run_id_, run.run_id);
  if (state_.run_catalog.find_last_of_series(previous_run_id) != run.run_id ||
      previous_counts.size() != drop_counts_.size()) {
    periods_.clear();
    return {};
  }
  std::erase_if(periods_, [&](const auto& entry) { return !run.contains_sender(entry.first); });
  std::map<SenderId, Duration> durations;
  for (const SenderId id : run.senders) {
    const std::size_t index = to_integer(id);
    const std::uint64_t drop_count =
        drop_counts_[index] - std::min(drop_counts_[index], previous_counts[index]);
    if (drop_count == 0 && !periods_.contains(id)) continue;
    const auto fraction = loss_fractions_.find(state_.senders[index].profile.name);
    if (fraction == loss_fractions_.end()) continue;
    LossPeriod& period = periods_.try_emplace(id, LossPeriod{now}).first->second;
    period.frame_count += frame_count;
    period.drop_count += drop_count;
    if (static_cast<double>(period.drop_count) <
        fraction->second * static_cast<double>(period.frame_count)) {
      periods_.erase(id);
    } else if (drop_count > 0) {
      durations[id] = now - period.start_time;
    }
  }
  // A fault that most senders share is not theirs.
  if (2 * periods_.size() <= run.senders.size()) return durations;
  periods_.clear();
  return {};
}

}  // namespace tfb
