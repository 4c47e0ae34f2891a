#include "scheduler/supervision/condition_observer.h"

#include <utility>

#include "scheduler/supervision/worker_monitor.h"

namespace tfb {

namespace {

constexpr Duration kSearchPeriod = 200ms;
constexpr Duration kLatePieceAge = 150ms;
// Counts as a reset of a sender's connections if it hits this fraction of the receivers.
constexpr std::size_t kResetFractionDivisor = 4;

}  // namespace

ConditionObserver::ConditionObserver(const Leader& leader, const FarmMonitor& farm,
                                     TimePoint outage_start_time, TimePoint now)
    : state_(leader.get_state()),
      tracker_(leader.get_tracker()),
      farm_(farm),
      start_time_(now),
      search_time_(now) {
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    worker_lost_counts_.push_back(
        farm.get_receiver(static_cast<ReceiverId>(index)).report.worker_lost_count);
  }
  if (outage_start_time < now - kReconnectTime) begin_reconnection(now);
}

void ConditionObserver::begin_reconnection(TimePoint outage_end_time) {
  outage_end_time_ = outage_end_time;
  const Duration timeout = kMissedPeriodCount * kReceiverHeartbeatPeriod;
  reconnection_deadline_ = outage_end_time + timeout;
  // Repeated outages must not hide a receiver that has had the time to reach even a follower.
  const Duration max_silence = timeout + get_spare_link_delay(state_.receivers.size()) * 3 / 2;
  reconnecting_receivers_.clear();
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    if (farm_.get_silence_in_service(receiver_id) <= max_silence) {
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

std::vector<ConditionObserved> ConditionObserver::find_changes(const Consensus& consensus,
                                                               TimePoint now) {
  std::vector<ConditionObserved> changes;
  if (now - std::max(search_time_, farm_.get_restart_time()) < kSearchPeriod) return changes;
  const auto members = consensus.get_members();
  is_replica_silent_.resize(members.size());
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    const bool is_silent = !members[index].is_reachable;
    if (is_replica_silent_[index] == is_silent) continue;
    is_replica_silent_[index] = is_silent;
    changes.push_back({NodeRole::kScheduler, index,
                       is_silent ? NodeCondition::kSilent : NodeCondition::kRecovered});
  }
  leader_stall_time_ = consensus.get_leader_stall_time();
  update_reconnection();
  const auto traffic = survey_senders(now);
  for (std::uint32_t index = 0; index < state_.senders.size(); ++index) {
    const auto condition = find_sender_condition(static_cast<SenderId>(index), traffic[index], now);
    const SenderRecord& sender = state_.senders[index];
    if (condition != sender.condition && sender.incarnation != Incarnation{}) {
      changes.push_back({NodeRole::kSender, index, condition});
    }
  }
  worker_lost_counts_.resize(state_.receivers.size());
  for (std::uint32_t index = 0; index < state_.receivers.size(); ++index) {
    auto observation = find_receiver_condition(static_cast<ReceiverId>(index), now);
    if (observation.condition != state_.receivers[index].condition) {
      changes.push_back(std::move(observation));
    }
  }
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
  // The frames that only some readouts have may lie before the start.
  if (state_.is_run_start_open) return traffic;
  for (const auto& entry : tracker_.get_frames()) {
    const FrameTracker::Frame& frame = entry.second;
    if (now - frame.first_piece_time < kLatePieceAge ||
        2 * frame.piece_count <= state_.run.senders.size()) {
      continue;
    }
    for (const SenderId id : tracker_.list_missing_senders(frame)) {
      traffic[to_integer(id)].is_readout_late = true;
    }
  }
  return traffic;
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
  if (traffic.lost_connection_count * kResetFractionDivisor > state_.receivers.size()) {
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
  if (farm_.find_report(state_, receiver_id) == nullptr) {
    const bool is_absent = receiver.is_presumed_up() &&
                           farm_.get_receiver_liveness(state_, receiver_id, now) == Liveness::kDown;
    return observe(is_absent ? NodeCondition::kDisconnected : receiver.condition);
  }
  if (farm_.is_receiver_silent(receiver_id, now)) return observe(NodeCondition::kSilent);
  // A new incarnation is still connecting.
  if (state_.run.is_active() && health.disconnect_time != kLongAgo) {
    auto senders = farm_.find_broken_paths(state_, receiver_id, now);
    if (!senders.empty()) {
      return {NodeRole::kReceiver, index, NodeCondition::kBrokenPath, std::move(senders)};
    }
  }
  // A receiver that has other links is slow to dial a replica that has restarted.
  const TimePoint link_time =
      health.direct_report_time == kLongAgo
          ? start_time_ + get_spare_link_delay(state_.receivers.size()) * 3 / 2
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
  // A full receiver recovers with its second free slot, so that it does not alternate per frame.
  const std::size_t margin = receiver.condition == NodeCondition::kFull ? 1 : 0;
  const bool is_full = receiver.profile.slot_count > 1 &&
                       receiver.frames.size() + margin >= receiver.profile.slot_count;
  if (is_full) return observe(NodeCondition::kFull);
  return observe(health.report.is_worker_absent ? NodeCondition::kWorkerAbsent
                                                : NodeCondition::kRecovered);
}

}  // namespace tfb
