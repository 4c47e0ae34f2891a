#include "receiver/receiver.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "protocol/frame_group.h"
#include "protocol/handover_timing.h"
#include "protocol/sender_lists.h"
#include "receiver/offer_lease.h"
#include "receiver/progress_forecaster.h"
#include "receiver/queue_meter.h"
#include "receiver/requeue_requester.h"
#include "receiver/run_tracker.h"
#include "receiver/slot_reports.h"
#include "receiver/speed_meter.h"
#include "receiver/view_assembler.h"
#include "receiver/view_journal.h"
#include "receiver/view_validity.h"

namespace tfb {

namespace {

// Combines the connection changes of a start or a sender restart into few reports.
constexpr Duration kConnectionReportDelay = 50ms;

}  // namespace

// Registers, accepts views, and decides when to report.
class Receiver::Implementation {
 public:
  Implementation(ReceiverOptions options, ReceiverOutput& output)
      : options_(std::move(options)), output_(output) {
    for (std::uint32_t index = 0; index < options_.sender_count; ++index) {
      disconnected_senders_.insert(static_cast<SenderId>(index));
    }
  }

  void set_replica_connected(ReplicaIndex replica, bool is_connected) {
    assembler_.discard_parts(replica);
    validity_.set_replica_connected(replica, is_connected);
    if (is_connected) return subscribe_to_replica(replica, /*is_served=*/false);
    // If the leader has seen the close, it sends a probe through the other replicas.
    subscriptions_.erase(replica);
    // That replica may have been alone with its restoration. The others must continue above it.
    for (const auto& [other, subscription] : subscriptions_) {
      if (subscription.is_served) subscribe_to_replica(other, /*is_served=*/false);
    }
  }

  void subscribe_to_replica(ReplicaIndex replica, bool is_served) {
    const LogPoint point = get_latest_point();
    subscriptions_[replica] = {std::max(point.position, view_.loss_position), is_served};
    const NodeKnowledge knowledge{point.position, /*is_stored=*/true, point.epoch_id};
    output_.send_to_replica(
        replica, encode(NodeMessage{
                     SubscribeReceiver{options_.profile.name, knowledge, options_.process_token,
                                       compute_names_checksum(options_.sender_names), is_served}}));
    report_time_ = kLongAgo;
  }

  void receive_view(ReceiverView next, TimePoint now) {
    if (is_superseded_ || has_left_ || next.position <= view_.position) return;
    const bool is_removed = options_.profile.is_job && is_registered() &&
                            next.incarnation == Incarnation{} &&
                            next.loss_position <= view_.position;
    if (is_removed && has_requested_removal_) {
      has_left_ = true;
      return runs_.end_runs();
    }
    const bool is_new_incarnation = next.incarnation != view_.incarnation;
    // A registration that precedes a loss may be of another history, whose positions order nothing.
    const bool may_have_lost_registration =
        is_new_incarnation &&
        next.loss_position > std::max(view_.position, to_integer(next.incarnation));
    const bool was_registered =
        is_removed ||
        (is_registered() && next.incarnation >= view_.incarnation && !may_have_lost_registration);
    // The leader saves a frame only on a report that follows its completion.
    const bool needs_report = std::ranges::any_of(view_.frames, &ListedFrame::is_incomplete) ||
                              is_new_incarnation || next.worker_fault != view_.worker_fault ||
                              next.loss_position != view_.loss_position ||
                              next.replacement_position != view_.replacement_position ||
                              next.probe_position != view_.probe_position;
    const bool has_predecessor = view_.incarnation != Incarnation{} && !view_.is_retired;
    view_ = std::move(next);
    // A replica checks the point only at a subscription, and may be of the history before the loss.
    for (const auto& [replica, subscription] : subscriptions_) {
      if (view_.loss_position > subscription.position)
        subscribe_to_replica(replica, /*is_served=*/true);
    }
    // The journal keeps the token of format version 3 if a recovery loses the log's.
    if (view_.copy_token == 0) view_.copy_token = journal_.get_record().copy_token;
    if (view_.incarnation != Incarnation{} &&
        std::exchange(copy_token_, view_.copy_token) != view_.copy_token) {
      output_.list_backups(view_.copy_token);
    }
    is_superseded_ =
        was_registered ? !is_registered() || view_.is_retired : is_registered() && view_.is_retired;
    if (needs_report || is_superseded_) report_time_ = kLongAgo;
    if (!is_superseded_ && !is_registered()) return;
    if (!std::exchange(has_been_registered_, true) && has_predecessor && view_.is_run_active) {
      restart_time_ = now;
    }
    claim_unlisted_copies();
    if (is_superseded_) {
      forecaster_.apply_view({}, now);
      handover_.begin_handover();
      return output_.set_offer_deadline(kNever);  // For the last copies.
    }
    if (!was_registered || is_new_incarnation)
      output_.connect_to_senders(view_.receiver_id, view_.incarnation);
    const LogPosition test_position = view_.path_test.position;
    if (options_.can_test_paths &&
        std::exchange(begun_test_position_, test_position) != test_position) {
      output_.test_paths(list_tested_senders());
    }
    if (view_.capacity_hz > 0) watchdog_.set_capacity(view_.capacity_hz);
    runs_.apply_view(view_);
    if (!view_.lease_token) output_.set_offer_deadline(lease_.get_offer_deadline({}));
    allocator_.apply_view(view_.frames);
    // This follows the withdrawals, which must not be acquired under the new lease.
    output_.set_offer_deadline(lease_.get_offer_deadline(view_.lease_token));
    claims_.apply_verdicts(view_.verdicts);
    // No slot changes if one view has both the assignment of a frame and its revocation.
    if (get_credit_limit() > reported_credit_limit_ + allocator_.count_unreported_releases())
      report_time_ = kLongAgo;
    backups_.apply_view(view_);
    write_journal();
    output_.set_log_position(view_.position);
    forecaster_.apply_view(view_.frames, now);
    if (!has_unanswered_report() && is_repeat_ && report_time_ != kLongAgo) {
      report_time_ = send_time_ + kReceiverHeartbeatPeriod;
    }
  }

  // Call before view_ is applied and journaled.
  void claim_unlisted_copies() {
    // No replica sends a view before it has the journal's point, or has recorded a loss above it.
    // A retirement drops an earlier process's copies from the log too, and they may be the last.
    const LogPosition retirement_position = is_superseded_ ? 0 : view_.retirement_position;
    const LogPosition known_position = journal_.get_record().point.position;
    const bool may_lack_copies =
        std::max(view_.loss_position, retirement_position) > known_position;
    if (may_lack_copies) claims_.record_decision_loss(view_.frames);
    if (may_lack_copies || (!is_superseded_ && view_.replacement_position > known_position))
      backups_.record_decision_loss();
  }

  bool receive_view_part(ViewPart part, TimePoint now) {
    const bool is_complete = part.is_complete;
    const ReceiverView* view = assembler_.add_part(std::move(part));
    if (view == nullptr || !is_complete) return view != nullptr;
    queues_.record_view(view->timestamp, now);
    validity_.record_view(view->position > view_.position);
    if (view->position > view_.position) receive_view(*view, now);
    return true;
  }

  // A replica that is behind may not know of the supersession, or of a frame's save.
  void receive_handover_reply(HandoverReply reply) {
    if (!is_superseded_ || reply.position < view_.position) return;
    handover_.load_backups(reply, {options_.profile.name, copy_address_, copy_token_.value_or(0)});
    handover_.apply_reply(reply, /*may_lack_frames=*/reply.loss_position > view_.position);
    backups_.apply_handover(reply);
  }

  void add_stored_backup(const StoredBackup& backup) {
    backups_.add_stored_backup(backup, is_registered() && !is_superseded_ ? &view_ : nullptr);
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

  // An undeclared link's peak rate may be that of a sender. A declared rate may be too low.
  void record_link_use(AttemptId attempt) {
    const auto frame = std::ranges::find(view_.frames, attempt, &ListedFrame::attempt);
    if (frame == view_.frames.end() || frame->is_incomplete || options_.link_bytes_per_s == 0)
      return;
    const auto declared_bytes_per_s = static_cast<std::uint64_t>(
        static_cast<double>(options_.link_bytes_per_s) * kPayloadFraction);
    queues_.record_frame(frame->frame_bytes,
                         std::max(declared_bytes_per_s, forecaster_.get_peak_bytes_per_s()));
  }

  void complete_path_test() {
    finished_test_position_ = begun_test_position_;
    report_time_ = kLongAgo;
  }

  void set_worker_status(WorkerStatus status) {
    if (watchdog_.is_worker_absent() != status.is_absent) report_time_ = kLongAgo;
    deliverer_.set_worker_absent(status.is_absent);
    watchdog_.set_status(std::move(status));
  }

  // The buffer of a refused process may have the last copy of a frame.
  void receive_refusal() {
    if (is_registered() || std::exchange(is_superseded_, true)) return;
    report_time_ = kLongAgo;
    handover_.begin_handover();
  }

  void begin_shutdown() {
    is_shutting_down_ = true;
    report_time_ = kLongAgo;
  }

  void advance_time(TimePoint now) {
    if (has_left_) return;
    if (const auto end_time = validity_.advance_time(now)) output_.set_redelivery_time(*end_time);
    if (watchdog_.advance_time(now)) report_time_ = kLongAgo;
    deliverer_.count_losses(watchdog_, now);
    allocator_.execute_verdicts();
    if (!handover_.is_active()) deliverer_.deliver_sealed_frames();
    deliverer_.advance_redeliveries(watchdog_, now);
    if (is_registered() && !is_superseded_) requeues_.update_requests(view_, backups_);
    if (is_registered() && !is_superseded_) runs_.check_slots(view_);
    // Unlike a listed receiver, a job has no successor that would end its workers' runs.
    if (options_.profile.is_job && is_handed_over()) runs_.end_runs();
    if (lease_.advance_time(now)) report_time_ = kLongAgo;
    if (is_removable() && !std::exchange(has_requested_removal_, true)) report_time_ = kLongAgo;
    if (std::exchange(are_connections_changed_, false)) {
      is_repeat_ = false;
      const Duration delay = disconnected_senders_.empty() ? 0ms : kConnectionReportDelay;
      report_time_ = std::min(report_time_, now + delay);
    }
    if (table_.take_change()) report_time_ = kLongAgo;
    if (is_registered() && !is_superseded_ && builder_.list_unlisted_extents() != reported_extents_)
      report_time_ = kLongAgo;
    if (is_release_report_due(now)) report_time_ = kLongAgo;
    if (backups_.take_change()) report_time_ = kLongAgo;
    if (now >= forecaster_.get_next_deadline() &&
        forecaster_.check_progress(create_slot_reports(table_, output_), now)) {
      report_time_ = std::min(report_time_, now);
    }
    if (now < report_time_) return;
    if (report_time_ == kLongAgo) change_time_ = now;
    allocator_.mark_releases_reported();
    release_report_time_ = kNever;
    if (is_superseded_) {
      report_time_ = now + kHandoverReportPeriod;
      HandoverReport report;
      report.slots = handover_.list_required_slots();
      report.held_frames = handover_.list_held_frames(watchdog_, now);
      report.backups = backups_.list_required_backups();
      report.copy_address = copy_address_;
      send_to_replicas(std::move(report));
      return;
    }
    if (is_registered()) return send_report(now);
    report_time_ = now + kRegistrationRetryPeriod;
    if (view_.position != 0) {
      const RegistrationKind kind = get_registration_kind(journal_.get_record().point.position,
                                                          view_.incarnation, has_been_registered_);
      send_to_replicas(RegisterReceiver{.profile = options_.profile,
                                        .process_token = options_.process_token,
                                        .previous_incarnation = view_.incarnation,
                                        .copy_address = copy_address_,
                                        .kind = kind,
                                        .host = options_.host,
                                        .restart_age = find_age(restart_time_, now),
                                        .view_position = view_.position});
    }
  }

  TimePoint get_next_deadline() const {
    if (has_left_) return kNever;
    return std::min({report_time_, release_report_time_, lease_.get_next_deadline(),
                     deliverer_.get_next_deadline(), forecaster_.get_next_deadline()});
  }
  bool is_registered() const { return view_.process_token == options_.process_token; }

 private:
  friend class Receiver;

  struct Subscription {
    LogPosition position = 0;
    bool is_served = false;  // As in SubscribeReceiver.
  };

  // A process journals no view before its registration, but accepts no lower position after one.
  // So a log that has lost that view must continue above it.
  LogPoint get_latest_point() const {
    const LogPoint journal_point = journal_.get_record().point;
    return view_.position > journal_point.position ? LogPoint{view_.epoch_id, view_.position}
                                                   : journal_point;
  }

  bool is_handed_over() const {
    return is_superseded_ && handover_.list_required_slots().empty() &&
           claims_.list_claims().empty() && backups_.list_required_backups().empty();
  }

  bool is_empty_after_shutdown() const {
    return is_registered() && !is_superseded_ && view_.is_shutting_down && view_.frames.empty() &&
           view_.requeued_frame_count == 0 && claims_.list_claims().empty();
  }

  // A job's files are deleted after its exit, so no frame may depend on them.
  bool is_removable() const {
    if (!options_.profile.is_job || !is_empty_after_shutdown()) return false;
    std::vector<CopyClaim> claims;
    backups_.append_claims(claims);
    return view_.backups.empty() && claims.empty();
  }

  bool has_unanswered_report() const {
    return count_slot_reports(table_) > allocator_.count_unreported_releases();
  }

  void write_journal() {
    ReceiverJournalRecord record{
        {view_.epoch_id, view_.position}, view_.copy_token, claims_.list_journaled_slots()};
    backups_.add_to_journal(record);
    journal_.write_record(std::move(record));
  }

  std::uint64_t get_credit_limit() const {
    return view_.assignment_count + allocator_.get_counters().free_slot_count;
  }

  // A release waits for the next ones, unless the leader lacks the credit for a group and a report
  // would double that credit. So a full receiver reports its first free slot at once.
  bool is_release_report_due(TimePoint now) {
    const std::uint32_t release_count = allocator_.count_unreported_releases();
    if (release_count == 0) return false;
    release_report_time_ = std::min(release_report_time_, now + kReleaseReportDelay);
    const std::uint64_t buffer_bytes = options_.profile.buffer_bytes;
    const bool is_credit_scarce =
        reported_credit_limit_ <
            view_.assignment_count + std::min(view_.max_group_size, release_count + 1) ||
        (buffer_bytes != 0 && 2 * allocator_.get_counters().used_bytes > buffer_bytes);
    return now >= release_report_time_ || view_.max_group_size <= 1 || is_credit_scarce ||
           !table_.has_delivered_frame();
  }

  void send_report(TimePoint now) {
    check_invariant(is_registered() && !handover_.is_active(),
                    "only the registered process gives credit");
    write_journal();
    std::vector<CopyClaim> claims = claims_.list_claims();
    backups_.append_claims(claims);
    std::vector<SlotReport> slots = create_slot_reports(table_, output_);
    forecaster_.add_forecasts(slots, now);
    send_time_ = now;
    report_time_ = now + get_repeat_period(slots, now);
    pack_sender_lists(slots);
    const ReceiverCounters counters = allocator_.get_counters();
    reported_credit_limit_ = get_credit_limit();
    reported_extents_ = builder_.list_unlisted_extents();
    WorkerReport workers = deliverer_.create_worker_report(watchdog_, view_.worker_fault, now);
    workers.requeue_requests = requeues_.get_requests();
    workers.measured_capacity_hz = speed_meter_.get_capacity_hz();
    ReceiverReport report{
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
        .workers = std::move(workers),
        .peak_bytes_per_s = forecaster_.get_peak_bytes_per_s(),
        .measured_frame_bytes = forecaster_.get_measured_frame_bytes(),
        .queues = queues_.create_report(),
        .view_echoes = queues_.take_echoes(),
        .unplaced_frames = allocator_.list_unplaced_frames(),
        .unlisted_digests = claims_.list_unlisted_digests(),
        .changed_copy_address = has_changed_copy_address_ ? copy_address_ : std::string(),
        .path_test_position =
            options_.can_test_paths ? std::optional(finished_test_position_) : std::nullopt,
        .claims = std::move(claims),
        .unlisted_backup_count = backups_.count_unlisted_backups(),
        .pause = {pause_count_, pause_duration_, find_age(pause_end_time_, now)},
        .lease_token = lease_.get_token(),
        .requests_removal = is_removable(),
        .unlisted_extents = reported_extents_};
    output_.record_queue_report(report.queues);
    backups_.add_to_report(report);
    send_to_replicas(std::move(report));
    lost_senders_.clear();
    is_repeat_ = true;
  }

  // Every replica keeps the latest report, so a repeat only repairs a lost forwarding. It is not
  // sent within a slow round trip, which it would prolong, and is ever rarer without a majority.
  Duration get_repeat_period(const std::vector<SlotReport>& slots, TimePoint now) const {
    // With frame groups, a release gets no view of its own.
    const auto awaits_view = [&](const SlotReport& slot) {
      return slot.status != SlotStatus::kBuilding &&
             (slot.status != SlotStatus::kReleased || view_.max_group_size <= 1);
    };
    if (std::ranges::none_of(slots, awaits_view)) return kReceiverHeartbeatPeriod;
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
  std::map<ReplicaIndex, Subscription> subscriptions_;  // The latest of each connected replica.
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
  std::vector<Extent> reported_extents_;
  TimePoint report_time_ = kLongAgo;  // kLongAgo means at once.
  TimePoint send_time_ = kLongAgo;    // Of the latest report.
  TimePoint change_time_ = kLongAgo;
  TimePoint release_report_time_ = kNever;
  QueueMeter queues_{options_.timing};
  ProgressForecaster forecaster_{options_.timing, options_.link_bytes_per_s};
  WorkerWatchdog watchdog_{options_.profile.capacity_hz, options_.profile.worker_count};
  SpeedMeter speed_meter_{options_.profile.worker_count, options_.profile.capacity_hz};
  ViewJournal journal_{options_.journal_memory, options_.stored_slots};
  // Each of these calls only those above it.
  SlotTable table_{options_};
  FrameBuilder builder_{options_, table_, output_};
  FrameDeliverer deliverer_{options_, table_, output_};
  ClaimTracker claims_{options_.stored_slots, journal_.get_record().slots, table_, deliverer_};
  SlotHandover handover_{table_, builder_, deliverer_};
  SlotAllocator allocator_{table_, builder_, deliverer_, claims_, handover_, output_};
  RequeueRequester requeues_{options_.profile, table_, deliverer_, allocator_};
  BackupTable backups_{options_.sender_count, journal_.get_record(), output_};
  RunTracker runs_{options_.sender_names, claims_, output_};
  OfferLease lease_{options_.profile.retire_after};
  ViewValidity validity_{options_.replica_count};
  bool has_requested_removal_ = false;
  bool has_left_ = false;
  std::string copy_address_;
  bool has_changed_copy_address_ = false;
  std::optional<std::uint64_t> copy_token_;  // Of the latest list_backups.
  ViewAssembler assembler_{options_.sender_names};
  ReceiverView view_;
  bool has_been_registered_ = false;
  std::optional<TimePoint> restart_time_;  // See RegisterSender::restart_age.
  std::uint32_t pause_count_ = 0;
  std::chrono::milliseconds pause_duration_{};
  std::optional<TimePoint> pause_end_time_;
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

void Receiver::receive_view(ReceiverView view, TimePoint now) {
  implementation_->queues_.record_view(view.timestamp, now);
  implementation_->validity_.record_view(view.position > implementation_->view_.position);
  implementation_->receive_view(std::move(view), now);
}

bool Receiver::receive_message(ByteView message, TimePoint now) {
  auto decoded = decode<ReceiverMessage>(message);
  if (!decoded) return false;
  if (auto* view = std::get_if<ReceiverView>(&*decoded)) {
    if (!implementation_->assembler_.unpack_view(*view)) return false;
    implementation_->assembler_.discard_parts(view->timestamp.replica_index);
    receive_view(std::move(*view), now);
  } else if (auto* part = std::get_if<ViewPart>(&*decoded)) {
    return implementation_->receive_view_part(std::move(*part), now);
  } else if (const auto* request = std::get_if<PositionRequest>(&*decoded)) {
    const LogPoint point = implementation_->get_latest_point();
    implementation_->send_to_replicas(
        KnownPosition{request->survey_id, point.position, /*is_stored=*/false, point});
  } else if (std::holds_alternative<RegistrationRefused>(*decoded)) {
    implementation_->receive_refusal();
  } else {
    implementation_->receive_handover_reply(std::get<HandoverReply>(std::move(*decoded)));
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

void Receiver::complete_assembly(AttemptId attempt, FrameDigest frame_digest) {
  implementation_->record_link_use(attempt);
  implementation_->builder_.complete_assembly(attempt, frame_digest);
}

void Receiver::release_slot(SlotIndex slot_index) {
  implementation_->watchdog_.record_delivery_end(slot_index, /*is_released=*/true);
  implementation_->allocator_.release_slot(slot_index);
}

void Receiver::record_processing(ProcessingInterval interval) {
  implementation_->speed_meter_.record_frame(interval);
}

void Receiver::record_worker_loss(SlotIndex slot_index, bool is_abandoned) {
  implementation_->watchdog_.record_delivery_end(slot_index, /*is_released=*/false);
  implementation_->allocator_.record_worker_loss(slot_index, is_abandoned);
}

void Receiver::complete_quarantine(SlotIndex slot_index) {
  implementation_->allocator_.complete_quarantine(slot_index);
}

bool Receiver::discard_corrupt_frame(FrameKey key) {
  return implementation_->allocator_.discard_corrupt_frame(key);
}

void Receiver::set_worker_status(WorkerStatus status) {
  implementation_->set_worker_status(std::move(status));
}

void Receiver::discard_corrupt_slot(SlotIndex slot_index) {
  implementation_->allocator_.discard_corrupt_slot(slot_index);
}

void Receiver::add_stored_backup(const StoredBackup& backup) {
  implementation_->add_stored_backup(backup);
}

void Receiver::set_backup_status(AttemptId attempt, SlotStatus status, FrameDigest frame_digest) {
  implementation_->backups_.set_status(attempt, status, frame_digest);
}

void Receiver::record_pause(Duration duration, TimePoint now) {
  // A longer pause stays until two reports have had it.
  if (duration < implementation_->pause_duration_ &&
      now - 2 * kReceiverHeartbeatPeriod < implementation_->pause_end_time_) {
    return;
  }
  ++implementation_->pause_count_;
  implementation_->pause_duration_ = std::chrono::ceil<std::chrono::milliseconds>(duration);
  implementation_->pause_end_time_ = now;
}

void Receiver::begin_shutdown() { implementation_->begin_shutdown(); }

void Receiver::advance_time(TimePoint now) {
  implementation_->queues_.advance_time(now);
  implementation_->advance_time(now);
  implementation_->queues_.watch_deadline(implementation_->get_next_deadline());
}

TimePoint Receiver::get_next_deadline() const { return implementation_->get_next_deadline(); }

std::optional<AttemptKey> Receiver::find_listed_backup(FrameKey key) const {
  return implementation_->backups_.find_served_backup(key);
}

bool Receiver::is_registered() const { return implementation_->is_registered(); }

bool Receiver::is_awaiting_removal() const {
  const Implementation& receiver = *implementation_;
  return receiver.options_.profile.is_job &&
         (receiver.is_registered() || (receiver.has_been_registered_ && !receiver.is_superseded_));
}

bool Receiver::is_drained() const {
  return implementation_->options_.profile.is_job ? implementation_->has_left_
                                                  : implementation_->is_empty_after_shutdown();
}

bool Receiver::is_superseded() const { return implementation_->is_superseded_; }

bool Receiver::is_handed_over() const { return implementation_->is_handed_over(); }

std::optional<double> Receiver::get_measured_capacity_hz() const {
  return implementation_->speed_meter_.get_capacity_hz();
}

QueueReport Receiver::get_queue_report() const { return implementation_->queues_.create_report(); }

ReceiverCounters Receiver::get_counters() const {
  return implementation_->allocator_.get_counters();
}

}  // namespace tfb
