#include "scheduler/distribution/decision_stream.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "scheduler/state/sender_ids.h"

namespace tfb {

namespace {

// The backlog covers a frame deadline, within these limits. A sender that is further behind gets a
// snapshot. The minimum is over 10 s at 357 Hz, and the maximum 2 s at 100 kHz.
constexpr std::size_t kMinBacklogBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxBacklogBytes = std::size_t{4} << 20;
// Keeps one round short enough for the Raft timers.
constexpr std::size_t kMaxCatchUpBytesPerRound = std::size_t{1} << 20;

bool concerns_senders(const LedgerEvent& event) {
  return std::visit(Overloaded{
                        [](const LeaderElected&) { return false; },
                        [](const ReceiverRegistered&) { return false; },
                        [](const ReceiverChanged&) { return false; },
                        [](const SendersListed&) { return false; },
                        [](const OperatorCommandLogged&) { return false; },
                        [](const OutageObserved&) { return false; },
                        [](const ConditionObserved&) { return false; },
                        [](const PiecesDiscarded&) { return false; },
                        [](const FrameReturned&) { return false; },
                        [](const auto&) { return true; },
                    },
                    event);
}

bool adds_restored_run(const LedgerEvent& event) {
  const auto* change = std::get_if<RunChanged>(&event);
  return change != nullptr && change->is_restored;
}

const FrameMove* find_move_from_senders(const ClusterState& state, FrameKey key) {
  const auto move = state.moves.find(key);
  return move != state.moves.end() && move->second.is_from_senders() ? &move->second : nullptr;
}

std::vector<RunId> list_open_run_ids(const ClusterState& state) {
  std::vector<RunId> run_ids;
  for (const PartitionState& partition : state.partitions) {
    if (partition.is_run_start_open) run_ids.push_back(partition.run.run_id);
  }
  return run_ids;
}

// See SenderSnapshot::summary.
HistorySummary summarize_state(const ClusterState& state) {
  HistorySummary summary{.lineage = state.lineage,
                         .sender_names = state.list_sender_names(),
                         .runs = state.run_history,
                         .open_run_ids = list_open_run_ids(state),
                         .releases = state.releases};
  for (const PartitionState& partition : state.partitions) {
    for (const ProvisionalRun& provisional : partition.provisional_runs)
      summary.provisional_run_ids.push_back(provisional.run.run_id);
  }
  for (const auto& [key, frame] : state.frames) {
    if (!frame.is_saved) continue;
    summary.unreleased_frames[key] = {frame.frame_digest, frame.payload_bytes, frame.frame_bytes,
                                      frame.copies.save_position, frame.copies.is_late};
  }
  summary.remove_old_runs();
  return summary;
}

}  // namespace

DecisionStream::DecisionStream(const ClusterState& state, const Timing& timing,
                               ReplicaOutput& output)
    : state_(state), timing_(timing), output_(output), pacer_(timing.batch_period) {}

void DecisionStream::add_subscriber(ConnectionId connection, const SubscribeSender& subscription) {
  subscribers_[connection] = {subscription.sender_id,
                              subscription.position,
                              {subscription.knowledge.epoch_id,
                               std::max(subscription.position, subscription.knowledge.position)}};
  has_new_subscriber_ = true;
}

void DecisionStream::remove_subscriber(ConnectionId connection) { subscribers_.erase(connection); }

void DecisionStream::append_events(const std::vector<LedgerEvent>& events) {
  const bool has_start_changed =
      std::exchange(open_run_ids_, list_open_run_ids(state_)) != list_open_run_ids(state_);
  // Restored decisions reach the senders as a snapshot, because some have acted on them.
  const std::uint64_t loss_command_count = state_.decision_loss.command_count;
  const Lineage& lineage = state_.lineage;
  const bool is_new_epoch = std::exchange(epoch_id_, lineage.epoch_id) != lineage.epoch_id;
  // The first epoch describes the earlier runs without an event.
  if (std::exchange(loss_command_count_, loss_command_count) != loss_command_count ||
      std::ranges::any_of(events, adds_restored_run) ||
      (is_new_epoch && lineage.earlier_points.last_points.empty())) {
    return clear_backlog();
  }
  Decisions decisions{.position = state_.position, .open_run_ids = open_run_ids_};
  if (is_new_epoch) decisions.epoch_change = {lineage.earlier_points.last_points.back(), epoch_id_};
  bool is_from_receiver = false;  // The assignment that follows needs no piece from a sender.
  for (const LedgerEvent& event : events) {
    if (!is_from_receiver && concerns_senders(event)) decisions.append_event(event);
    if (retries_.record_event(event)) retry_batch_time_ = get_retry_time(send_time_);
    const auto* returned = std::get_if<FrameReturned>(&event);
    is_from_receiver = returned != nullptr && returned->cause != ReturnCause::kRequeued &&
                       find_move_from_senders(state_, returned->key) == nullptr;
  }
  if (decisions.events.empty() && decisions.ranges.empty() && !has_start_changed && !is_new_epoch)
    return;
  has_new_decisions_ = true;
  backlog_.push_back({state_.position, encode(decisions), batch_time_});
  backlog_bytes_ += backlog_.back().decisions.size();
  while (backlog_bytes_ > kMaxBacklogBytes ||
         (backlog_bytes_ > kMinBacklogBytes &&
          backlog_.front().batch_time < batch_time_ - timing_.frame_deadline)) {
    backlog_position_ = backlog_.front().position;
    backlog_bytes_ -= backlog_.front().decisions.size();
    backlog_.pop_front();
  }
}

void DecisionStream::clear_backlog() {
  open_run_ids_ = list_open_run_ids(state_);
  epoch_id_ = state_.lineage.epoch_id;
  backlog_.clear();
  backlog_bytes_ = 0;
  backlog_position_ = state_.position;
}

void DecisionStream::record_provisional_stop(PartitionIndex index, LogPosition position,
                                             TimePoint time, bool is_exact) {
  StopTime& stop = stop_times_[index];
  if (stop.position != position) stop = {position};
  stop = {position, std::min(stop.time, time), stop.is_exact || is_exact};
}

bool DecisionStream::send_batches(std::uint64_t term, TimePoint now) {
  const bool is_round_due = now >= get_batch_time();
  const bool is_batch_due = is_round_due || now >= retry_batch_time_;
  if (!is_batch_due && !has_new_subscriber_) return false;
  if (is_batch_due) {
    send_time_ = now;
    retry_batch_time_ = kNever;
  }
  if (is_round_due) {
    batch_time_ = now;
    has_new_decisions_ = false;
  }
  has_new_subscriber_ = false;
  std::size_t catch_up_bytes = 0;
  std::map<LogPosition, Bytes> batches;  // Most subscribers share one position.
  for (auto& [connection, subscriber] : subscribers_) {
    if (subscriber.is_new ? !admit_subscriber(subscriber) : !is_batch_due) continue;
    const bool needs_snapshot = subscriber.position == 0 || subscriber.position < backlog_position_;
    if ((subscriber.is_new || needs_snapshot) && catch_up_bytes > kMaxCatchUpBytesPerRound)
      continue;
    if (needs_snapshot) {
      const Bytes snapshot = encode_snapshot(subscriber);
      catch_up_bytes += 4 * snapshot.size();  // Each is encoded separately.
      output_.send_to_node(connection, snapshot);
      subscriber.position = state_.position;
    }
    Bytes& batch = batches[subscriber.position];
    if (batch.empty()) batch = encode_batch(term, subscriber.position, now);
    if (subscriber.is_new) catch_up_bytes += batch.size();
    output_.send_to_node(connection, batch);
    subscriber.position = state_.position;
    if (std::exchange(subscriber.is_new, false)) subscriber.notice_time = now;
    check_round_trip(connection, subscriber, now);
  }
  return is_round_due;
}

bool DecisionStream::admit_subscriber(Subscriber& subscriber) const {
  if (state_.has_point(subscriber.known_point)) return true;
  if (!state_.decision_loss.merged_points.contains_point(subscriber.known_point)) return false;
  subscriber.has_lost_point = true;
  subscriber.position = 0;
  return true;
}

void DecisionStream::record_status(const SenderStatus& status, TimePoint now) {
  pacer_.record_echo(status.batch_timestamp, now - status.answer_delay_us * 1us);
  echo_times_.at(to_integer(status.sender_id)) =
      now - BatchPacer::get_timestamp_age(status.batch_timestamp, now);
}

// A queue on the path leaves no gap between the batches, so the sender cannot see it.
void DecisionStream::check_round_trip(ConnectionId connection, Subscriber& subscriber,
                                      TimePoint now) {
  const Duration timeout = timing_.get_sender_timeout();
  const std::size_t index = to_integer(subscriber.sender_id);
  if (index >= echo_times_.size() || now - subscriber.notice_time <= timeout ||
      now - echo_times_[index] + forwarding_delay_ <= timeout) {
    return;
  }
  subscriber.notice_time = now;
  output_.send_to_node(connection, encode(SenderMessage{StatusOverdue{}}));
}

TimePoint DecisionStream::get_next_deadline() const {
  return subscribers_.empty() ? kNever : std::min(get_batch_time(), retry_batch_time_);
}

TimePoint DecisionStream::get_collection_end_time() const {
  if (!state_.has_active_run()) return kLongAgo;
  return batch_time_ + pacer_.get_collection_duration(state_.senders.size());
}

// Each entry costs every replica a sync. Halfway from the collection's end to the next round, a
// second entry takes the late commands. A third would seldom be committed before that round.
TimePoint DecisionStream::get_submission_time(TimePoint previous_time, bool has_retry) const {
  if (has_retry)
    return std::min(get_retry_time(previous_time), get_submission_time(previous_time, false));
  const TimePoint first_time = get_collection_end_time();
  if (first_time <= batch_time_ || previous_time < first_time) return first_time;
  const Duration period = pacer_.get_period(state_.senders.size());
  const TimePoint second_time = first_time + (batch_time_ + period - first_time) / 2;
  return previous_time < second_time ? second_time : first_time + period;
}

// Only a period that the wire time has stretched is interrupted. Any other follows the load.
TimePoint DecisionStream::get_retry_time(TimePoint previous_time) const {
  return get_status_delay() > 0ns ? previous_time + timing_.batch_period / 4 : kNever;
}

TimePoint DecisionStream::get_batch_time() const {
  if (!state_.has_active_run() && !has_new_decisions_) {
    return batch_time_ + timing_.batch_period * kIdlePeriodFactor;
  }
  const Duration period = pacer_.get_period(state_.senders.size());
  if (leader_round_time_ >= batch_time_ + period * 3 / 4) {
    return std::min(leader_round_time_, batch_time_ + period * 9 / 8);
  }
  // With a longer period, the phase drifts until it meets the leader's.
  return batch_time_ + (leader_round_time_ > batch_time_ - period ? period * 9 / 8 : period);
}

Bytes DecisionStream::encode_batch(std::uint64_t term, LogPosition from_position,
                                   TimePoint now) const {
  const auto period_ms =
      std::min<std::int64_t>(pacer_.get_period(state_.senders.size()) / 1ms, UINT8_MAX);
  // A batch between two rounds causes no further status.
  const TimePoint status_time =
      now <= get_status_time() ? get_status_time() : get_batch_time() + get_status_delay();
  const Duration status_delay = get_status_delay() > 0ns ? status_time - now : 0ns;
  DecisionBatch batch{.term = term,
                      .from_position = from_position,
                      .to_position = state_.position,
                      .timestamp = BatchPacer::create_timestamp(now),
                      .period_ms = static_cast<std::uint8_t>(period_ms),
                      .report_gap_count = report_gap_count_,
                      .status_delay_ms = static_cast<std::uint8_t>(
                          std::clamp<std::int64_t>(status_delay / 1ms, 0, UINT8_MAX))};
  batch.epoch_id = state_.lineage.epoch_id;
  for (const auto& [index, stop] : stop_times_) {
    if (index >= state_.partitions.size() || state_.partitions[index].provisional_runs.empty())
      continue;
    batch.provisional_stops.push_back({state_.partitions[index].run.run_id,
                                       to_microseconds(now - std::min(now, stop.time)),
                                       !stop.is_exact});
  }
  auto chunk = std::partition_point(backlog_.begin(), backlog_.end(), [&](const Chunk& candidate) {
    return candidate.position <= from_position;
  });
  for (; chunk != backlog_.end(); ++chunk) {
    batch.decisions.insert(batch.decisions.end(), chunk->decisions.begin(), chunk->decisions.end());
  }
  return encode(SenderMessage{std::move(batch)});
}

Bytes DecisionStream::encode_snapshot(const Subscriber& subscriber) const {
  const SenderId sender_id = subscriber.sender_id;
  SenderSnapshot snapshot{.position = state_.position,
                          .run = state_.get_partition(sender_id).run,
                          .history = state_.history};
  snapshot.run_catalog = state_.run_catalog;
  snapshot.summary = summarize_state(state_);
  if (subscriber.has_lost_point) {
    const DecisionLoss& loss = state_.decision_loss;
    snapshot.merged_points = loss.merged_points;
    snapshot.conflicting_frames.assign(loss.conflicting_frames.begin(),
                                       loss.conflicting_frames.end());
  }
  if (to_integer(sender_id) < state_.listed_sender_count) {
    snapshot.sender_name = state_.senders[to_integer(sender_id)].profile.name;
  }
  if (to_integer(sender_id) < state_.senders.size()) {
    snapshot.incarnation = state_.senders[to_integer(sender_id)].incarnation;
    std::tie(snapshot.excluded_run_ids, snapshot.included_run_ids) =
        list_run_memberships(state_, sender_id);
    snapshot.process_token = state_.senders[to_integer(sender_id)].process_token;
  }
  for (const auto& [key, frame] : state_.frames) {
    if (frame.is_saved && !frame.copies.are_pieces_released)
      snapshot.unreleased_frames.push_back(key);
    for (const BackupRecord& backup : frame.copies.backups) {
      if (backup.is_saved || backup.source_id) continue;
      snapshot.open_backups.push_back({key, backup.attempt, backup.holder_id,
                                       state_.get_receiver(backup.holder_id).incarnation,
                                       frame.frame_bytes});
    }
    const FrameMove* move = find_move_from_senders(state_, key);
    if (frame.attempt == AttemptId{} && move == nullptr) continue;
    const ReceiverId target_id = move != nullptr ? move->receiver_id : *frame.receiver_id;
    snapshot.open_attempts.push_back({.key = key,
                                      .attempt = move != nullptr ? move->attempt : frame.attempt,
                                      .receiver_id = target_id,
                                      .incarnation = state_.get_receiver(target_id).incarnation,
                                      .frame_bytes = frame.frame_bytes,
                                      .payload_bytes = frame.payload_bytes,
                                      .is_saved = frame.is_saved});
  }
  return encode(SenderMessage{std::move(snapshot)});
}

}  // namespace tfb
