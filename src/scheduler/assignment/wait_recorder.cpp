#include "scheduler/assignment/wait_recorder.h"

#include <algorithm>

#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

constexpr std::size_t kAwaitedAttemptCount = 8;
constexpr std::size_t kLastPiecesSampleCount = 32;
// Among equal senders, none is last in this many samples and in three of four, and this many times
// as often as most.
constexpr std::size_t kMinLastCount = kLastPiecesSampleCount / 2;
constexpr std::size_t kMinLastFactor = 4;

// Those that the receiver cannot connect to, or that have stalled one of its attempts.
std::vector<SenderId> list_failed_senders(const ReceiverReport& report) {
  std::vector<SenderId> senders = report.disconnected_senders;
  for (const SlotReport& slot : report.slots) {
    if (!slot.forecast || !slot.forecast->is_stalled) continue;
    std::vector<SenderId> merged;
    std::ranges::set_union(
        senders, slot.overdue_senders.empty() ? slot.missing_senders : slot.overdue_senders,
        std::back_inserter(merged));
    senders = std::move(merged);
  }
  return senders;
}

template <typename Id>
void erase_empty_histories(std::map<Id, SampleHistory>& histories, const SampleGrid& grid) {
  std::erase_if(histories, [&](const auto& entry) { return entry.second.get_samples(grid) == 0; });
}

}  // namespace

void WaitRecorder::record_waits(TimePoint now) {
  const SampleGrid grid(context_.timing, now);
  const TimePoint start_time = std::exchange(record_time_, now);
  record_log_stall(now);
  if (committed_position_ >= context_.state.position) commit_time_ = now;
  erase_empty_histories(sender_outages_, grid);
  record_sender_outages(grid, now);
  if (grid.select_samples(start_time) == 0) return;
  std::erase_if(failures_, [&](const auto& entry) {
    return !context_.tracker.get_frames().contains(entry.first);
  });
  erase_empty_histories(awaited_receivers_, grid);
  erase_empty_histories(receiver_outages_, grid);
  const std::vector<ReceiverId> receivers = attempts_.list_oldest_receivers(kAwaitedAttemptCount);
  for (const ReceiverId id : receivers) awaited_receivers_[id].add_interval(start_time, grid);
  if (const auto id = attempts_.find_silent_receiver(now))
    receiver_outages_[*id].add_interval(now - attempts_.get_time_since_save(now), grid);
  std::erase_if(last_pieces_, [&](const LastPieces& pieces) {
    return now - pieces.time > context_.timing.frame_deadline;
  });
  if (receivers.empty() || !context_.farm.get_queues().are_shared_paths_clear(now)) return;
  if (auto senders = list_slow_senders(); !senders.empty()) {
    slow_paths_.senders = std::move(senders);
    slow_paths_.receiver_id = receivers.front();
    slow_paths_.history.add_interval(last_pieces_.front().time, grid);
  }
}

bool WaitRecorder::is_log_stalled(TimePoint now) const {
  return committed_position_ < context_.state.position &&
         now - commit_time_ >= context_.timing.credit_wait;
}

void WaitRecorder::record_log_stall(TimePoint now) {
  if (!is_log_stalled(now)) return;
  log_stall_time_ = now;
  log_stalls_.add_interval(commit_time_, {context_.timing, now});
}

void WaitRecorder::record_commit(LogPosition position, TimePoint now) {
  record_log_stall(now);
  committed_position_ = position;
  commit_time_ = now;
}

void WaitRecorder::record_revocation(FrameId frame_id, AttemptId id, TimePoint now) {
  if (auto failure = attempts_.describe_failure(id, now))
    failures_[frame_id].push_back(std::move(*failure));
}

// The interval spreads the samples over receivers and time, and bounds their cost.
void WaitRecorder::record_progress(const SlotReport& report, TimePoint now) {
  const std::vector<SenderId>& senders = report.missing_senders;
  if (senders.empty() || 2 * senders.size() > context_.partition.run.senders.size() ||
      (!last_pieces_.empty() &&
       now - last_pieces_.back().time < kQueueWindow / kLastPiecesSampleCount) ||
      std::ranges::count(last_pieces_, report.attempt, &LastPieces::attempt) > 0) {
    return;
  }
  if (last_pieces_.size() == kLastPiecesSampleCount) last_pieces_.pop_front();
  last_pieces_.push_back({now, report.attempt, senders});
}

// A sender with more bytes is last anyway, so it is compared only with those of about its rate.
std::vector<SenderId> WaitRecorder::list_slow_senders() const {
  std::vector<std::size_t> counts(context_.state.senders.size());
  for (const LastPieces& pieces : last_pieces_) {
    for (const SenderId id : pieces.senders) {
      if (to_integer(id) < counts.size()) ++counts[to_integer(id)];
    }
  }
  const auto get_count = [&](SenderId id) { return counts[to_integer(id)]; };
  const auto get_rate = [&](SenderId id) {
    return context_.farm.get_queues().get_published_bytes_per_s(id);
  };
  std::vector<SenderId> senders = context_.partition.run.senders;
  if (senders.empty()) return {};
  const SenderId last_id = std::ranges::max(senders, {}, get_count);
  if (get_count(last_id) < std::max(kMinLastCount, last_pieces_.size() * 3 / 4)) return {};
  std::erase_if(senders, [&](SenderId id) { return get_rate(id) < get_rate(last_id) / 4 * 3; });
  const auto quick_count = std::ranges::count_if(
      senders, [&](SenderId id) { return kMinLastFactor * get_count(id) <= get_count(last_id); });
  if (2 * quick_count < std::ssize(senders)) return {};
  std::erase_if(senders, [&](SenderId id) { return 2 * get_count(id) <= get_count(last_id); });
  return senders;
}

void WaitRecorder::record_sender_outages(const SampleGrid& grid, TimePoint now) {
  const FarmMonitor& farm = context_.farm;
  for (const SenderId id : context_.partition.run.senders) {
    const SenderHealth& sender = farm.get_sender(id);
    if (sender.has_exited || farm.get_sender_liveness(id, now) == Liveness::kDown)
      sender_outages_[id].add_interval(sender.status_time, grid);
  }
  for (const SenderId id : list_unreached_senders(now))
    sender_outages_[id].add_interval(attempts_.get_senders().get_cut_time(id), grid);
}

// Those that most receivers fail to reach, and that have no contact with any: the losses of the
// receivers' own links also stall attempts and dials. A receiver that is idle does not know. One
// that is full counts in favour of every sender, because no retry can test it.
std::vector<SenderId> WaitRecorder::list_unreached_senders(TimePoint now) const {
  std::vector<SenderId> senders = attempts_.get_senders().list_cut_senders(now);
  std::erase_if(senders,
                [&](SenderId id) { return context_.farm.get_queues().has_data_contact(id); });
  if (senders.empty() || !attempts_.is_stalled(now)) return {};
  const ClusterState& state = context_.state;
  std::vector<std::size_t> failure_counts(state.senders.size());
  std::size_t receiver_count = 0;
  for (const auto& [name, receiver_id] : state.receiver_ids) {
    if (&state.get_partition(receiver_id) != &context_.partition ||
        !context_.farm.is_receiver_up(state, receiver_id, now)) {
      continue;
    }
    const ReceiverRecord& receiver = state.get_receiver(receiver_id);
    const ReceiverReport& report = context_.farm.get_receiver(receiver_id).report;
    const std::vector<SenderId> failed_senders = list_failed_senders(report);
    for (const SenderId sender_id : failed_senders) {
      if (to_integer(sender_id) < failure_counts.size()) ++failure_counts[to_integer(sender_id)];
    }
    receiver_count +=
        !failed_senders.empty() || receiver.frames.size() >= count_usable_slots(receiver) ||
        std::ranges::count(report.slots, SlotStatus::kBuilding, &SlotReport::status) > 0;
  }
  std::erase_if(senders,
                [&](SenderId id) { return 2 * failure_counts[to_integer(id)] <= receiver_count; });
  return senders;
}

SampleMask WaitRecorder::get_scheduler_waits(const SampleGrid& grid) const {
  return grid.select_samples(context_.outage_start_time, context_.term_start_time) |
         context_.farm.get_own_stalls().get_samples(grid) | log_stalls_.get_samples(grid);
}

std::vector<AttemptMonitor::Failure> WaitRecorder::list_failures(FrameId frame_id, AttemptId id,
                                                                 TimePoint now) const {
  std::vector<AttemptMonitor::Failure> failures;
  if (const auto entry = failures_.find(frame_id); entry != failures_.end())
    failures = entry->second;
  if (auto failure = attempts_.describe_failure(id, now)) failures.push_back(std::move(*failure));
  return failures;
}

}  // namespace tfb
