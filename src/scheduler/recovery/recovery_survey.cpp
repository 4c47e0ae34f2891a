#include "scheduler/recovery/recovery_survey.h"

#include "base/codec.h"
#include "base/transport_tuning.h"
#include "scheduler/distribution/leader_link.h"

namespace tfb {
namespace {

// A running node that a replica can reach has connected within its role's timeout.
constexpr Duration kSenderTimeout = kReconnectTime;
constexpr Duration kReceiverTimeout = 2 * kReceiverRedialPeriod;
// The survey goes on while further nodes answer at this interval, as on an overloaded replica.
constexpr Duration kAnswerInterval = 100ms;
// A survey has ended if its proposer has not polled for as long as it would wait for any node.
constexpr Duration kPollTimeout = kReceiverTimeout + kAnswerInterval;
constexpr std::uint64_t kProbeId = 0;  // No survey has it.

}  // namespace

void RecoverySurvey::add_sender(ConnectionId connection, SenderId sender_id, TimePoint now) {
  if (to_integer(sender_id) >= options_.senders.size()) return;
  add_node(connection, {NodeRole::kSender, options_.senders[to_integer(sender_id)].name}, now);
}

void RecoverySurvey::add_receiver(ConnectionId connection, const std::string& name, TimePoint now) {
  add_node(connection, {NodeRole::kReceiver, name}, now);
}

void RecoverySurvey::remove_node(ConnectionId connection, TimePoint now) {
  if (const auto node = nodes_.extract(connection)) mark_unreachable(node.mapped(), now);
}

void RecoverySurvey::forget_former_jobs(const ClusterState& state) {
  if (unreachable_receivers_.size() <= 2 * state.receiver_ids.size()) return;
  std::erase_if(unreachable_receivers_,
                [&](const auto& entry) { return !state.receiver_ids.contains(entry.first.name); });
}

void RecoverySurvey::probe_receivers(bool is_outage, TimePoint node_message_time, TimePoint now) {
  if (!is_outage) {
    outage_start_time_ = kNever;
  } else if (outage_start_time_ == kNever) {
    outage_start_time_ = now;
    // The longest election timeout, so that only a loss of the majority causes probes.
    probe_time_ = now + kIdlePeriodFactor * options_.consensus.timing.election_timeout;
  } else if (node_message_time >= probe_time_ && !is_active(now)) {
    // Probes that wait in a partition cause a burst of answers at its end. So a replica that hears
    // no node sends none, and no receiver gets a second one before it has answered.
    probe_time_ =
        now + std::max(kReceiverRedialPeriod, (now - outage_start_time_) / kBackoffDivisor);
    for (const auto& [connection, node] : nodes_) {
      if (node.role != NodeRole::kReceiver || unreachable_receivers_.contains(node)) continue;
      mark_unreachable(node, now);
      request_position(connection, node.role, kProbeId);
    }
  }
}

void RecoverySurvey::receive_answer(ConnectionId connection, const KnownPosition& answer,
                                    TimePoint now) {
  const auto node = nodes_.find(connection);
  if (node == nodes_.end()) return;
  unreachable_receivers_.erase(node->second);
  if (!is_active(now) || answer.survey_id != reply_.survey_id) return;
  reply_.known_extent.position = std::max(reply_.known_extent.position, answer.position);
  reply_.has_sender_position |=
      node->second.role == NodeRole::kSender && answer.position != 0 && !answer.is_stored;
  reply_.nodes.push_back(node->second);
}

void RecoverySurvey::receive_request(ReplicaIndex proposer, const SurveyRequest& request,
                                     std::uint64_t ledger_record_count, TimePoint now) {
  join_survey(request.survey_id, now);
  wait_reason_ = request.wait_reason;
  reply_.known_extent.record_count = ledger_record_count;
  output_.send_to_replica(proposer, encode(ReplicaMessage{reply_}));
  reply_.nodes.clear();
}

void RecoverySurvey::receive_reply(ReplicaIndex peer, const SurveyReply& reply, TimePoint now) {
  if (!proposal_ || reply.survey_id != proposal_->survey_id) return;
  proposal_->awaited_peers.erase(peer);
  record_reply(reply, now);
}

void RecoverySurvey::begin_survey(std::uint64_t survey_id, const ClusterState& final_state,
                                  LogPosition quorum_position, std::uint64_t ledger_record_count,
                                  TimePoint now) {
  Proposal& proposal =
      proposal_.emplace(Proposal{.survey_id = survey_id,
                                 .log_extent = {final_state.position, final_state.record_count},
                                 .quorum_position = quorum_position,
                                 .known_extent = {.record_count = ledger_record_count},
                                 .sender_deadline = now + kSenderTimeout,
                                 .receiver_deadline = now + kReceiverTimeout});
  for (ReplicaIndex peer = 0; peer < options_.consensus.replica_count; ++peer) {
    if (peer != options_.consensus.replica_index) proposal.awaited_peers.insert(peer);
  }
  // All senders of the cluster file: an old log may be from before they registered.
  for (std::size_t index = 0; index < options_.senders.size(); ++index) {
    const NodeName sender{NodeRole::kSender, options_.senders[index].name};
    proposal.awaited_nodes.insert(sender);
    const RunInfo& run = final_state.get_partition(static_cast<SenderId>(index)).run;
    if (run.is_active() && run.contains_sender(static_cast<SenderId>(index))) {
      proposal.unheard_run_senders.insert(sender);
    }
  }
  proposal.run_sender_count = proposal.unheard_run_senders.size();
  proposal.awaited_nodes.merge(list_awaited_receivers(final_state, now));
}

std::set<NodeName> RecoverySurvey::list_awaited_receivers(const ClusterState& final_state,
                                                          TimePoint now) const {
  std::set<NodeName> reachable;
  std::set<NodeName> timed_out;
  for (const ReceiverRecord& receiver : final_state.receivers) {
    if (!receiver.is_presumed_up()) continue;
    const NodeName node{NodeRole::kReceiver, receiver.profile.name};
    const auto entry = unreachable_receivers_.find(node);
    const bool is_timed_out =
        entry != unreachable_receivers_.end() && now - entry->second >= kReceiverTimeout;
    (is_timed_out ? timed_out : reachable).insert(node);
  }
  // So many point to a fault of this replica's own links, and the peers may reach them.
  if (4 * timed_out.size() > reachable.size()) reachable.merge(timed_out);
  return reachable;
}

bool RecoverySurvey::advance_survey(TimePoint now) {
  join_survey(proposal_->survey_id, now);
  record_reply(reply_, now);
  reply_.nodes.clear();
  wait_reason_ = find_wait_reason(now);
  const Bytes request = encode(ReplicaMessage{SurveyRequest{proposal_->survey_id, wait_reason_}});
  for (ReplicaIndex peer = 0; peer < options_.consensus.replica_count; ++peer) {
    if (peer != options_.consensus.replica_index) output_.send_to_replica(peer, request);
  }
  return wait_reason_ == RecoveryWaitReason::kNone;
}

RecoveryWaitReason RecoverySurvey::get_wait_reason(TimePoint now) const {
  return is_active(now) ? wait_reason_ : RecoveryWaitReason::kNone;
}

bool RecoverySurvey::is_active(TimePoint now) const { return now < poll_time_ + kPollTimeout; }

void RecoverySurvey::add_node(ConnectionId connection, NodeName node, TimePoint now) {
  const auto [entry, is_new] = nodes_.try_emplace(connection, std::move(node));
  unreachable_receivers_.erase(entry->second);
  if (is_new && is_active(now)) request_position(connection, entry->second.role, reply_.survey_id);
}

void RecoverySurvey::mark_unreachable(const NodeName& node, TimePoint now) {
  if (node.role == NodeRole::kReceiver && unreachable_receivers_.size() < kMaxReceiverCount) {
    unreachable_receivers_.try_emplace(node, now);
  }
}

void RecoverySurvey::join_survey(std::uint64_t survey_id, TimePoint now) {
  const bool was_active = is_active(now);
  poll_time_ = now;
  if (was_active && survey_id == reply_.survey_id) return;
  reply_ = {survey_id};
  for (const auto& [connection, node] : nodes_) request_position(connection, node.role, survey_id);
}

void RecoverySurvey::request_position(ConnectionId connection, NodeRole role,
                                      std::uint64_t survey_id) {
  const PositionRequest request{survey_id};
  output_.send_to_node(connection, role == NodeRole::kSender ? encode(SenderMessage{request})
                                                             : encode(ReceiverMessage{request}));
}

void RecoverySurvey::record_reply(const SurveyReply& reply, TimePoint now) {
  Proposal& proposal = *proposal_;
  LogExtent& known = proposal.known_extent;
  known.position = std::max(known.position, reply.known_extent.position);
  known.record_count = std::max(known.record_count, reply.known_extent.record_count);
  proposal.has_sender_position |= reply.has_sender_position;
  for (const NodeName& node : reply.nodes) {
    proposal.unheard_run_senders.erase(node);
    if (proposal.awaited_nodes.erase(node) == 0) continue;
    TimePoint& deadline =
        node.role == NodeRole::kSender ? proposal.sender_deadline : proposal.receiver_deadline;
    deadline = std::max(deadline, now + kAnswerInterval);
  }
}

bool RecoverySurvey::is_awaiting_answers(TimePoint now) const {
  const Proposal& proposal = *proposal_;
  if (!proposal.awaited_peers.empty()) return true;
  if (proposal.awaited_nodes.empty()) return false;
  if (proposal.awaited_nodes.begin()->role == NodeRole::kSender && now < proposal.sender_deadline) {
    return true;
  }
  // Senders trail the log by one batch. If a majority has all that they know, a receiver can know
  // more only if a disk has lost just the writes of that last batch period.
  const bool is_majority_current =
      proposal.has_sender_position && proposal.known_extent.position <= proposal.quorum_position;
  return !is_majority_current && proposal.awaited_nodes.rbegin()->role == NodeRole::kReceiver &&
         now < proposal.receiver_deadline;
}

RecoveryWaitReason RecoverySurvey::find_wait_reason(TimePoint now) const {
  const Proposal& proposal = *proposal_;
  if (proposal.known_extent.position > proposal.log_extent.position ||
      proposal.known_extent.record_count > proposal.log_extent.record_count) {
    return RecoveryWaitReason::kLogIncomplete;
  }
  if (is_awaiting_answers(now)) return RecoveryWaitReason::kSurveying;
  // No frame can be built without these senders, so this wait has no timeout.
  const bool lacks_senders = 2 * proposal.unheard_run_senders.size() > proposal.run_sender_count;
  return lacks_senders ? RecoveryWaitReason::kSendersAbsent : RecoveryWaitReason::kNone;
}

}  // namespace tfb
