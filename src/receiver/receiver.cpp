#include "receiver/receiver.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/codec.h"
#include "protocol/handover_timing.h"
#include "receiver/orphan_loader.h"
#include "receiver/progress_forecaster.h"
#include "receiver/slot_table.h"
#include "receiver/view_journal.h"

namespace tfb {

namespace {

// Combines the connection changes of a start or a sender restart into few reports.
constexpr Duration kConnectionReportDelay = 50ms;

}  // namespace

// Registers, accepts views, and decides when to report.
class Receiver::Implementation {
 public:
  Implementation(ReceiverOptions options, ReceiverOutput& output)
      : options_(std::move(options)), output_(output), table_(options_, output) {
    for (std::uint32_t index = 0; index < options_.sender_count; ++index) {
      disconnected_senders_.insert(static_cast<SenderId>(index));
    }
  }

  void set_replica_connected(ReplicaIndex replica, bool is_connected) {
    // If the leader has seen the close, it sends a probe through the other replicas.
    if (!is_connected) return;
    output_.send_to_replica(
        replica, encode(NodeMessage{SubscribeReceiver{
                     options_.profile.name, journal_.get_knowledge(), options_.process_token}}));
    report_time_ = kLongAgo;
  }

  void receive_view(ReceiverView next, TimePoint now) {
    if (is_superseded_ || next.position <= view_.position) return;
    // A later view has a lower incarnation only if a recovery has lost the registration.
    const bool was_registered = is_registered() && next.incarnation >= view_.incarnation;
    const bool is_new_incarnation = next.incarnation != view_.incarnation;
    // The leader saves a frame only on a report that follows its completion.
    const bool needs_report = std::ranges::any_of(view_.frames, &ListedFrame::is_incomplete) ||
                              is_new_incarnation || next.worker_fault != view_.worker_fault ||
                              next.loss_position != view_.loss_position ||
                              next.probe_position != view_.probe_position;
    view_ = std::move(next);
    for (ListedFrame& frame : view_.frames) map_sender_ids(frame, options_.sender_names);
    for (ListedFrame& backup : view_.backups) map_sender_ids(backup, options_.sender_names);
    if (view_.copy_token != 0 && std::exchange(copy_token_, view_.copy_token) != copy_token_) {
      output_.list_backups(copy_token_);
    }
    is_superseded_ =
        was_registered ? !is_registered() || view_.is_retired : is_registered() && view_.is_retired;
    if (needs_report || is_superseded_) report_time_ = kLongAgo;
    if (!is_superseded_ && !is_registered()) return;
    has_been_registered_ = true;
    auto orphaned_frames = mark_orphaned_frames();
    if (is_superseded_) {
      forecaster_.apply_view({}, now);
      return table_.begin_handover();
    }
    journal_.record_view(view_, std::move(orphaned_frames));
    if (!was_registered || is_new_incarnation)
      output_.connect_to_senders(view_.receiver_id, view_.incarnation);
    const LogPosition test_position = view_.path_test.position;
    if (options_.can_test_paths &&
        std::exchange(begun_test_position_, test_position) != test_position) {
      output_.test_paths(list_tested_senders());
    }
    if (view_.capacity_hz > 0) watchdog_.set_capacity(view_.capacity_hz);
    table_.apply_view(view_.frames);
    // No slot changes if one view has both the assignment of a frame and its revocation.
    if (get_credit_limit() > reported_credit_limit_) report_time_ = kLongAgo;
    backups_.apply_view(view_);
    output_.set_log_position(view_.position);
    forecaster_.apply_view(view_.frames, now);
    if (!table_.has_reports() && is_repeat_ && report_time_ != kLongAgo) {
      report_time_ = send_time_ + kReceiverHeartbeatPeriod;
    }
  }

  // A replica that is behind may not know of the supersession, or of a frame's save.
  void receive_handover_reply(const HandoverReply& reply) {
    if (!is_superseded_ || reply.position < view_.position) return;
    table_.apply_handover(reply.frames);
    backups_.apply_handover(reply.backups);
  }

  void receive_known_backups(const KnownBackups& known) {
    backups_.mark_known_backups(known.attempts);
    if (is_registered() && !is_superseded_) backups_.apply_view(view_);
  }

  void add_stored_backup(const AttemptKey& backup) {
    backups_.add_stored_backup(backup);
    if (is_registered() && !is_superseded_) backups_.apply_view(view_);
  }

  void set_sender_reachable(SenderId sender_id, bool is_reachable) {
    const bool was_closed = closed_senders_.erase(sender_id) > 0;
    are_connections_changed_ |= was_closed && closed_senders_.empty();
    const bool is_change = is_reachable ? disconnected_senders_.erase(sender_id) > 0
                                        : disconnected_senders_.insert(sender_id).second;
    if (!is_change) return;
    if (!is_reachable) lost_senders_.insert(sender_id);
    are_connections_changed_ = true;
  }

  std::vector<SenderId> list_tested_senders() const {
    const std::uint32_t group_count = view_.path_test.group_count;
    if (group_count <= 1) return view_.path_test.senders;
    std::vector<SenderId> senders;
    for (std::size_t index = to_integer(view_.receiver_id) % group_count;
         index < options_.sender_count; index += group_count) {
      senders.push_back(static_cast<SenderId>(index));
    }
    return senders;
  }

  void complete_path_test() {
    finished_test_position_ = begun_test_position_;
    report_time_ = kLongAgo;
  }

  void set_worker_status(WorkerStatus status) {
    if (watchdog_.is_worker_absent() != status.is_absent) report_time_ = kLongAgo;
    table_.set_worker_absent(status.is_absent);
    watchdog_.set_status(std::move(status));
  }

  // The buffer of a refused process may have the last copy of a frame.
  void receive_refusal() {
    if (is_registered() || std::exchange(is_superseded_, true)) return;
    report_time_ = kLongAgo;
    mark_orphaned_frames();
    table_.begin_handover();
  }

  void begin_shutdown() {
    is_shutting_down_ = true;
    report_time_ = kLongAgo;
  }

  void advance_time(TimePoint now) {
    if (is_registered() && !is_superseded_ && table_.has_unblocked_frame()) {
      journal_.record_view(view_, mark_orphaned_frames());
      table_.apply_view(view_.frames);
      report_time_ = kLongAgo;
    }
    if (watchdog_.advance_time(now)) report_time_ = kLongAgo;
    if (!watchdog_.is_worker_absent()) table_.begin_redelivery_delays(now);
    table_.end_redelivery_delays(now);
    table_.advance_deliveries(watchdog_, now);
    orphan_loader_.check_delivery(now);
    if (is_registered() && !is_superseded_ && !is_shutting_down_ &&
        backups_.has_orphaned_backup()) {
      orphan_loader_.begin_delivery({options_.profile.name, copy_address_, copy_token_}, now);
    }
    if (std::exchange(are_connections_changed_, false)) {
      is_repeat_ = false;
      const Duration delay = disconnected_senders_.empty() ? 0ms : kConnectionReportDelay;
      report_time_ = std::min(report_time_, now + delay);
    }
    if (table_.take_change()) report_time_ = kLongAgo;
    if (backups_.take_change()) report_time_ = kLongAgo;
    if (now >= forecaster_.get_next_deadline() &&
        forecaster_.check_progress(table_.create_reports(), now)) {
      report_time_ = std::min(report_time_, now);
    }
    if (now < report_time_) return;
    if (report_time_ == kLongAgo) change_time_ = now;
    if (is_superseded_) {
      report_time_ = now + kHandoverReportPeriod;
      HandoverReport report = table_.create_handover_report();
      report.held_frames = table_.list_held_frames(watchdog_, now);
      report.backups = backups_.list_required_backups();
      report.copy_address = copy_address_;
      send_to_replicas(std::move(report));
      return;
    }
    if (is_registered()) return send_report(now);
    report_time_ = now + kRegistrationRetryPeriod;
    if (view_.position != 0) {
      const RegistrationKind kind = get_registration_kind(journal_.get_knowledge().position,
                                                          view_.incarnation, has_been_registered_);
      send_to_replicas(RegisterReceiver{options_.profile, options_.process_token, view_.incarnation,
                                        copy_address_, kind, options_.host, copy_token_,
                                        journal_.get_knowledge().copy_token});
    }
  }

  TimePoint get_next_deadline() const {
    return std::min({report_time_, table_.get_next_deadline(), forecaster_.get_next_deadline()});
  }
  bool is_registered() const { return view_.process_token == options_.process_token; }

 private:
  friend class Receiver;

  std::vector<FrameKey> mark_orphaned_frames() {
    auto orphaned_frames = table_.mark_orphaned_frames(journal_.find_orphaned_frames(view_));
    table_.mark_conflicting_frames(journal_.get_knowledge().conflicting_frames);
    table_.mark_conflicting_frames(view_.conflicting_frames);
    return orphaned_frames;
  }

  // The journal applies before the first view too. A superseded process records no view.
  bool has_conflicting_frame(FrameKey key) const {
    return std::ranges::count(journal_.get_knowledge().conflicting_frames, key) > 0 ||
           (table_.has_orphaned_frame(key) &&
            std::ranges::count(view_.conflicting_frames, key) > 0);
  }

  std::uint64_t get_credit_limit() const {
    return view_.assignment_count + table_.get_counters().free_slot_count;
  }

  void send_report(TimePoint now) {
    std::vector<SlotReport> slots = table_.create_reports();
    forecaster_.add_forecasts(slots, now);
    send_time_ = now;
    report_time_ = now + get_repeat_period(slots, now);
    const ReceiverCounters counters = table_.get_counters();
    reported_credit_limit_ = get_credit_limit();
    send_to_replicas(ReceiverReport{
        .receiver_id = view_.receiver_id,
        .incarnation = view_.incarnation,
        .sequence = ++sequence_,
        .credit_limit = reported_credit_limit_,
        .is_shutting_down = is_shutting_down_,
        .worker_lost_count = counters.worker_lost_count,
        .slots = std::move(slots),
        .disconnected_senders = {disconnected_senders_.begin(), disconnected_senders_.end()},
        .lost_senders = {lost_senders_.begin(), lost_senders_.end()},
        .closed_senders = {closed_senders_.begin(), closed_senders_.end()},
        .sender_count = options_.sender_count,
        .is_worker_absent = watchdog_.is_worker_absent(),
        .link_bytes_per_s = options_.link_bytes_per_s,
        .view_position = view_.position,
        .backups = backups_.create_reports(),
        .workers = table_.create_worker_report(watchdog_, view_.worker_fault, now),
        .peak_bytes_per_s = forecaster_.get_peak_bytes_per_s(),
        .measured_frame_bytes = forecaster_.get_measured_frame_bytes(),
        .unplaced_frames = table_.list_unplaced_frames(),
        .changed_copy_address = has_changed_copy_address_ ? copy_address_ : std::string(),
        .path_test_position =
            options_.can_test_paths ? std::optional(finished_test_position_) : std::nullopt,
        .unknown_backups = backups_.list_unknown_backups(),
        .orphaned_frame_count = table_.count_orphaned_frames()});
    lost_senders_.clear();
    is_repeat_ = true;
  }

  // Every replica keeps the latest report, so a repeat only repairs a lost forwarding. It is not
  // sent within a slow round trip, which it would prolong, and is ever rarer without a majority.
  Duration get_repeat_period(const std::vector<SlotReport>& slots, TimePoint now) const {
    const auto is_building = [](const SlotReport& slot) {
      return slot.status == SlotStatus::kBuilding;
    };
    if (std::ranges::all_of(slots, is_building)) return kReceiverHeartbeatPeriod;
    return std::min(std::max(options_.timing.stall_timeout, now - change_time_),
                    kReceiverHeartbeatPeriod);
  }

  void send_to_replicas(const NodeMessage& node_message) {
    const Bytes message = encode(node_message);
    for (ReplicaIndex replica = 0; replica < options_.replica_count; ++replica) {
      output_.send_to_replica(replica, message);
    }
  }

  const ReceiverOptions options_;
  ReceiverOutput& output_;
  std::set<SenderId> disconnected_senders_;
  std::set<SenderId> lost_senders_;
  std::set<SenderId> closed_senders_;
  LogPosition begun_test_position_ = 0;  // Of a PathTest, like the next.
  LogPosition finished_test_position_ = 0;
  bool are_connections_changed_ = false;
  bool is_shutting_down_ = false;
  bool is_repeat_ = false;  // The next report only repeats the last.
  std::uint64_t sequence_ = 0;
  std::uint64_t reported_credit_limit_ = 0;
  TimePoint report_time_ = kLongAgo;  // kLongAgo means at once.
  TimePoint send_time_ = kLongAgo;    // Of the latest report.
  TimePoint change_time_ = kLongAgo;
  ProgressForecaster forecaster_{options_.timing, options_.link_bytes_per_s};
  WorkerWatchdog watchdog_{options_.profile.capacity_hz};
  SlotTable table_;
  BackupTable backups_{options_.sender_count, output_};
  OrphanLoader orphan_loader_{table_, backups_, output_};
  std::string copy_address_;
  bool has_changed_copy_address_ = false;
  std::uint64_t copy_token_ = 0;  // It outlasts a recovery that loses the name's registration.
  ReceiverView view_;
  ViewJournal journal_{options_.journal_memory};
  bool has_been_registered_ = false;
  bool is_superseded_ = false;
};

Receiver::Receiver(ReceiverOptions options, ReceiverOutput& output)
    : implementation_(std::make_unique<Implementation>(std::move(options), output)) {}

Receiver::~Receiver() = default;

void Receiver::set_copy_address(std::string address) {
  const std::string previous = std::exchange(implementation_->copy_address_, std::move(address));
  implementation_->has_changed_copy_address_ |=
      !previous.empty() && previous != implementation_->copy_address_;
}

void Receiver::set_replica_connected(ReplicaIndex replica, bool is_connected) {
  implementation_->set_replica_connected(replica, is_connected);
}

bool Receiver::receive_message(ByteView message, TimePoint now) {
  auto decoded = decode<ReceiverMessage>(message);
  if (!decoded) return false;
  if (auto* view = std::get_if<ReceiverView>(&*decoded)) {
    implementation_->receive_view(std::move(*view), now);
  } else if (const auto* request = std::get_if<PositionRequest>(&*decoded)) {
    implementation_->send_to_replicas(KnownPosition{
        request->survey_id, std::max(implementation_->view_.position,
                                     implementation_->journal_.get_knowledge().position)});
  } else if (const auto* orphans = std::get_if<OrphanedBackups>(&*decoded)) {
    implementation_->backups_.mark_orphaned_backups(orphans->attempts);
  } else if (const auto* known = std::get_if<KnownBackups>(&*decoded)) {
    implementation_->receive_known_backups(*known);
  } else if (std::holds_alternative<RegistrationRefused>(*decoded)) {
    implementation_->receive_refusal();
  } else {
    implementation_->receive_handover_reply(std::get<HandoverReply>(*decoded));
  }
  return true;
}

void Receiver::complete_path_test() { implementation_->complete_path_test(); }

void Receiver::set_sender_reachable(SenderId sender_id, bool is_reachable) {
  implementation_->set_sender_reachable(sender_id, is_reachable);
}

void Receiver::handle_sender_disconnect(SenderId sender_id) {
  implementation_->lost_senders_.insert(sender_id);
  implementation_->closed_senders_.insert(sender_id);
}

void Receiver::complete_assembly(AttemptId attempt) {
  implementation_->table_.complete_assembly(attempt);
}

void Receiver::release_slot(SlotIndex slot_index) {
  implementation_->watchdog_.record_delivery_end(slot_index, /*is_released=*/true);
  implementation_->table_.release_slot(slot_index);
}

void Receiver::record_worker_loss(SlotIndex slot_index, const WorkerLoss& loss) {
  implementation_->watchdog_.record_delivery_end(slot_index, /*is_released=*/false);
  implementation_->table_.record_worker_loss(slot_index, loss);
}

void Receiver::record_worker_survival(SlotIndex slot_index, const WorkerSurvival& survival) {
  implementation_->table_.record_worker_survival(slot_index, survival);
}

void Receiver::record_worker_stop(SlotIndex slot_index) {
  implementation_->table_.record_worker_stop(slot_index);
}

void Receiver::complete_quarantine(SlotIndex slot_index) {
  implementation_->table_.complete_quarantine(slot_index);
}

bool Receiver::discard_corrupt_frame(FrameKey key) {
  return implementation_->table_.discard_corrupt_frame(key);
}

void Receiver::set_worker_status(WorkerStatus status) {
  implementation_->set_worker_status(std::move(status));
}

void Receiver::discard_corrupt_slot(SlotIndex slot_index) {
  implementation_->table_.discard_corrupt_slot(slot_index);
}

void Receiver::add_stored_backup(const AttemptKey& backup) {
  implementation_->add_stored_backup(backup);
}

void Receiver::set_backup_status(AttemptId attempt, SlotStatus status) {
  implementation_->backups_.set_status(attempt, status);
}

void Receiver::begin_shutdown() { implementation_->begin_shutdown(); }

void Receiver::advance_time(TimePoint now) { implementation_->advance_time(now); }

TimePoint Receiver::get_next_deadline() const { return implementation_->get_next_deadline(); }

std::optional<AttemptKey> Receiver::find_listed_backup(FrameKey key) const {
  return implementation_->backups_.find_served_backup(key);
}

bool Receiver::has_conflicting_frame(FrameKey key) const {
  return implementation_->has_conflicting_frame(key);
}

bool Receiver::is_registered() const { return implementation_->is_registered(); }

bool Receiver::is_drained() const {
  const ReceiverView& view = implementation_->view_;
  return is_registered() && !is_superseded() && view.is_shutting_down && view.frames.empty() &&
         implementation_->table_.count_orphaned_frames() == 0;
}

bool Receiver::is_superseded() const { return implementation_->is_superseded_; }

bool Receiver::is_handed_over() const {
  return is_superseded() && implementation_->table_.create_handover_report().slots.empty() &&
         implementation_->backups_.list_required_backups().empty();
}

ReceiverCounters Receiver::get_counters() const { return implementation_->table_.get_counters(); }

}  // namespace tfb
