#include "scheduler/leader/condition_observer.h"

#include <utility>

#include "scheduler/health/worker_monitor.h"
#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

constexpr Duration kSearchPeriod = 200ms;
constexpr Duration kReconnectionTimeout = kMissedPeriodCount * kReceiverHeartbeatPeriod;
constexpr Duration kLatePieceAge = 150ms;
// A late readout lacks the oldest frames too. These are the frames of a search period at 20 kHz.
constexpr std::size_t kMaxLateFrameCount = 4096;
// Counts as a reset of a sender's connections if it hits this fraction of the receivers.
constexpr std::size_t kResetFractionDivisor = 4;

}  // namespace

ConditionObserver::ConditionObserver(const CommandProposer& proposer, const FarmMonitor& farm,
                                     TimePoint outage_start_time, TimePoint now)
    : state_(proposer.get_state()),
      proposer_(proposer),
      farm_(farm),
      start_time_(now),
      search_time_(now) {
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    worker_lost_counts_.push_back(
        farm.get_receiver(static_cast<ReceiverId>(index)).report.worker_lost_count);
  }
  if (outage_start_time < now - kReconnectTime) begin_reconnection(now);
}

// Repeated outages must not hide a receiver that has had the time to reach even a follower.
Duration ConditionObserver::get_max_silence() const {
  return kReconnectionTimeout + get_spare_link_delay(state_.receivers.size()) * 3 / 2;
}

// The log keeps the sum, because a replica that restarts forgets what it has measured.
RecordSilence ConditionObserver::measure_silence(TimePoint now) const {
  RecordSilence silence{.duration =
                            *find_age(std::max(search_time_, farm_.get_restart_time()), now)};
  bool is_any_awaited = false;
  for (const ReceiverId id : reconnecting_receivers_) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    if (!receiver.is_presumed_up()) continue;
    silence.receiver_ids.push_back(id);
    is_any_awaited |= receiver.unheard_duration <= get_max_silence();
  }
  if (!is_any_awaited) silence.duration = {};
  return silence;
}

// Only just after an outage can a retry for a pause be taken for one for a reconnection.
std::optional<ConditionObserved> ConditionObserver::find_pause(ReceiverId receiver_id,
                                                               TimePoint now) {
  const ReceiverHealth& health = farm_.get_receiver(receiver_id);
  const PauseReport& pause = health.report.pause;
  if (!pause.age || pause.duration < farm_.get_timing().get_lag_timeout() / 2) return std::nullopt;
  const TimePoint end_time = health.report_time - *pause.age;
  if (end_time < outage_end_time_ ||
      end_time - pause.duration - kReconnectionTimeout > outage_end_time_ ||
      std::exchange(pause_counts_[receiver_id], pause.pause_count) == pause.pause_count) {
    return std::nullopt;
  }
  return ConditionObserved{.role = NodeRole::kReceiver,
                           .node_index = to_integer(receiver_id),
                           .condition = NodeCondition::kPaused,
                           .age = find_age(end_time, now),
                           .duration = pause.duration};
}

void ConditionObserver::begin_reconnection(TimePoint outage_end_time) {
  outage_end_time_ = outage_end_time;
  reconnection_deadline_ = outage_end_time + kReconnectionTimeout;
  reconnecting_receivers_.clear();
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    if (std::max<Duration>(farm_.get_silence_in_service(receiver_id),
                           state_.receivers[index].unheard_duration) <= get_max_silence()) {
      reconnecting_receivers_.insert(receiver_id);
    }
  }
}

void ConditionObserver::update_reconnection() {
  // A search must lie between two reconnections, or repeated stalls would hide an absent receiver.
  if (search_time_ >= reconnection_deadline_ &&
      farm_.get_stall_overlap(search_time_) > kReconnectTime) {
    begin_reconnection(farm_.get_restart_time());
  }
  std::erase_if(reconnecting_receivers_, [&](ReceiverId receiver_id) {
    const TimePoint report_time = farm_.get_receiver(receiver_id).report_time;
    if (report_time < outage_end_time_) return false;
    // While other receivers still return, the rest may be waiting for their handshakes.
    if (report_time < reconnection_deadline_) {
      reconnection_deadline_ =
          std::max(reconnection_deadline_, report_time + kReceiverHeartbeatPeriod);
    }
    return true;
  });
}

std::vector<Command> ConditionObserver::find_changes(const Consensus& consensus, TimePoint now) {
  std::vector<Command> changes;
  if (now - std::max(search_time_, farm_.get_restart_time()) < kSearchPeriod) return changes;
  const auto members = consensus.get_members();
  is_replica_silent_.resize(members.size());
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    const bool is_silent = !members[index].is_reachable;
    if (is_replica_silent_[index] == is_silent) continue;
    is_replica_silent_[index] = is_silent;
    changes.emplace_back(
        ConditionObserved{NodeRole::kScheduler, index,
                          is_silent ? NodeCondition::kSilent : NodeCondition::kRecovered});
  }
  leader_stall_time_ = consensus.get_leader_stall_time();
  update_reconnection();
  const auto traffic = survey_senders(now);
  for (std::uint32_t index = 0; index < state_.senders.size(); ++index) {
    const auto condition = find_sender_condition(static_cast<SenderId>(index), traffic[index], now);
    const SenderRecord& sender = state_.senders[index];
    if (condition != sender.condition && sender.incarnation != Incarnation{}) {
      changes.emplace_back(ConditionObserved{NodeRole::kSender, index, condition});
    }
  }
  worker_lost_counts_.resize(state_.receivers.size());
  for (std::uint32_t index = 0; index < state_.receivers.size(); ++index) {
    // Until a job's removal is committed, the FarmMonitor describes that job.
    const ReceiverRecord& receiver = state_.receivers[index];
    if (receiver.has_left ||
        farm_.get_receiver(ReceiverId{index}).removal_position < receiver.removal_position) {
      continue;
    }
    if (auto pause = find_pause(static_cast<ReceiverId>(index), now))
      changes.emplace_back(std::move(*pause));
    auto observation = find_receiver_condition(static_cast<ReceiverId>(index), now);
    if (observation.condition != state_.receivers[index].condition) {
      changes.emplace_back(std::move(observation));
    }
  }
  changes.emplace_back(measure_silence(now));
  search_time_ = now;
  return changes;
}

std::vector<ConditionObserver::SenderTraffic> ConditionObserver::survey_senders(
    TimePoint now) const {
  std::vector<SenderTraffic> traffic(state_.senders.size());
  for (std::size_t index = 0; index < traffic.size(); ++index) {
    const SenderHealth& health = farm_.get_sender(static_cast<SenderId>(index));
    traffic[index].lost_connection_count =
        now - health.path_loss_time < 2 * kSearchPeriod ? health.path_loss_count : 0;
  }
  for (const PartitionState& partition : state_.partitions)
    find_late_readouts(proposer_.get_tracker(partition.get_index()), traffic, now);
  return traffic;
}

void ConditionObserver::find_late_readouts(const FrameTracker& tracker,
                                           std::vector<SenderTraffic>& traffic, TimePoint now) {
  // The frames that only some readouts have may lie before the start.
  if (tracker.get_partition().is_run_start_open) return;
  const FrameTracker::Frame* previous = nullptr;  // Consecutive frames mostly lack the same pieces.
  for (const FrameId frame_id :
       tracker.list_oldest_frames(now - kLatePieceAge, kMaxLateFrameCount)) {
    const FrameTracker::Frame& frame = tracker.get_frame(frame_id);
    if (2 * frame.piece_count <= tracker.get_partition().run.senders.size() ||
        (previous != nullptr && previous->piece_bits == frame.piece_bits)) {
      continue;
    }
    previous = &frame;
    for (const SenderId id : tracker.list_missing_senders(frame)) {
      traffic[to_integer(id)].is_readout_late = true;
    }
  }
}

NodeCondition ConditionObserver::find_sender_condition(SenderId sender_id,
                                                       const SenderTraffic& traffic,
                                                       TimePoint now) const {
  const SenderHealth& health = farm_.get_sender(sender_id);
  const NodeCondition condition = state_.senders[to_integer(sender_id)].condition;
  // A connection from before an outage can time out between two statuses on its replacement.
  if (health.is_disconnected && now < reconnection_deadline_ &&
      farm_.is_sender_heard(sender_id, farm_.get_timing().get_status_timeout(), now)) {
    return condition;
  }
  // The connection of a cut path times out later. The next leader must not take that for an exit.
  if (health.is_disconnected && (health.has_exited || condition != NodeCondition::kSilent)) {
    return NodeCondition::kDisconnected;
  }
  // An earlier leader may have seen the connection close.
  if (condition == NodeCondition::kDisconnected &&
      farm_.get_sender_liveness(sender_id, now) != Liveness::kUp) {
    return NodeCondition::kDisconnected;
  }
  // A sender answers the leader's batches, so it is also silent while the leader stalls.
  const Duration timeout = farm_.get_sender_timeout() + leader_stall_time_;
  if (!farm_.is_sender_up(sender_id, now) && !farm_.is_sender_heard(sender_id, timeout, now))
    return NodeCondition::kSilent;
  // A reset also interrupts the sender's connection to the leader, so it counts after a return.
  if (traffic.lost_connection_count * kResetFractionDivisor > state_.receiver_ids.size()) {
    return NodeCondition::kConnectionsReset;
  }
  // A sender that has just returned explains its late pieces by itself.
  if (now - health.up_time < 3 * kSearchPeriod) return NodeCondition::kRecovered;
  return traffic.is_readout_late ? NodeCondition::kReadoutLate : NodeCondition::kRecovered;
}

ConditionObserved ConditionObserver::find_receiver_condition(ReceiverId receiver_id,
                                                             TimePoint now) {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const ReceiverHealth& health = farm_.get_receiver(receiver_id);
  const std::uint32_t index = to_integer(receiver_id);
  const auto observe = [&](NodeCondition condition) {
    return ConditionObserved{NodeRole::kReceiver, index, condition};
  };
  if (now < reconnection_deadline_ && reconnecting_receivers_.contains(receiver_id)) {
    return observe(receiver.condition);
  }
  const auto worker_condition = find_worker_condition(receiver, health.report);
  const std::uint64_t lost_count = health.report.worker_lost_count;
  if (std::exchange(worker_lost_counts_[index], lost_count) < lost_count &&
      worker_condition != NodeCondition::kWorkersFailing) {
    return observe(NodeCondition::kWorkerLost);
  }
  if (health.is_disconnected) return observe(NodeCondition::kDisconnected);
  if (health.report_time == kLongAgo && receiver.unheard_duration > get_max_silence()) {
    return observe(NodeCondition::kDisconnected);
  }
  if (farm_.find_report(state_, receiver_id) == nullptr) {
    const bool is_absent = receiver.is_presumed_up() &&
                           farm_.get_receiver_liveness(state_, receiver_id, now) == Liveness::kDown;
    return observe(is_absent ? NodeCondition::kDisconnected : receiver.condition);
  }
  if (farm_.is_receiver_silent(receiver_id, now)) return observe(NodeCondition::kSilent);
  // A new incarnation is still connecting.
  if (state_.get_partition(receiver_id).run.is_active() && health.disconnect_time != kLongAgo) {
    auto senders = farm_.find_broken_paths(state_, receiver_id, now);
    if (!senders.empty()) {
      return {NodeRole::kReceiver, index, NodeCondition::kBrokenPath, std::move(senders)};
    }
  }
  // A receiver that has other links is slow to dial a replica that has restarted.
  // So is a job that has just joined.
  const TimePoint dial_time =
      receiver.profile.is_job
          ? std::max(start_time_, now + kReceiverHeartbeatPeriod -
                                      farm_.get_position_clock().get_min_age(
                                          to_integer(receiver.incarnation), now))
          : start_time_;
  const TimePoint link_time =
      health.direct_report_time == kLongAgo
          ? dial_time + get_spare_link_delay(state_.receivers.size()) * 3 / 2
          : start_time_;
  // After an outage, its first link can be to a follower.
  const bool is_reconnecting = now < reconnection_deadline_ &&
                               health.direct_report_time == kLongAgo &&
                               receiver.condition != NodeCondition::kLeaderPath;
  if (!is_reconnecting && health.report_time > link_time &&
      health.report_time - health.direct_report_time > kReceiverHeartbeatPeriod * 3 / 2) {
    return observe(NodeCondition::kLeaderPath);
  }
  if (worker_condition) return observe(*worker_condition);
  if (proposer_.get_uplinks(receiver.partition_index).is_limited(receiver_id, now))
    return observe(NodeCondition::kSlowUplink);
  // A full receiver recovers with its second free slot, so that it does not alternate per frame.
  const std::size_t margin = receiver.condition == NodeCondition::kFull ? 1 : 0;
  const bool is_full = receiver.profile.slot_count > 1 &&
                       receiver.frames.size() + margin >= count_usable_slots(receiver);
  if (is_full) return observe(NodeCondition::kFull);
  return observe(health.report.is_worker_absent ? NodeCondition::kWorkerAbsent
                                                : NodeCondition::kRecovered);
}

}  // namespace tfb
