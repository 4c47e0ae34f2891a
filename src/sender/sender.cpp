#include "sender/sender.h"

#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/sliding_windows.h"
#include "protocol/stall_sampler.h"
#include "sender/decision_journal.h"
#include "sender/end_declaration.h"
#include "sender/piece_table.h"
#include "sender/replica_selector.h"
#include "sender/snapshot_collector.h"

namespace tfb {

// Follows the decision stream, registers, and sends the status.
class Sender::Implementation {
 public:
  Implementation(SenderOptions options, SenderOutput& output)
      : options_(std::move(options)),
        output_(output),
        table_(options_, output),
        selector_(options_, output) {}

  bool receive_batch(ReplicaIndex replica, const DecisionBatch& batch, TimePoint now) {
    if (position_ == 0 || batch.from_position > position_) return true;
    if (!decode_new_decisions(batch)) return false;
    if (batch.to_position > position_ && !continues_epoch(batch)) {
      request_snapshot();
      return true;
    }
    if (is_registered()) journal_.record_batch(batch, new_decisions_);
    // The batches of the gap follow, as fast as this sender reads them.
    if (term_ != 0 && now - batch_time_ > std::max(kReconnectTime, get_replica_timeout()))
      table_.defer_piece_releases(now + options_.timing.drop_margin);
    table_.prefetch_pieces(new_decisions_);
    for (const Decisions& decisions : new_decisions_) {
      apply_decisions(decisions, now);
      position_ = decisions.position;
      if (decisions.epoch_change) epoch_id_ = decisions.epoch_change->epoch_id;
    }
    table_.flush_releases();
    if (batch.to_position < position_ && selector_.get_current_replica() != replica) return true;
    position_ = std::max(position_, batch.to_position);
    const bool is_new_replica = selector_.record_batch(replica, now);
    replica_change_count_ += is_new_replica;
    if (selector_.get_current_replica() != replica) return true;
    if (term_ != 0 && now - batch_time_ > kReconnectTime) {
      batch_gap_start_time_ = batch_time_;
      batch_gap_end_time_ = now;
      batch_gap_pause_duration_ =
          std::max(has_paused(now) ? now : resume_time_, batch_time_) - batch_time_;
    }
    batch_time_ = now;
    const auto stop = std::ranges::find(batch.provisional_stops, table_.get_run().run_id,
                                        &ProvisionalStop::run_id);
    const bool has_stop = stop != batch.provisional_stops.end();
    update_stop_time(has_stop ? std::optional(stop->age) : std::nullopt, now);
    if (has_stop && !stop->may_be_older) timed_run_id_ = stopped_run_id_;
    status_delay_ = std::chrono::milliseconds(batch.status_delay_ms);
    answer_time_ = std::min(answer_time_, now + status_delay_);
    if (is_new_replica || batch.term != term_ || batch.report_gap_count != report_gap_count_) {
      // Earlier reports may be lost.
      is_full_status_due_ = true;
      registration_time_ = kLongAgo;
      answer_time_ = now;
    }
    term_ = batch.term;
    report_gap_count_ = batch.report_gap_count;
    batch_timestamp_ = batch.timestamp;
    batch_period_ = std::chrono::milliseconds(batch.period_ms);
    return true;
  }

  void receive_snapshot_part(ReplicaIndex replica, SenderSnapshot part, TimePoint now) {
    if (!snapshots_.can_add_part(replica, part)) return selector_.renew_subscriptions();
    if (const auto snapshot = snapshots_.add_part(replica, std::move(part)))
      receive_snapshot(*snapshot, now);
  }

  void send_summary_part(ReplicaIndex replica, const SummaryRequest& request) {
    if (request.part_index == 0)
      summaries_.insert_or_assign(replica, SummarySplitter(journal_.get_summary()));
    const auto splitter = summaries_.find(replica);
    if (splitter == summaries_.end() ||
        splitter->second.get_next_part_index() != request.part_index) {
      return;
    }
    SummaryPart part = splitter->second.take_part();
    if (part.is_last) summaries_.erase(splitter);
    output_.send_to_replica(replica, encode(NodeMessage{std::move(part)}));
  }

  void send_sent_pieces(ReplicaIndex replica, const SentPieceRequest& request) {
    table_.restore_keys(journal_.get_summary());
    SentPieceReply reply{request.request_id, options_.profile.name,
                         table_.list_sent_pieces(journal_.get_summary(), request.first_key)};
    output_.send_to_replica(replica, encode(NodeMessage{std::move(reply)}));
  }

  void receive_snapshot(const SenderSnapshot& snapshot, TimePoint now) {
    const EpochId epoch_id = snapshot.summary.lineage.epoch_id;
    if (!journal_.can_follow(snapshot) ||
        (epoch_id == epoch_id_ && snapshot.position < position_)) {
      // A replica with another history has checked an outdated point of this sender.
      if (needs_snapshot_ || epoch_id != epoch_id_) selector_.renew_subscriptions();
      return;
    }
    if (snapshot.position < position_) selector_.renew_subscriptions();
    // The replicas of the history that this sender leaves may only be paused.
    if (position_ != 0 &&
        !snapshot.summary.lineage.contains_point({epoch_id_, position_}, snapshot.position)) {
      selector_.renew_identifications();
    }
    position_ = snapshot.position;
    epoch_id_ = epoch_id;
    ++snapshot_count_;
    needs_snapshot_ = false;
    const Incarnation previous_incarnation =
        std::exchange(latest_incarnation_, snapshot.incarnation);
    if (snapshot.process_token == options_.process_token) {
      incarnation_ = snapshot.incarnation;
      if (!std::exchange(has_been_registered_, true) && previous_incarnation != Incarnation{} &&
          snapshot.run.is_active()) {
        restart_time_ = now;
      }
      is_full_status_due_ = true;
      remove_pieces_of_lost_decisions(snapshot);
      journal_.record_snapshot(snapshot);
      table_.apply_snapshot(snapshot, now);
    } else if (is_registered() && snapshot.incarnation > incarnation_ &&
               has_registration(snapshot) &&
               (snapshot.sender_name.empty() || snapshot.sender_name == options_.profile.name)) {
      is_superseded_ = true;
    } else {
      incarnation_ = {};  // A recovery has lost the registration, or the id is another name's.
      registration_time_ = kLongAgo;
      is_joining_run_ = snapshot.run.is_active();
    }
  }

  // The path is not at fault if this sender has itself sent no status, as in a pause.
  void receive_overdue_notice(ReplicaIndex replica, TimePoint now) {
    if (!has_status_gap(now) && now - status_gap_time_ > options_.timing.get_sender_timeout())
      selector_.record_slow_path(replica, now);
  }

  void advance_time(TimePoint now) {
    // After a start or a pause, the log gets time to supply outcomes before pieces expire.
    if (has_paused(now)) {
      resume_time_ = now;
      expiry_start_time_ = now + options_.timing.get_lag_timeout();
    }
    advance_time_ = now;
    // Without a registration, the journal lacks position_, so a recovery may never restore it.
    selector_.advance_time(now, needs_snapshot_ || !is_registered() ? 0 : position_,
                           journal_.get_knowledge(), get_replica_timeout());
    if (const auto receipt = snapshots_.take_receipt(now))
      output_.send_to_replica(receipt->replica, encode(NodeMessage{receipt->message}));
    table_.continue_drops(now);
    const auto replica = selector_.get_current_replica();
    if (now >= expiry_start_time_) table_.expire_pieces(now, replica && is_registered());
    if (now < answer_time_) return;
    answer_time_ = kNever;
    if (!replica) return;
    if (is_registered()) {
      send_status(*replica, now);
      if (const auto report = table_.get_discard_counter().take_report(incarnation_, now)) {
        send_report(*replica, *report);
      }
      request_outcomes(*replica, now);
    } else if (now - registration_time_ >= get_replica_timeout()) {
      registration_time_ = now;
      request_registration(*replica, now);
    }
  }

  TimePoint get_next_deadline() const {
    if (!selector_.get_current_replica()) return advance_time_ + options_.timing.progress_period;
    return std::min({answer_time_, selector_.get_next_deadline(get_replica_timeout()),
                     table_.get_next_drop_time(),
                     std::max(table_.get_next_expiry_time(), expiry_start_time_)});
  }

  bool is_registered() const { return incarnation_ != Incarnation{}; }

 private:
  friend class Sender;

  // Returns false if `batch` is malformed.
  bool decode_new_decisions(const DecisionBatch& batch) {
    new_decisions_.clear();
    for (Decoder decoder(batch.decisions); !decoder.get_remaining_bytes().empty();) {
      if (!decoder.read_value(new_decisions_.emplace_back())) return false;
      if (new_decisions_.back().position <= position_) new_decisions_.pop_back();
    }
    return true;
  }

  // False if the batch's log lacks the decisions that this sender has applied.
  bool continues_epoch(const DecisionBatch& batch) const {
    EpochId epoch_id = epoch_id_;
    for (const Decisions& decisions : new_decisions_) {
      if (!decisions.epoch_change) continue;
      const LogPoint end = decisions.epoch_change->previous_point;
      if (end.epoch_id != epoch_id || end.position < position_) return false;
      epoch_id = decisions.epoch_change->epoch_id;
    }
    return epoch_id == batch.epoch_id;
  }

  // Positions order two incarnations only if one log has both.
  bool has_registration(const SenderSnapshot& snapshot) const {
    const LogPoint point = journal_.get_summary().lineage.get_point(to_integer(incarnation_));
    return snapshot.summary.lineage.contains_point(point, snapshot.position);
  }

  // The log's outcomes of a run with the same id are not those of these pieces.
  void remove_pieces_of_lost_decisions(const SenderSnapshot& snapshot) {
    if (snapshot.merged_points.contains_point(journal_.get_knowledge().get_point()))
      table_.restore_keys(journal_.get_summary());
    for (const FrameIdentity& frame : journal_.list_conflicting_frames(snapshot))
      table_.quarantine_piece(frame);
    for (const FrameIdentity& frame : journal_.list_unverified_frames(snapshot))
      table_.quarantine_sent_piece(frame);
    for (const RunId run_id : journal_.list_replaced_runs(snapshot)) {
      table_.remove_sent_pieces(run_id, journal_.get_summary().outcomes.ranges);
    }
  }

  // Only a registered, current incarnation acts on its pieces.
  void apply_decisions(const Decisions& decisions, TimePoint now) {
    decisions.visit_events([&]<typename Event>(const Event& event) {
      if constexpr (std::is_same_v<Event, SenderRegistered>) apply_registration(event);
      if (is_registered() && !is_superseded_) table_.apply_event(event, now);
    });
  }

  void apply_registration(const SenderRegistered& registration) {
    if (registration.sender_id != options_.sender_id ||
        registration.profile.name != options_.profile.name) {
      return;
    }
    latest_incarnation_ = registration.incarnation;
    is_superseded_ = is_registered();
    // The snapshot tells which process has registered.
    request_snapshot();
  }

  // A batch that has waited in a socket gives too late a time. While such a backlog is being read,
  // the time keeps moving back.
  void update_stop_time(std::optional<std::chrono::microseconds> age, TimePoint now) {
    const RunId run_id = table_.get_run().run_id;
    if (std::exchange(stopped_run_id_, run_id) != run_id || !age) stop_time_ = kNever;
    if (!age) return;
    const TimePoint time = now - std::clamp(*age, 0us, to_microseconds(now - kLongAgo));
    if (time + options_.timing.batch_period >= stop_time_) return;
    stop_time_ = time;
    stop_update_time_ = now;
  }

  bool has_paused(TimePoint now) const {
    return now - advance_time_ > scale_duration(options_.timing.frame_deadline, kSlackShare);
  }

  bool has_status_gap(TimePoint now) const {
    return now - status_time_ > options_.timing.get_sender_timeout() / 2;
  }

  void send_status(ReplicaIndex replica, TimePoint now) {
    check_invariant(is_registered() && !is_superseded_,
                    "only the registered process sends a status");
    const auto scope = std::exchange(is_full_status_due_, false) ? PieceTable::ReportScope::kAll
                                                                 : PieceTable::ReportScope::kNew;
    SenderStatus status{options_.sender_id, incarnation_};
    status.batch_timestamp = batch_timestamp_;
    status.answer_delay_us =
        static_cast<std::uint32_t>(std::min(now - batch_time_, status_delay_) / 1us);
    status.activity = activity_;
    status.is_readout_absent = !output_.has_readout();
    if (now - batch_gap_end_time_ < options_.timing.frame_deadline) {
      status.batch_gap_age = to_microseconds(now - batch_gap_start_time_);
      status.batch_gap_end_age = to_microseconds(now - batch_gap_end_time_);
      status.batch_gap_pause_duration = to_microseconds(batch_gap_pause_duration_);
    }
    status.position = position_;
    if (table_.take_missing_piece()) missing_piece_position_ = position_;
    status.missing_piece_position =
        options_.release_on_saved ? UINT64_MAX : missing_piece_position_;
    table_.fill_status(status, scope, now);
    status.declared_last_frame_id =
        end_declaration_.find_last_frame_id(table_.get_run(), table_.get_catalog());
    if (stop_time_ != kNever && batch_time_ - stop_update_time_ >= options_.timing.drop_margin) {
      status.stop_report = table_.create_stop_report(stop_time_);
      if (timed_run_id_ != stopped_run_id_) status.stop_report->first_unordered_id = 0;
    }
    const bool is_empty = status.pieces.empty() && status.unavailable.spans.empty() &&
                          status.unserved_attempts.empty() && status.retained_frames.empty();
    if (is_empty && now - status_time_ < options_.timing.get_status_period()) return;
    if (has_status_gap(now)) status_gap_time_ = now;
    status_time_ = now;
    status.queues = output_.create_queue_report();
    status.queues.published_bytes_per_s =
        static_cast<std::uint64_t>(publication_rate_.get_amount_per_s(now));
    status.queues.stall_samples = stalls_.get_samples(now);
    output_.record_queue_report(status.queues);
    status.sequence = ++status_sequence_;
    status.queue_delay = to_microseconds(output_.get_queue_delay());
    status.is_ring_nearly_full = output_.is_ring_nearly_full();
    send_report(replica, std::move(status));
  }

  void request_outcomes(ReplicaIndex replica, TimePoint now) {
    if (now - outcome_request_time_ < kRegistrationRetryPeriod / 2) return;
    if (auto request = table_.make_outcome_request()) {
      request->position = position_;
      outcome_request_time_ = now;
      output_.send_to_replica(replica, encode(NodeMessage{*request}));
    }
  }

  // The leader refuses only on a direct connection, so a process that has to wait asks every
  // replica.
  void request_registration(ReplicaIndex current_replica, TimePoint now) {
    first_request_time_ = std::min(first_request_time_, now);
    const RegistrationKind kind = get_registration_kind(journal_.get_knowledge().position,
                                                        latest_incarnation_, has_been_registered_);
    const bool is_delayed = now - first_request_time_ >= options_.timing.frame_deadline;
    for (ReplicaIndex replica = 0; replica < options_.replica_count; ++replica) {
      if (replica != current_replica && !is_delayed) continue;
      send_report(replica, RegisterSender{options_.sender_id, options_.profile,
                                          options_.process_token, latest_incarnation_, activity_,
                                          kind, find_age(restart_time_, now)});
    }
  }

  void request_snapshot() {
    needs_snapshot_ = true;
    selector_.renew_subscriptions();
  }

  void send_report(ReplicaIndex replica, NodeReport report) {
    output_.send_to_replica(replica, encode(NodeMessage{std::move(report)}));
  }

  Duration get_replica_timeout() const {
    const Timing& timing = options_.timing;
    if (!(is_registered() ? table_.get_run().is_active() : is_joining_run_)) {
      return kIdlePeriodFactor *
             std::max(timing.replica_timeout, (kMissedPeriodCount + 1) * timing.batch_period);
    }
    // Only the rest of the period reflects the path's delay.
    return status_delay_ + std::max(timing.replica_timeout,
                                    (kMissedPeriodCount + 1) * (batch_period_ - status_delay_));
  }

  const SenderOptions options_;
  SenderOutput& output_;
  LogPosition position_ = 0;
  EpochId epoch_id_{};                    // Of position_.
  std::vector<Decisions> new_decisions_;  // Of the latest batch.
  LogPosition missing_piece_position_ = 0;
  std::uint64_t term_ = 0;
  std::uint64_t status_sequence_ = 0;
  std::uint64_t report_gap_count_ = 0;
  std::uint16_t batch_timestamp_ = 0;
  Duration batch_period_{};
  Duration status_delay_{};
  Incarnation latest_incarnation_{};  // Of this name, whichever process has it.
  bool needs_snapshot_ = true;
  bool is_joining_run_ = false;  // A run is active, and waits for this registration.
  bool is_full_status_due_ = false;
  TimePoint batch_time_;
  TimePoint batch_gap_start_time_ = kLongAgo;
  TimePoint batch_gap_end_time_ = kLongAgo;
  Duration batch_gap_pause_duration_{};
  TimePoint resume_time_ = kLongAgo;  // The end of the latest pause.
  EndDeclaration end_declaration_;
  RunId stopped_run_id_ = 0;
  RunId timed_run_id_ = 0;        // Unless it is stopped_run_id_, stop_time_ may be too late.
  TimePoint stop_time_ = kNever;  // Of stopped_run_id_, while its end is provisional.
  TimePoint stop_update_time_;
  TimePoint answer_time_ = kNever;  // When the answer to the latest batch is due.
  TimePoint advance_time_ = kLongAgo;
  TimePoint expiry_start_time_ = kLongAgo;
  TimePoint registration_time_ = kLongAgo;
  TimePoint first_request_time_ = kNever;  // For the registration.
  TimePoint status_time_ = kLongAgo;
  TimePoint status_gap_time_ = kLongAgo;  // Of the latest status that ended a gap.
  TimePoint outcome_request_time_ = kLongAgo;
  RateWindow publication_rate_{kRateWindow};  // In bytes.
  StallSampler stalls_{options_.timing};
  PieceTable table_;
  ReplicaSelector selector_;
  SnapshotCollector snapshots_{options_.timing};
  std::map<ReplicaIndex, SummarySplitter> summaries_;  // Those that the replicas are reading.
  DecisionJournal journal_{options_.journal_memory, options_.sender_names};
  Incarnation incarnation_{};
  bool has_been_registered_ = false;
  std::optional<TimePoint> restart_time_;  // See RegisterSender::restart_age.
  SenderActivity activity_{};
  bool is_superseded_ = false;
  std::uint64_t replica_change_count_ = 0;
  std::uint64_t snapshot_count_ = 0;
};

Sender::Sender(SenderOptions options, SenderOutput& output)
    : implementation_(std::make_unique<Implementation>(std::move(options), output)) {}

Sender::~Sender() = default;

void Sender::add_piece(const PublishedPiece& piece, TimePoint now) {
  implementation_->activity_ =
      std::max(implementation_->activity_,
               piece.is_recovered ? SenderActivity::kRecoveredPieces : SenderActivity::kPublishing);
  if (!piece.is_recovered)
    implementation_->publication_rate_.add_amount(static_cast<double>(piece.size_bytes), {},
                                                  piece.publish_time);
  if (!is_superseded()) implementation_->table_.add_piece(piece, now);
}

void Sender::add_overflow_range(RunId run_id, FrameRange range) {
  if (!is_superseded()) implementation_->table_.add_overflow_range(run_id, range);
}

void Sender::set_last_frame(const std::optional<LastFrame>& last_frame) {
  implementation_->end_declaration_.set_last_frame(last_frame);
}

void Sender::mark_piece_corrupt(FrameKey key) {
  if (implementation_->table_.mark_piece_corrupt(key)) implementation_->request_snapshot();
}

void Sender::set_replica_connected(ReplicaIndex replica, bool is_connected) {
  implementation_->selector_.set_connected(replica, is_connected);
  implementation_->snapshots_.discard_parts(replica);
  implementation_->summaries_.erase(replica);
}

bool Sender::receive_message(ReplicaIndex replica, ByteView message, TimePoint now) {
  auto decoded = decode<SenderMessage>(message);
  if (!decoded || is_superseded()) return decoded.has_value();
  if (const auto* batch = std::get_if<DecisionBatch>(&*decoded)) {
    return implementation_->receive_batch(replica, *batch, now);
  }
  if (std::holds_alternative<RegistrationRefused>(*decoded)) {
    implementation_->is_superseded_ = !is_registered();
    return true;
  }
  if (std::holds_alternative<StatusOverdue>(*decoded)) {
    implementation_->receive_overdue_notice(replica, now);
    return true;
  }
  if (const auto* request = std::get_if<PositionRequest>(&*decoded)) {
    const NodeKnowledge knowledge = implementation_->journal_.get_knowledge();
    const KnownPosition answer{request->survey_id,
                               std::max(implementation_->position_, knowledge.position),
                               knowledge.is_stored, knowledge.get_point()};
    implementation_->output_.send_to_replica(replica, encode(NodeMessage{answer}));
    return true;
  }
  if (const auto* request = std::get_if<SummaryRequest>(&*decoded)) {
    implementation_->send_summary_part(replica, *request);
    return true;
  }
  if (const auto* request = std::get_if<SentPieceRequest>(&*decoded)) {
    implementation_->send_sent_pieces(replica, *request);
    return true;
  }
  if (const auto* reply = std::get_if<OutcomeReply>(&*decoded)) {
    implementation_->table_.apply_ledger_outcomes(reply->outcomes);
    return true;
  }
  implementation_->receive_snapshot_part(replica, std::get<SenderSnapshot>(std::move(*decoded)),
                                         now);
  return true;
}

void Sender::advance_time(TimePoint now) {
  if (is_superseded()) return;
  implementation_->stalls_.begin_step(now);
  implementation_->advance_time(now);
  implementation_->stalls_.end_step(get_next_deadline(), now);
}

TimePoint Sender::get_next_deadline() const {
  return is_superseded() ? kNever : implementation_->get_next_deadline();
}

bool Sender::is_registered() const { return implementation_->is_registered(); }

bool Sender::is_superseded() const { return implementation_->is_superseded_; }

SenderCounters Sender::get_counters() const {
  SenderCounters counters = implementation_->table_.get_counters();
  counters.replica_change_count = implementation_->replica_change_count_;
  counters.snapshot_count = implementation_->snapshot_count_;
  return counters;
}

}  // namespace tfb
