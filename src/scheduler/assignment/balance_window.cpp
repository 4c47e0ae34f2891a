#include "scheduler/assignment/balance_window.h"

#include <algorithm>
#include <cmath>

#include "scheduler/assignment/turn_schedule.h"

namespace tfb {

namespace {

constexpr double kMinBalanceBound = 1.1;  // Of P5, in frames.

// Whole frames need a bound of 1. The rest of the least bound is kept for the error of the share,
// which depends on the receivers that turn out to be healthy.
double compute_bound(double share) {
  return 1 + std::max(kBalanceTolerance * share - kMinBalanceBound, 0.0);
}

}  // namespace

BalanceWindow::BalanceWindow(const ClusterState& state, const PartitionState& partition,
                             const FarmMonitor& farm)
    : state_(state), partition_(partition), farm_(farm) {
  for (const auto [time, receiver_id] : farm.get_save_history().list_saves()) {
    // A restoration may have saves of a receiver whose registration is lost.
    if (to_integer(receiver_id) < state.receivers.size()) record_save(receiver_id, time);
  }
}

void BalanceWindow::record_save(ReceiverId receiver_id, TimePoint now) {
  entries_.resize(state_.receivers.size());
  Entry& entry = entries_.at(to_integer(receiver_id));
  while (!entry.save_times.empty() && now - entry.save_times.front() > kBalanceWindow)
    entry.save_times.pop_front();
  entry.save_times.push_back(now);
  entry.has_deadline = false;
  first_save_time_ = std::min(first_save_time_, now);
}

void BalanceWindow::record_failure(ReceiverId receiver_id, TimePoint now) {
  entries_.resize(state_.receivers.size());
  entries_.at(to_integer(receiver_id)).failure_time = now;
}

void BalanceWindow::record_absence(ReceiverId receiver_id, TimePoint now) {
  entries_.resize(state_.receivers.size());
  entries_.at(to_integer(receiver_id)).absence_time = now;
}

void BalanceWindow::update_limits(TimePoint now) {
  const LeaderEstimates& estimates = farm_.get_estimates(partition_.get_index());
  next_save_time_ = now + convert_seconds(estimates.flow.duration_s);
  if (estimates.frame_rate_hz == 0 || first_save_time_ > now - kBalanceWindow / 2) return;
  frame_period_ = convert_seconds(1 / estimates.frame_rate_hz);
  // An update visits every receiver, so a large farm has one in a fixed part of its mean stride.
  const Duration mean_stride = frame_period_ * std::ssize(state_.receiver_ids);
  if (now - update_time_ <
      std::max(farm_.get_timing().progress_period, mean_stride / kAverageSampleCount)) {
    return;
  }
  update_time_ = now;
  count_frames();
  const Load load = sum_regular_receivers(sum_regular_receivers(std::nullopt));
  deadlines_.clear();
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    entries_[index].max_count = SIZE_MAX;
    if (is_regular(index, load)) set_limits(index, load, now);
  }
  std::ranges::sort(deadlines_);
}

void BalanceWindow::count_frames() {
  entries_.resize(state_.receivers.size());
  oldest_save_time_ = next_save_time_;
  const TimePoint start_time =
      next_save_time_ - kBalanceWindow - farm_.get_timing().get_lag_timeout();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    while (!entry.save_times.empty() && entry.save_times.front() <= start_time)
      entry.save_times.pop_front();
    if (!entry.save_times.empty())
      oldest_save_time_ = std::min(oldest_save_time_, entry.save_times.front());
    entry.frame_count = static_cast<double>(entry.save_times.size() +
                                            count_unsaved_attempts(state_.receivers[index]));
  }
}

// A receiver that is a whole frame beyond its bound has been unhealthy, and gets nothing back.
bool BalanceWindow::is_regular(std::size_t index, const std::optional<Load>& load) const {
  const ReceiverRecord& receiver = state_.receivers[index];
  if (!partition_.has_receiver(receiver) || !receiver.accepts_frames()) return false;
  if (entries_[index].absence_time > update_time_ - kBalanceWindow) return false;
  if (!load) return true;
  if (load->frame_count == 0) return false;
  const double share = load->frame_count * receiver.capacity_hz / load->capacity_hz;
  return std::abs(entries_[index].frame_count - share) <
         std::max(kBalanceTolerance * share, kMinBalanceBound) + 1;
}

BalanceWindow::Load BalanceWindow::sum_regular_receivers(const std::optional<Load>& load) const {
  Load sum;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (!is_regular(index, load)) continue;
    sum.frame_count += entries_[index].frame_count;
    sum.capacity_hz += state_.receivers[index].capacity_hz;
  }
  return sum;
}

void BalanceWindow::set_limits(std::uint32_t index, const Load& load, TimePoint now) {
  Entry& entry = entries_[index];
  // Each window has this many frames, or one more. The first one is extrapolated.
  const Duration span = std::max(next_save_time_ - oldest_save_time_, kBalanceWindow / 2);
  const double total_count =
      std::floor(load.frame_count * (to_seconds(kBalanceWindow) / to_seconds(span)));
  const double weight = state_.receivers[index].capacity_hz / load.capacity_hz;
  const double low_share = total_count * weight;
  const double high_share = low_share + weight;
  // No single count holds in every window, so the two nearest are always allowed.
  const double near_count = std::floor((low_share + high_share) / 2);
  const double min_count = std::min(near_count, std::ceil(high_share - compute_bound(high_share)));
  const double max_count =
      std::max(near_count + 1, std::floor(low_share + compute_bound(low_share)));
  // When fewer than `count` of its frames are left in the window.
  const auto get_exit_time = [&](double count) {
    const auto position = static_cast<std::size_t>(entry.frame_count - count);
    return (position < entry.save_times.size() ? entry.save_times[position] : now) + kBalanceWindow;
  };
  entry.max_count = static_cast<std::size_t>(max_count);
  const bool has_enough = entry.frame_count >= min_count;
  entry.has_deadline =
      min_count >= 1 && (has_enough || next_save_time_ < first_save_time_ + kBalanceWindow);
  if (!entry.has_deadline) return;
  TimePoint deadline = has_enough ? get_exit_time(min_count) : first_save_time_ + kBalanceWindow;
  // A receiver whose attempts have failed may need several attempts, with a backoff after each.
  if (now - entry.failure_time < kBalanceWindow)
    deadline = std::max(deadline - farm_.get_timing().frame_deadline,
                        std::min(get_release_time(index), deadline));
  deadlines_.emplace_back(deadline, ReceiverId{index});
}

bool BalanceWindow::has_save(ReceiverId receiver_id) const {
  return to_integer(receiver_id) < entries_.size() &&
         !entries_[to_integer(receiver_id)].save_times.empty();
}

// An earlier save would be one too many for a window.
TimePoint BalanceWindow::get_release_time(std::size_t index) const {
  const Entry& entry = entries_[index];
  const std::size_t frame_count =
      entry.save_times.size() + count_unsaved_attempts(state_.receivers[index]);
  if (frame_count < entry.max_count) return kLongAgo;
  const std::size_t position = frame_count - entry.max_count;
  return (position < entry.save_times.size() ? entry.save_times[position] : update_time_) +
         kBalanceWindow;
}

// Here and below, a save may be earlier or later than predicted by the lag timeout.
bool BalanceWindow::is_turn_early(ReceiverId receiver_id) const {
  return to_integer(receiver_id) < entries_.size() &&
         get_release_time(to_integer(receiver_id)) >
             next_save_time_ - farm_.get_timing().get_lag_timeout();
}

std::vector<ReceiverId> BalanceWindow::list_urgent_receivers() const {
  std::vector<ReceiverId> receivers;
  std::size_t urgent_count = 0;
  TimePoint save_time = next_save_time_ + farm_.get_timing().get_lag_timeout();
  for (const auto& [deadline, receiver_id] : deadlines_) {
    if (!entries_[to_integer(receiver_id)].has_deadline || state_.has_unsaved_frame(receiver_id))
      continue;
    receivers.push_back(receiver_id);
    save_time += frame_period_;  // If another receiver gets the next frame.
    if (deadline < save_time) urgent_count = receivers.size();
    if (receivers.size() == kAverageSampleCount) break;
  }
  receivers.resize(urgent_count);
  return receivers;
}

}  // namespace tfb
