#include "scheduler/distribution/view_filter.h"

#include <utility>

#include "protocol/frame_group.h"

namespace tfb {

double get_idle_slot_fraction(const ReceiverRecord& record, Duration view_delay) {
  return record.capacity_hz * std::chrono::duration<double>(view_delay).count() /
         record.profile.slot_count;
}

void ViewFilter::set_replicas(const ConsensusOptions& options, std::optional<ReplicaIndex> leader) {
  replica_index_ = options.replica_index;
  replica_count_ = options.replica_count;
  leader_ = leader;
}

bool ViewFilter::withhold_change(ReceiverId receiver_id, bool is_release, TimePoint now) {
  Receiver& receiver = get_receiver(receiver_id);
  const ReceiverRecord& record = state_.get_receiver(receiver_id);
  const bool has_assignment =
      std::exchange(receiver.assignment_count, record.assignment_count) != record.assignment_count;
  const bool has_probe =
      std::exchange(receiver.probe_position, record.probe_position) != record.probe_position;
  // A receiver without groups repeats the report of a release until it gets the view.
  is_release = is_release && has_frame_groups(record);
  if (!is_filtered(receiver_id) || !(is_release || has_preferred_replica(receiver_id))) {
    receiver.known_position = state_.position;
    return false;
  }
  if (is_release) {
    if (receiver.release.position <= receiver.known_position)
      receiver.release.due_time = now + kReceiverHeartbeatPeriod / 2;
    receiver.release.position = state_.position;
  } else {
    receiver.other_change = {state_.position, now + farm_.get_timing().replica_timeout};
  }
  if (has_assignment || has_probe) expect_answer(receiver_id, now);
  return true;
}

void ViewFilter::expect_answer(ReceiverId receiver_id, TimePoint now) {
  if (get_receiver(receiver_id).known_position >= state_.position) return;
  answers_.push_back({now + farm_.get_timing().replica_timeout, receiver_id, state_.position});
}

bool ViewFilter::record_report(const ReceiverReport& report, TimePoint now) {
  if (to_integer(report.receiver_id) >= state_.receivers.size() ||
      report.incarnation != state_.get_receiver(report.receiver_id).incarnation) {
    return false;
  }
  Receiver& receiver = get_receiver(report.receiver_id);
  if (!report.view_echoes.empty()) receiver.echoed_replicas.reset();
  for (const ViewEcho& echo : report.view_echoes) {
    if (echo.timestamp.replica_index < kMaxReplicaCount && !echo.timestamp.has_slow_path)
      receiver.echoed_replicas.set(echo.timestamp.replica_index);
  }
  receiver.known_position = std::max(receiver.known_position, report.view_position);
  const auto is_due = [&](const WithheldChange& change) {
    return change.position > receiver.known_position && now >= change.due_time;
  };
  if (!is_due(receiver.release) && !is_due(receiver.other_change)) return false;
  receiver.known_position = state_.position;
  return true;
}

std::optional<ReceiverId> ViewFilter::take_unanswered_receiver(TimePoint now) {
  while (!answers_.empty()) {
    const auto [time, receiver_id, position] = answers_.front();
    Receiver& receiver = get_receiver(receiver_id);
    const bool is_answered = position <= receiver.known_position;
    if (!is_answered && now < time) break;
    answers_.pop_front();
    if (is_answered) continue;
    receiver.known_position = state_.position;
    return receiver_id;
  }
  return std::nullopt;
}

void ViewFilter::forget_changes() {
  receivers_.clear();
  answers_.clear();
}

ViewFilter::Receiver& ViewFilter::get_receiver(ReceiverId receiver_id) {
  receivers_.resize(state_.receivers.size());
  return receivers_.at(to_integer(receiver_id));
}

bool ViewFilter::is_filtered(ReceiverId receiver_id) const {
  const ReceiverRecord& record = state_.get_receiver(receiver_id);
  // The only source of a view can be up to replica_timeout late, and a slot is idle meanwhile.
  const bool has_cheap_delay =
      farm_.get_estimates(record.partition_index).frame_rate_hz >= kMinViewFilterRateHz &&
      get_idle_slot_fraction(record, farm_.get_timing().replica_timeout) <= kMaxIdleSlotFraction;
  return (has_cheap_delay || has_frame_groups(record)) && record.is_in_service() &&
         farm_.find_report(state_, receiver_id) != nullptr;
}

bool ViewFilter::has_frame_groups(const ReceiverRecord& record) const {
  return get_max_group_size(farm_.get_estimates(record.partition_index).frame_rate_hz,
                            record.capacity_hz, record.profile.slot_count) > 1;
}

// The followers are preferred in an order that differs between receivers, and the leader comes
// last.
bool ViewFilter::has_preferred_replica(ReceiverId receiver_id) {
  if (!leader_) return false;
  const std::uint32_t follower_count = replica_count_ - 1;
  for (std::uint32_t rank = 0; rank < follower_count; ++rank) {
    const ReplicaIndex follower =
        (*leader_ + 1 + (to_integer(receiver_id) + rank) % follower_count) % replica_count_;
    if (follower == replica_index_) return false;
    if (get_receiver(receiver_id).echoed_replicas[follower]) return true;
  }
  return false;
}

}  // namespace tfb
