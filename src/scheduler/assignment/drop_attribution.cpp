#include "scheduler/assignment/drop_attribution.h"

#include <algorithm>

#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

template <typename Id>
struct LongestQueue {
  Id node_id{};
  Attribution kind = Attribution::kUndetermined;
  Duration duration{};
};

bool is_selected(const PolicyContext& context, ReceiverId receiver_id) {
  const ClusterState& state = context.state;
  return to_integer(receiver_id) < state.receivers.size() &&
         context.partition.has_receiver(state.get_receiver(receiver_id));
}

Duration get_queue_duration(const StatedQueues& queues, Attribution kind, bool counts_busy_link,
                            TimePoint now) {
  if (kind == Attribution::kCpu) return queues.cpu.get_duration(now);
  return std::max(queues.link.get_duration(now),
                  counts_busy_link ? queues.busy_link.get_duration(now) : 0ns);
}

template <typename Id, typename Predicate>
LongestQueue<Id> find_longest_queue(const std::map<Id, StatedQueues>& nodes,
                                    const Predicate& is_in_run, bool counts_busy_link,
                                    TimePoint now) {
  LongestQueue<Id> longest;
  for (const Attribution kind : {Attribution::kLink, Attribution::kCpu}) {
    for (const auto& [node_id, queues] : nodes) {
      const Duration duration = get_queue_duration(queues, kind, counts_busy_link, now);
      if (duration > longest.duration && is_in_run(node_id)) longest = {node_id, kind, duration};
    }
  }
  return longest;
}

// Without those that have lasted at most half as long as another.
template <typename Predicate>
std::size_t count_host_queues(const std::map<SenderId, StatedQueues>& senders,
                              const Predicate& is_in_run, TimePoint now) {
  std::vector<Duration> durations;
  for (const auto& [sender_id, queues] : senders) {
    if (is_in_run(sender_id)) durations.push_back(queues.busy_link.get_duration(now));
  }
  const Duration longest = durations.empty() ? 0ns : std::ranges::max(durations);
  return std::ranges::count_if(durations, [&](Duration value) { return 2 * value > longest; });
}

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

}  // namespace

void DropAttribution::update_evidence(TimePoint now) {
  bottleneck_ = find_bottleneck(now);
  update_outages(now);
}

void DropAttribution::update_outages(TimePoint now) {
  std::erase_if(outages_, [&](const auto& entry) {
    return now - entry.second.end_time > context_.timing.frame_deadline;
  });
  const FarmMonitor& farm = context_.farm;
  for (const SenderId sender_id : context_.partition.run.senders) {
    const SenderHealth& sender = farm.get_sender(sender_id);
    if (sender.has_exited || farm.get_sender_liveness(sender_id, now) == Liveness::kDown)
      record_outage(sender_id, sender.status_time, now);
  }
  for (const SenderId sender_id : list_unreached_senders(now))
    record_outage(sender_id, attempts_.get_senders().get_cut_time(sender_id), now);
}

void DropAttribution::record_outage(SenderId sender_id, TimePoint start_time, TimePoint now) {
  Outage& outage = outages_.try_emplace(sender_id, Outage{start_time, now}).first->second;
  const bool is_continued = start_time <= outage.end_time;
  outage = {is_continued ? std::min(outage.start_time, start_time) : start_time, now};
}

// Those that most receivers fail to reach, and that have no contact with any: the losses of the
// receivers' own links also stall attempts and dials. A receiver that is idle does not know. One
// that is full counts in favour of every sender, because no retry can test it.
std::vector<SenderId> DropAttribution::list_unreached_senders(TimePoint now) const {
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

// A few frames in a row keep any link busy. The links are the limit only if that holds for half of
// the receivers in service.
std::optional<ReceiverId> DropAttribution::find_busy_receiver(TimePoint now) const {
  const ClusterState& state = context_.state;
  LongestQueue<ReceiverId> longest;
  std::ptrdiff_t busy_count = 0;
  for (const auto& [receiver_id, queues] : context_.farm.get_queues().get_receivers()) {
    const Duration duration = queues.busy_link.get_duration(now);
    if (duration == 0ns || !is_selected(context_, receiver_id)) continue;
    ++busy_count;
    if (duration > longest.duration) longest = {receiver_id, Attribution::kLink, duration};
  }
  const auto is_in_service = [&](const auto& entry) {
    const ReceiverRecord& receiver = state.get_receiver(entry.second);
    return context_.partition.has_receiver(receiver) && receiver.accepts_frames() &&
           context_.farm.is_receiver_up(state, entry.second, now);
  };
  if (busy_count == 0 || 2 * busy_count < std::ranges::count_if(state.receiver_ids, is_in_service))
    return std::nullopt;
  return longest.node_id;
}

// Every frame needs every sender, so a sender's queue limits the farm, while one receiver's need
// not. A queue that has lasted at most half as long as another is a burst, or a consequence.
DropAttribution::Result DropAttribution::find_bottleneck(TimePoint now) const {
  const QueueMonitor& queues = context_.farm.get_queues();
  const auto has_sender = [&](SenderId id) { return context_.partition.run.contains_sender(id); };
  const auto has_receiver = [&](ReceiverId id) { return is_selected(context_, id); };
  // Hosts that limit the rate to each receiver give most senders a queue, on links that are idle.
  const bool is_minority = 2 * count_host_queues(queues.get_senders(), has_sender, now) <=
                           context_.partition.run.senders.size();
  const auto sender = find_longest_queue(queues.get_senders(), has_sender, is_minority, now);
  const auto receiver = find_longest_queue(queues.get_receivers(), has_receiver, false, now);
  if (receiver.duration > 0ns && receiver.duration >= 2 * sender.duration)
    return {receiver.kind, {}, receiver.node_id};
  if (sender.duration == 0ns) {
    // The queues in most senders' hosts may as well be the limit.
    const auto receiver_id = is_minority ? find_busy_receiver(now) : std::nullopt;
    return receiver_id ? Result{Attribution::kLink, {}, receiver_id} : Result{};
  }
  Result result{sender.kind};
  for (const auto& [sender_id, stated] : queues.get_senders()) {
    if (2 * get_queue_duration(stated, sender.kind, is_minority, now) > sender.duration &&
        has_sender(sender_id))
      result.senders.push_back(sender_id);
  }
  return result;
}

std::vector<SenderId> DropAttribution::list_senders_with_outage(const FrameTracker::Frame& frame,
                                                                Duration min_duration) const {
  std::vector<SenderId> senders;
  for (const auto& [sender_id, outage] : outages_) {
    if (outage.end_time - std::max(outage.start_time, frame.first_piece_time) > min_duration)
      senders.push_back(sender_id);
  }
  return senders;
}

DropAttribution::Result DropAttribution::attribute_drop(FrameKey key, Outcome reason,
                                                        TimePoint now) const {
  const FrameTracker::Frame& frame = context_.tracker.get_frames().at(key.frame_id);
  // A fault that took less of the complete frame's time does not explain its drop.
  const Duration min_duration = scale_duration(now - frame.last_piece_time, kSlackShare);
  if (auto senders = list_senders_with_outage(frame, min_duration); !senders.empty()) {
    // A full queue also loses its sender's statuses.
    if (reason == Outcome::kNoBandwidth && std::ranges::includes(bottleneck_.senders, senders))
      return bottleneck_;
    return {Attribution::kUnreachable, std::move(senders)};
  }
  if (const auto receiver_id = attempts_.find_silent_receiver(now))
    return {Attribution::kUnreachable, {}, receiver_id};
  if (bottleneck_.attribution != Attribution::kUndetermined || reason == Outcome::kNoBandwidth)
    return bottleneck_;
  const FrameRecord* record = context_.state.find_frame(key);
  if (record == nullptr) return {};
  auto failure = attempts_.find_longest_failure(key.frame_id, record->attempt, now);
  if (failure.duration <= min_duration) return {};
  return {failure.senders.empty() ? Attribution::kUnreachable : Attribution::kPath,
          std::move(failure.senders), failure.receiver_id};
}

DropFrames DropAttribution::create_drop(FrameKey key, Outcome reason, TimePoint now) const {
  Result result = attribute_drop(key, reason, now);
  return {key.run_id,
          {key.frame_id, key.frame_id},
          reason,
          std::move(result.senders),
          result.receiver_id,
          result.attribution};
}

}  // namespace tfb
