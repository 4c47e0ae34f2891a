#include "scheduler/assignment/sender_monitor.h"

#include <algorithm>

namespace tfb {

void SenderMonitor::update_silences(TimePoint now) {
  bool is_any_slow = false;
  std::size_t silent_count = 0;
  Duration longest_stall{};
  longest_silence_ = {};
  for (const SenderId sender_id : context_.partition.run.senders) {
    if (context_.farm.is_sender_heard(sender_id, context_.timing.get_status_timeout(), now))
      continue;
    const Duration duration = now - std::max(context_.farm.get_sender(sender_id).status_time,
                                             context_.farm.get_restart_time());
    silences_.resize(context_.state.senders.size());
    silences_.at(to_integer(sender_id)) = {now, duration};
    silence_time_ = now;
    ++silent_count;
    const Duration term_duration =
        now - std::max(context_.farm.get_sender(sender_id).status_time, context_.term_start_time);
    longest_silence_ = std::max(longest_silence_, term_duration);
    const bool is_delivering = is_delivering_through_queue(sender_id, now);
    if (!is_delivering) longest_stall = std::max(longest_stall, term_duration);
    is_any_slow |= is_delivering || context_.farm.is_sender_up(sender_id, now);
  }
  if (silence_time_ == now && !is_any_slow) outage_time_ = now;
  if (static_cast<double>(silent_count) >
      kSlackShare * static_cast<double>(context_.partition.run.senders.size()))
    shared_silence_time_ = now;
  if (has_replica_stalled(now)) stalls_.record_stall(update_time_, now);
  update_time_ = now;
  if (2 * silent_count > context_.partition.run.senders.size()) {
    majority_silence_time_ = now;
  } else if (longest_stall > 0ns) {
    stalls_.record_stall(std::max(now - longest_stall, majority_silence_time_), now);
  }
}

// A full link delays and loses its sender's statuses. Every save needs a piece of that sender, so
// its silence is then neither a stall nor an outage.
bool SenderMonitor::is_delivering_through_queue(SenderId sender_id, TimePoint now) const {
  return save_time_ >= now - context_.farm.get_sender_timeout() && has_link_queue(sender_id, now);
}

bool SenderMonitor::has_link_queue(SenderId sender_id, TimePoint now) const {
  const auto& queues = context_.farm.get_queues().get_senders();
  const auto entry = queues.find(sender_id);
  return entry != queues.end() && entry->second.link.get_samples({context_.timing, now}) != 0;
}

// The input that has queued during a stall of this replica precedes the next update.
Duration SenderMonitor::get_longest_stall(TimePoint start_time, TimePoint now) const {
  return std::max(stalls_.get_longest_overlap(start_time),
                  has_replica_stalled(now) ? now - std::max(update_time_, start_time) : 0ns);
}

void SenderMonitor::record_save(TimePoint now) {
  save_time_ = now;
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
  if (!stalling_senders.empty() && stalling_senders != earlier_senders)
    stall_report_time_ = std::max(stall_report_time_, report_time);
}

std::vector<SenderId> SenderMonitor::list_cut_senders(TimePoint now) const {
  const Duration timeout = scale_duration(context_.timing.get_drop_age(), kSlackShare);
  std::vector<SenderId> senders;
  for (const auto& [sender_id, stall_time] : stall_times_) {
    if (now - stall_time > timeout && context_.partition.run.contains_sender(sender_id))
      senders.push_back(sender_id);
  }
  return senders;
}

bool SenderMonitor::is_any_queued(const std::vector<SenderId>& senders, Duration delay) const {
  return std::ranges::any_of(senders, [&](SenderId sender_id) {
    return scale_duration(context_.farm.get_sender(sender_id).queue_delay, kLagMargin) > delay;
  });
}

}  // namespace tfb
