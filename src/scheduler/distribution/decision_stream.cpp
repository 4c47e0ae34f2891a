#include "scheduler/distribution/decision_stream.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"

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
                        [](const PiecesDiscarded& discard) { return discard.is_ahead; },
                        [](const FrameReturned&) { return false; },
                        [](const auto&) { return true; },
                    },
                    event);
}

bool adds_restored_run(const LedgerEvent& event) {
  const auto* change = std::get_if<RunChanged>(&event);
  return change != nullptr && change->is_restored;
}

}  // namespace

DecisionStream::DecisionStream(const ClusterState& state, const Timing& timing,
                               ReplicaOutput& output)
    : state_(state), timing_(timing), output_(output), pacer_(timing.batch_period) {}

void DecisionStream::add_subscriber(ConnectionId connection, const SubscribeSender& subscription) {
  subscribers_[connection] = {subscription.sender_id,
                              subscription.position,
                              {subscription.knowledge.epoch_id,
                               std::max(subscription.position, subscription.knowledge.position)},
                              subscription.process_token};
  splitters_.erase(connection);
  has_new_subscriber_ = true;
}

void DecisionStream::remove_subscriber(ConnectionId connection) {
  subscribers_.erase(connection);
  splitters_.erase(connection);
}

void DecisionStream::record_receipt(ConnectionId connection, const SnapshotReceipt& receipt) {
  const auto splitter = splitters_.find(connection);
  if (splitter != splitters_.end()) splitter->second.record_receipt(receipt);
}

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
  for (auto& entry : splitters_) entry.second.record_events(events);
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
  splitters_.clear();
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
  send_snapshot_part(now);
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
      const std::optional<Bytes> snapshot = encode_last_part(connection, subscriber);
      if (!snapshot) continue;
      catch_up_bytes += 4 * snapshot->size();  // Each is encoded separately.
      output_.send_to_node(connection, *snapshot);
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
  if (subscribers_.empty()) return kNever;
  const bool is_part_due =
      std::ranges::any_of(splitters_, [](const auto& entry) { return entry.second.is_part_due(); });
  return std::min({get_batch_time(), retry_batch_time_, is_part_due ? next_part_time_ : kNever});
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

// The parts take turns with the other work of the thread, and go to one sender after the other.
void DecisionStream::send_snapshot_part(TimePoint now) {
  if (now < next_part_time_) return;
  for (auto& [connection, splitter] : splitters_) {
    if (!splitter.is_part_due()) continue;
    output_.send_to_node(connection, encode(SenderMessage{splitter.take_part()}));
    next_part_time_ = now + kMinBatchPeriod;
    return;
  }
}

std::optional<Bytes> DecisionStream::encode_last_part(ConnectionId connection,
                                                      const Subscriber& subscriber) {
  const std::size_t index = to_integer(subscriber.sender_id);
  const bool is_registered = index < state_.senders.size() &&
                             state_.senders[index].process_token == subscriber.process_token;
  SnapshotSplitter& splitter = splitters_.try_emplace(connection, state_).first->second;
  if (is_registered && !splitter.is_next_part_last()) return std::nullopt;
  SenderSnapshot snapshot = splitter.is_next_part_last() ? splitter.take_part() : SenderSnapshot{};
  splitters_.erase(connection);
  describe_cluster(state_, subscriber.sender_id, subscriber.has_lost_point, snapshot);
  return encode(SenderMessage{std::move(snapshot)});
}

}  // namespace tfb
