#include "scheduler/runs/inclusion_monitor.h"

#include <bit>
#include <utility>

namespace tfb {

std::vector<SenderId> InclusionMonitor::update_health(TimePoint now) {
  const RunInfo& run = partition_.run;
  std::vector<SenderId> due_senders;
  if (run.auto_exclusion_counts.empty()) {
    periods_.clear();
    return due_senders;
  }
  for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
    const auto id = static_cast<SenderId>(index);
    const std::string& name = state_.senders[index].profile.name;
    const auto count = run.auto_exclusion_counts.find(name);
    if (count == run.auto_exclusion_counts.end() || run.contains_sender(id)) {
      periods_.erase(id);
      continue;
    }
    const auto delay = delays_.find(name);
    if (delay == delays_.end()) continue;
    excluded_times_[id] = now;
    const std::uint32_t exponent =
        std::min<std::uint32_t>(count->second - 1, std::countr_zero(kMaxBackoffFactor));
    if (update_period(id, name, now) >= delay->second * (1 << exponent)) due_senders.push_back(id);
  }
  return due_senders;
}

// The time stands still while no frame is saved, because nothing then tests the readout.
Duration InclusionMonitor::update_period(SenderId id, const std::string& name, TimePoint now) {
  const OmissionCounts counts = tracker_.get_readout(id).omissions;
  const Incarnation incarnation = state_.senders[to_integer(id)].incarnation;
  const HealthyPeriod new_period{incarnation, counts, counts, now};
  HealthyPeriod& period = periods_.try_emplace(id, new_period).first->second;
  const auto fraction = loss_fractions_.find(name);
  // The margin keeps a sender near its limit from being excluded again at once.
  const double tolerated_fraction = fraction == loss_fractions_.end() ? 0 : fraction->second / 2;
  const auto has_omitted_too_many = [&] {
    return static_cast<double>(counts.omitted_count - period.start_counts.omitted_count) >
           tolerated_fraction *
               static_cast<double>(counts.frame_count - period.start_counts.frame_count);
  };
  if (incarnation != period.incarnation || counts.frame_count < period.latest_counts.frame_count ||
      farm_.get_sender_liveness(id, now) != Liveness::kUp ||
      farm_.get_reachability(state_, id, now) == Liveness::kDown || has_omitted_too_many()) {
    period = new_period;
  } else if (counts.frame_count > period.latest_counts.frame_count) {
    period.duration +=
        std::min(now - std::exchange(period.latest_time, now), farm_.get_timing().frame_deadline);
    period.latest_counts = counts;
  }
  return period.duration;
}

std::uint32_t InclusionMonitor::count_next_exclusion(SenderId id, TimePoint now) const {
  const std::string& name = state_.senders.at(to_integer(id)).profile.name;
  const auto count = partition_.run.auto_exclusion_counts.find(name);
  const auto delay = delays_.find(name);
  if (count == partition_.run.auto_exclusion_counts.end() || delay == delays_.end()) {
    return 1;
  }
  const auto excluded = excluded_times_.find(id);
  const TimePoint return_time = excluded == excluded_times_.end() ? start_time_ : excluded->second;
  return now - return_time >= delay->second * kMaxBackoffFactor ? 1 : count->second + 1;
}

}  // namespace tfb
