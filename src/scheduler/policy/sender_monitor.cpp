#include "scheduler/policy/sender_monitor.h"

#include <algorithm>

namespace tfb {

void SenderMonitor::update_silences(TimePoint now) {
  bool is_any_slow = false;
  std::size_t silent_count = 0;
  longest_silence_ = {};
  for (const SenderId sender_id : context_.state.run.senders) {
    if (context_.farm.is_sender_heard(sender_id, context_.timing.get_status_timeout(), now))
      continue;
    const Duration duration = now - std::max(context_.farm.get_sender(sender_id).status_time,
                                             context_.farm.get_restart_time());
    silences_.resize(context_.state.senders.size());
    silences_.at(to_integer(sender_id)) = {now, duration};
    silence_time_ = now;
    ++silent_count;
    longest_silence_ = std::max(
        longest_silence_,
        now - std::max(context_.farm.get_sender(sender_id).status_time, context_.term_start_time));
    is_any_slow |= context_.farm.is_sender_up(sender_id, now);
  }
  if (silence_time_ == now && !is_any_slow) outage_time_ = now;
  if (static_cast<double>(silent_count) >
      kSlackShare * static_cast<double>(context_.state.run.senders.size()))
    shared_silence_time_ = now;
}

void SenderMonitor::record_save() {
  stall_duration_ += (longest_silence_ - stall_duration_) / kAverageSampleCount;
  stall_times_.clear();
}

void SenderMonitor::record_progress(const SlotReport& report,
                                    const std::vector<SenderId>& earlier_senders,
                                    const std::vector<SenderId>& stalling_senders,
                                    TimePoint attempt_start_time, TimePoint report_time) {
  std::erase_if(stall_times_, [&](const auto& entry) {
    const auto [sender_id, stall_time] = entry;
    const bool has_resumed = std::ranges::binary_search(earlier_senders, sender_id) &&
                             !std::ranges::binary_search(stalling_senders, sender_id);
    // The piece of an older attempt may have arrived before the stall.
    return has_resumed || (attempt_start_time > stall_time &&
                           !std::ranges::binary_search(report.missing_senders, sender_id));
  });
  for (const SenderId sender_id : stalling_senders) stall_times_.emplace(sender_id, report_time);
  if (!stalling_senders.empty()) stall_report_time_ = std::max(stall_report_time_, report_time);
}

std::vector<SenderId> SenderMonitor::list_cut_senders(TimePoint now) const {
  const Duration timeout = scale_duration(context_.timing.get_drop_age(), kSlackShare);
  std::vector<SenderId> senders;
  for (const auto& [sender_id, stall_time] : stall_times_) {
    if (now - stall_time > timeout && context_.state.run.contains_sender(sender_id))
      senders.push_back(sender_id);
  }
  return senders;
}

bool SenderMonitor::is_any_queued(const std::vector<SenderId>& senders, Duration delay) const {
  return std::ranges::any_of(senders, [&](SenderId sender_id) {
    return scale_duration(context_.farm.get_sender(sender_id).queue_delay, kLagMargin) > delay;
  });
}

void SenderMonitor::hold_slowest_senders(bool is_held) {
  const RunInfo& run = context_.state.run;
  if (!is_held || !std::ranges::includes(run.senders, held_senders_)) held_senders_.clear();
  if (is_held && held_senders_.empty() && !run.senders.empty())
    held_senders_ = list_slowest_senders();
}

double SenderMonitor::get_missing_count(SenderId sender_id) const {
  return context_.farm.get_sender(sender_id).missing_count;
}

double SenderMonitor::find_median_count() const {
  std::vector<SenderId> ranking = context_.state.run.senders;
  const auto median = ranking.begin() + (std::ssize(ranking) - 1) / 2;
  std::ranges::nth_element(ranking, median, {}, [&](SenderId id) { return get_missing_count(id); });
  return get_missing_count(*median);
}

bool SenderMonitor::is_median_quicker(double share) const {
  const std::vector<SenderId>& senders = context_.state.run.senders;
  if (senders.empty()) return false;
  const auto get_count = [&](SenderId id) { return get_missing_count(id); };
  return find_median_count() < share * get_count(std::ranges::max(senders, {}, get_count));
}

bool SenderMonitor::is_any_quicker(double share) const {
  if (context_.state.run.senders.empty()) return false;
  const auto get_count = [&](SenderId id) { return get_missing_count(id); };
  const auto [fastest, slowest] = std::ranges::minmax(context_.state.run.senders, {}, get_count);
  return get_count(fastest) < share * get_count(slowest);
}

// The losses of a slow majority make the receivers require grants. The other senders' pieces then
// wait for a part of the queue's time too, but a gap remains between the two groups.
std::vector<SenderId> SenderMonitor::list_slow_majority() const {
  std::vector<SenderId> senders = context_.state.run.senders;
  if (senders.empty()) return senders;
  std::vector<double> counts;
  for (const SenderId id : senders) counts.push_back(get_missing_count(id));
  std::ranges::sort(counts);
  std::size_t index = (counts.size() - 1) / 2;
  while (index > 0 && kLagMargin * counts[index - 1] >= counts[index]) --index;
  const double min_count = index > 0 ? counts[index] : 0;
  std::erase_if(senders, [&](SenderId id) { return get_missing_count(id) < min_count; });
  return senders;
}

std::vector<SenderId> SenderMonitor::list_down_senders(TimePoint now) const {
  std::vector<SenderId> senders = context_.state.run.senders;
  std::erase_if(senders, [&](SenderId id) { return context_.farm.is_sender_up(id, now); });
  return senders;
}

std::vector<SenderId> SenderMonitor::list_bottleneck_senders(TimePoint now) const {
  if (auto senders = list_down_senders(now); !senders.empty()) return senders;
  if (auto senders = list_cut_senders(now); !senders.empty()) return senders;
  return held_senders_.empty() ? list_slowest_senders() : held_senders_;
}

// Every piece is missing for the wire time, and those of a bottleneck for longer.
std::vector<SenderId> SenderMonitor::list_slowest_senders() const {
  const auto get_count = [&](SenderId id) { return get_missing_count(id); };
  std::vector<SenderId> senders = context_.state.run.senders;
  const auto [fastest, slowest] = std::ranges::minmax(senders, {}, get_count);
  // For the time in its queue, only the pieces of a bottleneck are missing. Unless the median
  // sender is spared a part of that time, or the fastest most of it, the queue is one that all
  // share.
  const double queue_count = get_count(slowest) * queue_share_;
  if (get_count(slowest) - find_median_count() < kSlackShare * queue_count &&
      get_count(slowest) - get_count(fastest) < (1 - kSlackShare) * queue_count) {
    return list_slow_majority();
  }
  // A difference within the averages' noise tells no sender from another.
  const double threshold =
      get_count(slowest) - std::max(kSlackShare * (get_count(slowest) - get_count(fastest)),
                                    get_count(slowest) / kAverageSampleCount);
  std::erase_if(senders, [&](SenderId sender_id) { return get_count(sender_id) < threshold; });
  return senders;
}

}  // namespace tfb
