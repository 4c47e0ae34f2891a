#include "scheduler/replica.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "protocol/sender_lists.h"
#include "scheduler/leader/cluster_summary.h"

namespace tfb {

namespace {

bool has_valid_ids(const NodeReport& report) {
  if (const auto* handover = std::get_if<HandoverReport>(&report)) {
    return std::max(handover->slots.size(), handover->held_frames.size()) <= kMaxSlotCount;
  }
  const auto* receiver_report = std::get_if<ReceiverReport>(&report);
  return receiver_report == nullptr ||
         (to_integer(receiver_report->receiver_id) < kMaxReceiverCount &&
          receiver_report->slots.size() <= kMaxSlotCount &&
          receiver_report->claims.size() <= kMaxClaimCount &&
          receiver_report->disconnected_senders.size() <= kMaxSenderCount &&
          receiver_report->closed_senders.size() <= kMaxSenderCount &&
          receiver_report->lost_senders.size() <= kMaxSenderCount);
}

bool is_valid_request(const OutcomeRequest& request) {
  return !request.frame_ids.empty() && request.frame_ids.size() <= OutcomeRequest::kMaxFrameCount &&
         std::ranges::max(request.frame_ids) <= kMaxFrameId;
}

}  // namespace

Replica::Replica(ReplicaOptions options, StoredConsensusState stored, ReplicaOutput& output,
                 TimePoint now)
    : options_(std::move(options)),
      output_(output),
      farm_(get_timing()),
      committed_(farm_, get_timing(), output),
      link_(get_timing(), output),
      now_(now),
      consensus_(options_.consensus, std::move(stored), *this, *this, now) {}

bool Replica::receive_node_message(ConnectionId connection, ByteView message, TimePoint now) {
  set_time(now);
  node_message_time_ = now;
  auto decoded = decode<NodeMessage>(message);
  if (!decoded) return false;
  return std::visit(Overloaded{
                        [&](NodeReport& report) {
                          if (const auto* handover = std::get_if<HandoverReport>(&report)) {
                            answer_handover(connection, *handover);
                          } else if (const auto* own = std::get_if<ReceiverReport>(&report)) {
                            restorer_.record_claims(connection, own->claims);
                          }
                          return receive_report(std::move(report), connection);
                        },
                        [&](const SubscribeSender& subscription) {
                          committed_.get_stream().add_subscriber(connection, subscription);
                          sender_ids_[connection] = subscription.sender_id;
                          process_tokens_[connection] = subscription.process_token;
                          survey_.add_sender(connection, subscription.sender_id, now);
                          restorer_.add_node(connection, {}, subscription.knowledge.get_point());
                          return true;
                        },
                        [&](const OutcomeRequest& request) {
                          if (!is_valid_request(request)) return false;
                          if (has_current_state() && request.position <= get_state().position) {
                            output_.look_up_outcomes(connection, request, get_state().record_count);
                          }
                          return true;
                        },
                        [&](const UnsubscribeSender&) {
                          committed_.get_stream().remove_subscriber(connection);
                          restorer_.record_unsubscription(connection);
                          return true;
                        },
                        [&](const SubscribeReceiver& subscription) {
                          committed_.get_views().add_subscriber(connection, subscription);
                          process_tokens_[connection] = subscription.process_token;
                          survey_.add_receiver(connection, subscription.name, now);
                          if (!subscription.is_served) {
                            restorer_.add_node(connection, subscription.name,
                                               subscription.knowledge.get_point());
                          }
                          return true;
                        },
                        [&](const KnownPosition& answer) {
                          survey_.receive_answer(connection, answer, now);
                          restorer_.record_point(connection, answer.journal_point);
                          return true;
                        },
                        [&](SummaryPart& part) {
                          return restorer_.receive_summary_part(connection, std::move(part), now);
                        },
                        [&](SentPieceReply& reply) {
                          return restorer_.receive_sent_pieces(connection, std::move(reply));
                        },
                        [&](const SnapshotReceipt& receipt) {
                          committed_.get_stream().record_receipt(connection, receipt);
                          return true;
                        },
                    },
                    *decoded);
}

void Replica::handle_node_disconnect(ConnectionId connection, TimePoint now) {
  set_time(now);
  committed_.get_stream().remove_subscriber(connection);
  survey_.remove_node(connection, now);
  if (has_current_state()) survey_.forget_former_jobs(get_state());
  restorer_.remove_node(connection);
  // A duplicate's exit says nothing about the registered process.
  const auto token = process_tokens_.extract(connection);
  const ClusterState& state = update_term() ? leader_->get_state() : get_state();
  const auto is_registered = [&](const auto& nodes, auto id) {
    return token && to_integer(id) < nodes.size() &&
           nodes[to_integer(id)].process_token == token.mapped();
  };
  if (const auto sender = sender_ids_.extract(connection);
      sender && leader_ && is_registered(state.senders, sender.mapped())) {
    farm_.record_sender_disconnect(sender.mapped(), now_);
  }
  const auto receiver_id = committed_.get_views().remove_subscriber(connection);
  if (!receiver_id || !is_registered(state.receivers, *receiver_id)) return;
  farm_.record_receiver_disconnect(*receiver_id);
  if (update_term()) leader_->handle_receiver_disconnect(*receiver_id, now);
}

bool Replica::receive_replica_message(ReplicaIndex peer, ByteView message, TimePoint now) {
  set_time(now);
  auto decoded = decode<ReplicaMessage>(message);
  if (!decoded) return false;
  if (const auto* payload = std::get_if<ConsensusPayload>(&*decoded)) {
    return consensus_.receive_message(peer, payload->message, now);
  }
  if (const auto* receipt = std::get_if<ForwardReceipt>(&*decoded)) {
    // A former leader's receipt would make this replica take reports that it cannot forward.
    if (peer != consensus_.get_leader_index()) return true;
    link_.receive_receipt(*receipt, get_state().position, now);
    for (const ReceiverId id : receipt->missing_reports) {
      const ReceiverReport& report = farm_.get_receiver(id).report;
      if (report.sequence != 0) link_.forward_report(report);
    }
    committed_.get_stream().set_report_gap_count(link_.get_gap_count());
    return true;
  }
  if (const auto* round = std::get_if<BatchRound>(&*decoded)) {
    if (round->estimates.size() > kMaxPartitionCount) return false;
    for (PartitionIndex index = 0; index < round->estimates.size(); ++index)
      farm_.set_estimates(round->estimates[index], index);
    farm_.merge_position_ages(round->position_ages, now);
    committed_.get_stream().record_leader_round(now);
    return true;
  }
  if (const auto* request = std::get_if<SurveyRequest>(&*decoded)) {
    survey_.receive_request(peer, *request, get_known_record_count(), now);
    return true;
  }
  if (const auto* reply = std::get_if<SurveyReply>(&*decoded)) {
    survey_.receive_reply(peer, *reply, now);
    return true;
  }
  if (auto* checksums = std::get_if<StateChecksums>(&*decoded)) {
    comparator_.receive_checksums(peer, std::move(*checksums));
    return true;
  }
  auto& forwarded = std::get<ForwardedReports>(*decoded);
  for (NodeReport& report : forwarded.reports) {
    if (!receive_report(std::move(report), std::nullopt)) return false;
  }
  if (!update_term()) return true;
  ForwardReceipt receipt = link_.create_receipt(peer, forwarded.sequence, get_state().position);
  if (!forwarded.needs_receipt) return true;
  receipt.missing_reports = link_.list_missing_reports(peer, forwarded.notices, farm_);
  output_.send_to_replica(peer, encode(ReplicaMessage{std::move(receipt)}));
  return true;
}

void Replica::receive_busy_notice(ReplicaIndex peer, TimePoint now) {
  set_time(now);
  consensus_.receive_busy_notice(peer, now);
}

void Replica::handle_replica_disconnect(ReplicaIndex peer, TimePoint now) {
  set_time(now);
  comparator_.handle_peer_disconnect(peer);
  consensus_.handle_peer_disconnect(peer, now);
}

void Replica::complete_writes(std::uint64_t sequence, TimePoint now) {
  set_time(now);
  consensus_.complete_writes(sequence, now);
}

void Replica::complete_release_lookup(const ReleaseLookup& lookup, TimePoint now) {
  set_time(now);
  if (update_term()) leader_->complete_release_lookup(lookup, now);
}

void Replica::submit_command(std::uint64_t request_id, const OperatorCommand& command,
                             TimePoint now) {
  set_time(now);
  // A new leader first lets the queued reports arrive. A command waits longer if it lacks evidence.
  if (update_term() && !comparator_.is_disputed() &&
      now - farm_.get_restart_time() >= get_timing().replica_timeout) {
    leader_->submit_command(request_id, command, committed_.get_rates().frame_rate_hz, now);
  } else {
    output_.complete_command(request_id, make_redirection(consensus_));
  }
}

void Replica::transfer_leadership(TimePoint now) {
  set_time(now);
  consensus_.transfer_leadership(now);
}

void Replica::advance_time(TimePoint now, std::chrono::microseconds unix_time) {
  set_time(now);
  unix_time_ = unix_time;
  farm_.get_queues().advance_time(now);
  consensus_.advance_time(now);
  committed_.advance_time(now, unix_time);
  comparator_.advance_time(now);
  if (!comparator_.is_disputed()) restorer_.advance_time(consensus_, now, unix_time);
  if (!update_term() && leader_copier_) copy_leader_state();
  if (leader_ && !comparator_.is_disputed()) {
    const auto defer_submission = [&] {
      leader_->defer_submission(committed_.get_stream().get_submission_time(
          leader_->get_last_submit_time(), leader_->has_retry_command()));
    };
    defer_submission();
    leader_->advance_time(committed_.get_rates().frame_rate_hz, now, unix_time);
    if (leader_->has_retry_command()) defer_submission();
  }
  const auto leader_index = consensus_.get_leader_index();
  committed_.get_view_filter().set_replicas(options_.consensus, leader_index);
  if (!farm_.has_input_backlog()) link_.record_input_drain();
  link_.set_leader_stall_time(consensus_.get_leader_stall_time());
  link_.advance_time(leader_index == options_.consensus.replica_index ? std::nullopt : leader_index,
                     now);
  survey_.probe_receivers(!leader_index && get_state().has_active_run(), node_message_time_, now);
  serve_nodes();
}

TimePoint Replica::get_next_deadline() const {
  if (has_current_state() && committed_.get_views().has_views_to_send()) return now_;
  if (leader_copier_ || (restorer_.is_copying_state() && !comparator_.is_disputed())) return now_;
  return std::min({consensus_.get_next_deadline(), link_.get_next_deadline(),
                   now_ + get_timing().replica_timeout / 2,
                   committed_.get_view_filter().get_next_deadline(),
                   is_serving_ ? committed_.get_stream().get_next_deadline() : kNever,
                   leader_ && !comparator_.is_disputed() ? leader_->get_next_deadline() : kNever});
}

// A successor would have to repeat a step that visits every frame. In a small state, a stuck leader
// is replaced as soon as one that is short of CPU.
Duration Replica::get_max_step_time() const {
  constexpr Duration kMaxTimePerRecord = 10us;  // Twice the most in journal/unreleased-frames.md.
  const ClusterState& state = get_state();
  return std::max<Duration>(kIdlePeriodFactor * get_timing().election_timeout,
                            kMaxTimePerRecord * (state.receivers.size() + state.frames.size()));
}

ClusterStatus Replica::get_status(TimePoint now) const {
  ClusterStatus status = summarize_cluster(get_state(), farm_, options_, now);
  status.replica_index = options_.consensus.replica_index;
  status.is_caught_up = is_caught_up();
  status.leader_index = get_leader_index();
  status.recovery_wait_reason = get_recovery_wait_reason();
  status.term = get_term();
  const RateMeter::Reading& rates = committed_.get_rates();
  status.frame_rate_hz = rates.frame_rate_hz;
  status.release_rate_hz = rates.release_rate_hz;
  status.save_rate_hz = rates.save_rate_hz;
  for (const auto& [run_id, reading] : committed_.get_run_rates()) {
    const PartitionIndex index = get_state().get_serving_partition(run_id).get_index();
    for (ActiveRun& active : status.runs) {
      if (active.run.partition_index != index) continue;
      active.frame_rate_hz += reading.frame_rate_hz;
      active.fill_rate_hz += reading.save_rate_hz - reading.release_rate_hz;
    }
  }
  status.histograms = committed_.get_histograms();
  status.recent_drops = committed_.get_drops().list_recent_drops(now);
  status.max_frame_age = rates.max_frame_age;
  if (leader_)
    status.max_frame_age = std::max(status.max_frame_age, leader_->find_max_frame_age(now));
  for (const ConsensusMember& member : consensus_.get_members()) {
    status.replicas.push_back(
        {member.is_voter, member.is_reachable, member.lag_entry_count, member.is_disk_blocked});
  }
  return status;
}

void Replica::set_time(TimePoint now) {
  // A leader keeps its term through repeated stalls, and no timer would ever expire if each
  // counted.
  const Duration usual_stall = leader_ ? consensus_.get_leader_stall_time() : 0s;
  if (now - now_ > get_timing().replica_timeout) farm_.record_own_stall(now_, now);
  if (now - now_ > get_timing().replica_timeout + usual_stall) farm_.restart_timers(now_, now);
  now_ = now;
}

bool Replica::update_term() {
  const bool is_restoring = restorer_.update_restoration(consensus_, now_);
  if (leader_ && (is_restoring || !leader_->is_current())) {
    leader_->redirect_pending_commands();
    // Freeing its copy of the state takes as long as making it.
    output_.run_in_background([former = std::shared_ptr(std::move(leader_))] {});
  }
  const std::uint64_t leader_term = !is_restoring && consensus_.is_leader() ? get_term() : 0;
  if (std::exchange(leader_term_, leader_term) != leader_term) leader_copier_.reset();
  if (leader_term != 0 && !leader_ && !leader_copier_) {
    leader_copier_.emplace(get_state());
    copy_leader_state();
  }
  return leader_ != nullptr;
}

void Replica::copy_leader_state() {
  std::optional<ClusterState> copy = leader_copier_.value().copy_slice();
  if (!copy) return;
  leader_copier_.reset();
  check_invariant(copy->position == get_state().position,
                  "a term commits no command before its Leader exists");
  // Probes that the old leader committed just before it failed may never have been sent.
  farm_.restart_timers(now_ - 2 * get_timing().election_timeout, now_);
  farm_.begin_term(now_);
  served_senders_ = {};
  leader_ = std::make_unique<Leader>(get_state(), std::move(*copy), farm_, options_, consensus_,
                                     output_, service_time_, now_, unix_time_);
}

void Replica::answer_handover(ConnectionId connection, const HandoverReport& report) {
  if (!has_current_state()) return;
  const LossMonitor* losses = update_term() ? &leader_->get_loss_monitor() : nullptr;
  HandoverReply reply = create_handover_reply(report, get_state(), farm_, losses, now_);
  add_deferred_frames(report, get_state(), reply);
  output_.send_to_node(connection, encode(ReceiverMessage{std::move(reply)}));
}

template <typename Message, typename Registration>
void Replica::handle_registration(const Registration& registration,
                                  std::optional<ConnectionId> connection) {
  if (leader_ && !leader_->handle_registration(registration, now_) && connection) {
    output_.send_to_node(*connection, encode(Message{RegistrationRefused{}}));
  }
}

void Replica::time_echoes(NodeReport& report, ConnectionId connection) {
  QueueMonitor& queues = farm_.get_queues();
  const auto get_send_time = [&](std::uint16_t timestamp) {
    return now_ - BatchPacer::get_timestamp_age(timestamp, now_);
  };
  if (auto* status = std::get_if<SenderStatus>(&report)) {
    status->has_control_delay =
        queues.time_batch_echo(*status, get_send_time(status->batch_timestamp), now_);
  } else if (const auto* own = std::get_if<ReceiverReport>(&report)) {
    for (const auto& [timestamp, answer_delay] : own->view_echoes) {
      if (timestamp.replica_index == options_.consensus.replica_index && answer_delay >= 0us &&
          answer_delay <= to_microseconds(get_timing().frame_deadline)) {
        const TimePoint send_time = get_send_time(timestamp.value);
        queues.time_view_echo(*own, send_time, answer_delay, now_);
        committed_.get_views().record_round_trip(connection, now_ - send_time - answer_delay);
      }
    }
  }
}

bool Replica::receive_report(NodeReport report, std::optional<ConnectionId> connection) {
  const bool is_direct = connection.has_value();
  if (!has_valid_ids(report)) return false;
  auto* const own_report = std::get_if<ReceiverReport>(&report);
  if (own_report != nullptr && !unpack_sender_lists(own_report->slots)) return false;
  if (is_direct) time_echoes(report, *connection);
  bool is_stored = false;
  update_term();
  const auto get_latest_state = [&]() -> const ClusterState& {
    return leader_ ? leader_->get_state() : get_state();
  };
  std::visit(Overloaded{
                 [&](const ReceiverReport& receiver_report) {
                   is_stored =
                       farm_.record_report(receiver_report, is_direct, now_, &get_latest_state());
                   if (is_stored) committed_.record_report(receiver_report, now_);
                   if (is_stored && leader_) {
                     leader_->handle_receiver_change(receiver_report.receiver_id, now_);
                   }
                 },
                 [&](const SenderStatus& status) {
                   const std::size_t index = to_integer(status.sender_id);
                   const ClusterState& state = get_latest_state();
                   if (index >= state.senders.size() ||
                       state.senders[index].incarnation != status.incarnation) {
                     return;
                   }
                   if (!farm_.record_status(status, now_)) return;
                   if (is_direct) committed_.get_stream().record_status(status, now_);
                   if (!leader_) return;
                   if (const auto service = served_senders_.add_sender(status.sender_id, state))
                     consensus_.record_sender_service(*service);
                   leader_->handle_sender_status(status, now_);
                 },
                 [&](const HandoverReport& handover) {
                   if (leader_) leader_->handle_handover(handover, now_);
                 },
                 [&](const DiscardReport& discards) {
                   if (leader_) leader_->handle_discards(discards, now_);
                 },
                 [&](const RegisterSender& request) {
                   handle_registration<SenderMessage>(request, connection);
                 },
                 [&](const RegisterReceiver& request) {
                   handle_registration<ReceiverMessage>(request, connection);
                 },
             },
             report);
  if (leader_ || !is_direct) return true;
  is_stored ? link_.announce_report(*own_report) : link_.forward_report(std::move(report));
  return true;
}

void Replica::serve_nodes() {
  if (has_current_state()) {
    committed_.get_views().send_views(
        {options_.consensus.replica_index, BatchPacer::create_timestamp(now_)},
        [&](PartitionIndex index) { return farm_.get_estimates(index).frame_rate_hz; });
  }
  const bool was_serving = is_serving_;
  is_serving_ =
      has_current_state() && get_leader_index() && (update_term() || link_.is_working(now_));
  farm_.record_service(was_serving && is_serving_, now_);
  if (!is_serving_) return;
  if (!get_state().has_active_run()) survey_.end_survey();  // No backlog awaits the farm.
  if (!was_serving) {
    committed_.get_stream().expedite_batches();
    service_start_time_ = now_;
  }
  // A leader that lasts less does not end an outage: the nodes have not reconnected yet.
  if (now_ - service_start_time_ >= kReconnectTime + kRegistrationRetryPeriod) service_time_ = now_;
  if (service_time_ == now_ || !get_state().has_active_run()) is_starting_ = false;
  committed_.get_stream().set_load_period(farm_.get_estimates().min_batch_period);
  committed_.get_stream().set_forwarding_delay(link_.get_round_trip_time(now_));
  for (const PartitionState& partition : get_state().partitions) {
    const std::vector<ProvisionalRun>& runs = partition.provisional_runs;
    if (runs.empty()) continue;
    const LogPosition position = runs.back().stop_position;
    committed_.get_stream().record_provisional_stop(
        partition.get_index(), position,
        now_ - farm_.get_position_clock().get_min_age(position, now_),
        /*is_exact=*/runs.back().stop_term == get_term());
  }
  if (!committed_.get_stream().send_batches(get_term(), now_) || !leader_) return;
  std::vector<LeaderEstimates> estimates;
  for (const PartitionState& partition : leader_->get_state().partitions) {
    estimates.push_back(leader_->get_estimates(now_, partition.get_index()));
    farm_.set_estimates(estimates.back(), partition.get_index());
  }
  const ReplicaMessage round{
      BatchRound{std::move(estimates), farm_.get_position_clock().list_ages(now_)}};
  for (ReplicaIndex peer = 0; peer < options_.consensus.replica_count; ++peer) {
    if (peer == options_.consensus.replica_index) continue;
    output_.send_to_replica(peer, encode(round));
  }
}

void Replica::send_consensus_message(ReplicaIndex peer, ByteView message) {
  output_.send_to_replica(
      peer, encode(ReplicaMessage{ConsensusPayload{{message.begin(), message.end()}}}));
}

void Replica::write_storage(std::uint64_t sequence, StorageWrite write) {
  output_.write_storage(sequence, std::move(write));
}

void Replica::begin_recovery_check(std::uint64_t check_id, std::span<const ByteView> entries,
                                   std::optional<std::size_t> quorum_entry_count) {
  ClusterState state = get_state();
  apply_without_effects(state, entries.first(quorum_entry_count.value_or(0)));
  const LogPosition quorum_position = quorum_entry_count ? state.position : 0;
  apply_without_effects(state, entries.subspan(quorum_entry_count.value_or(0)));
  survey_.begin_survey(check_id, state, quorum_position, get_known_record_count(), now_);
}

// Thousands of nodes connect before a run and after a recovery. Another leader would be as slow.
Duration Replica::get_busy_time(bool is_copy_imminent) const {
  // A successor would have to begin a restoration again.
  if (restorer_.is_active()) return Duration::max();
  const bool is_farm_connecting =
      is_starting_ || !get_state().has_active_run() || survey_.is_active(now_);
  const Duration snapshot_time = is_copy_imminent ? committed_.estimate_snapshot_start_time() : 0s;
  return (leader_ ? snapshot_time : committed_.estimate_term_start_time()) +
         (is_farm_connecting ? kIdlePeriodFactor * get_timing().election_timeout : 0s);
}

void Replica::apply_entry(ByteView entry) {
  committed_.apply_entry(entry, is_serving_, now_);
  if (leader_) leader_->record_commit(get_state().position, now_);
}

}  // namespace tfb
