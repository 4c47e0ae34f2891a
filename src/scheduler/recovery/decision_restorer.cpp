#include "scheduler/recovery/decision_restorer.h"

#include <utility>

#include "base/codec.h"
#include "scheduler/leader/epoch_id.h"
#include "scheduler/leader/leader.h"

namespace tfb {
namespace {

// A running node that can reach the leader has connected by then.
constexpr Duration kConnectTimeout = 3 * kReceiverRedialPeriod;
// After a forced recovery, the wait for a known node, which a loaded host may delay. A later
// restoration interrupts a working cluster, so it waits only for kConnectTimeout.
constexpr Duration kAbsenceTimeout = 3s;
// For each part. A summary that arrives later starts another restoration.
constexpr Duration kSummaryTimeout = 500ms;
// An entry ends with the command that reaches it.
constexpr std::size_t kEntryBytes = 64 << 10;
// One step applies the entries that are committed together, and each has thousands of frames.
constexpr std::uint64_t kMaxPendingEntryCount = 2;
static_assert(kMaxPendingEntryCount <= kMaxUncommittedEntryCount);

}  // namespace

void DecisionRestorer::add_node(ConnectionId connection, std::string receiver_name,
                                LogPoint point) {
  awaited_receivers_.erase(receiver_name);
  Node& node = nodes_[connection];
  node.receiver_name = std::move(receiver_name);
  node.is_served_by_other_replica = false;
  record_point(connection, point);
}

void DecisionRestorer::record_unsubscription(ConnectionId connection) {
  if (const auto node = nodes_.find(connection); node != nodes_.end())
    node->second.is_served_by_other_replica = true;
}

void DecisionRestorer::record_point(ConnectionId connection, LogPoint point) {
  const auto node = nodes_.find(connection);
  if (node == nodes_.end()) return;
  node->second.point = point;
  node->second.probe_time = kNever;
  is_check_due_ |= is_lost(point);
}

void DecisionRestorer::record_claims(ConnectionId connection, std::span<const CopyClaim> claims) {
  const DecisionLoss& loss = state_.decision_loss;
  for (const CopyClaim& claim : claims) {
    const LogPoint point = claim.origin.point;
    // A loss above `point` has already made every unlisted copy unconfirmed.
    if (!claim.origin.is_of_cluster(loss.cluster_uid) || point.position < loss.command_position ||
        !is_lost(point)) {
      continue;
    }
    const auto node = nodes_.find(connection);
    if (node != nodes_.end() && !needs_restoration(node->second)) record_point(connection, point);
  }
}

bool DecisionRestorer::receive_summary_part(ConnectionId connection, SummaryPart part,
                                            TimePoint now) {
  if (!part.summary.is_consistent()) return false;
  const auto entry = nodes_.find(connection);
  if (entry == nodes_.end() || !entry->second.is_summary_requested) return true;
  Node& node = entry->second;
  if (part.part_index != node.summary_parts.get_next_part_index()) return false;
  std::optional<HistorySummary> summary = node.summary_parts.add_part(std::move(part));
  if (!summary) {
    request_summary_part(connection, now);
    return true;
  }
  node.is_summary_requested = false;
  record_point(connection, summary->get_point());
  if (needs_restoration(node)) summaries_.push_back(std::move(*summary));
  summary_deadline_ = kLongAgo;
  return true;
}

bool DecisionRestorer::receive_sent_pieces(ConnectionId connection, SentPieceReply reply) {
  const auto is_too_large = [](const SentPiece& piece) {
    return piece.size_bytes > kMaxPieceBytes;
  };
  if (reply.pieces.size() > kMaxPartFrameCount || std::ranges::any_of(reply.pieces, is_too_large) ||
      !std::ranges::is_sorted(reply.pieces, {}, &SentPiece::key)) {
    return false;
  }
  const auto entry = nodes_.find(connection);
  if (entry == nodes_.end() || phase_ != Phase::kCollecting || reply.request_id != collection_id_ ||
      entry->second.answered_collection_id == collection_id_) {
    return true;
  }
  Node& node = entry->second;
  std::vector<SentPiece>& pieces = node.sent_pieces;
  if (pieces.size() > kMaxUnreleasedFrameCount ||
      (!pieces.empty() && !reply.pieces.empty() && reply.pieces.front().key <= pieces.back().key)) {
    return false;
  }
  pieces.insert(pieces.end(), reply.pieces.begin(), reply.pieces.end());
  if (reply.pieces.size() == kMaxPartFrameCount) {
    const FrameKey next_key{pieces.back().key.run_id, pieces.back().key.frame_id + 1};
    output_.send_to_node(connection,
                         encode(SenderMessage{SentPieceRequest{collection_id_, next_key}}));
    return true;
  }
  node.answered_collection_id = collection_id_;
  sent_pieces_[reply.sender_name] = std::exchange(pieces, {});
  return true;
}

bool DecisionRestorer::is_state_incomplete(const Consensus& consensus) const {
  return consensus.get_forced_recovery_term() > state_.position >> kTermPositionShift ||
         state_.decision_loss.is_restoring();
}

bool DecisionRestorer::update_restoration(const Consensus& consensus, TimePoint now) {
  if (std::exchange(cleared_epoch_id_, state_.lineage.epoch_id) != state_.lineage.epoch_id)
    clear_handled_points();
  const std::uint64_t leader_term = consensus.is_leader() ? consensus.get_term() : 0;
  const bool is_committed = phase_ == Phase::kCommitting && unsubmitted_commands_.empty() &&
                            consensus.get_uncommitted_entry_count() == 0;
  if (std::exchange(leader_term_, leader_term) != leader_term || is_committed) {
    phase_ = Phase::kIdle;
    is_check_due_ = true;
    copier_.reset();
    plan_ = {};
    unsubmitted_commands_.clear();
  }
  if (leader_term == 0) {
    summaries_.clear();
  } else if (phase_ == Phase::kIdle && std::exchange(is_check_due_, false)) {
    if (is_state_incomplete(consensus) || std::ranges::any_of(nodes_, [&](const auto& entry) {
          return needs_restoration(entry.second);
        })) {
      begin_collection(is_state_incomplete(consensus), now);
    }
  }
  return phase_ != Phase::kIdle;
}

void DecisionRestorer::advance_time(Consensus& consensus, TimePoint now,
                                    std::chrono::microseconds unix_time) {
  if (!update_restoration(consensus, now)) return;
  if (phase_ == Phase::kCollecting && !is_awaiting_nodes(now) && now >= summary_deadline_ &&
      (is_state_incomplete(consensus) || !check_other_history_serving(now))) {
    if (!request_next_summary(now) && !request_sent_pieces(is_state_incomplete(consensus), now) &&
        consensus.get_uncommitted_entry_count() == 0) {
      copier_.emplace(state_);
      phase_ = Phase::kPlanning;
    }
  }
  if (copier_) {
    if (auto copy = copier_->copy_slice())
      begin_plan(std::move(*copy), take_evidence(consensus, unix_time));
  }
  if (plan_.valid() && plan_.wait_for(0s) == std::future_status::ready) {
    std::ranges::move(plan_.get(), std::back_inserter(unsubmitted_commands_));
    phase_ = Phase::kCommitting;
  }
  submit_commands(consensus, now, unix_time);
}

// The plan visits every frame. Meanwhile this replica keeps its term, and the state does not
// change.
void DecisionRestorer::begin_plan(ClusterState state_copy, LossEvidence evidence) {
  copier_.reset();
  // The promise keeps no reference to the inputs, so the job's thread frees them too.
  const auto plan = std::make_shared<std::promise<std::vector<Command>>>();
  plan_ = plan->get_future();
  output_.run_in_background(
      [plan, state = std::move(state_copy), evidence = std::move(evidence)]() mutable {
        plan->set_value(merge_summaries(std::move(state), evidence));
      });
}

void DecisionRestorer::submit_commands(Consensus& consensus, TimePoint now,
                                       std::chrono::microseconds unix_time) {
  while (!unsubmitted_commands_.empty() && consensus.is_leader() &&
         consensus.get_uncommitted_entry_count() < kMaxPendingEntryCount) {
    CommandBatch batch{.unix_time = unix_time,
                       .uncommitted_entry_count = consensus.get_uncommitted_entry_count()};
    for (std::size_t size_bytes = 0; size_bytes < kEntryBytes && !unsubmitted_commands_.empty();
         unsubmitted_commands_.pop_front()) {
      size_bytes += encode(unsubmitted_commands_.front()).size();
      batch.commands.push_back(std::move(unsubmitted_commands_.front()));
    }
    consensus.submit_entry(encode(batch), now);
  }
}

void DecisionRestorer::begin_collection(bool is_forced, TimePoint now) {
  phase_ = Phase::kCollecting;
  ++collection_id_;
  sent_piece_deadline_ = kNever;
  sent_pieces_.clear();
  for (auto& entry : nodes_) entry.second.sent_pieces = {};
  connect_deadline_ = now + kConnectTimeout;
  absence_deadline_ = is_forced ? now + kAbsenceTimeout : now;
  awaited_receivers_.clear();
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (receiver.is_presumed_up()) awaited_receivers_.insert(receiver.profile.name);
  }
  for (const auto& entry : nodes_) awaited_receivers_.erase(entry.second.receiver_name);
}

bool DecisionRestorer::is_awaiting_nodes(TimePoint now) const {
  if (now < connect_deadline_) return true;
  const auto is_sender = [](const auto& entry) { return entry.second.receiver_name.empty(); };
  return now < absence_deadline_ &&
         (!awaited_receivers_.empty() ||
          std::ranges::count_if(nodes_, is_sender) < std::ssize(state_.list_run_senders()));
}

// A restoration would continue above that history, and take its nodes. Up to half of the senders
// subscribe here although they are served, because this is their preferred replica. A paused sender
// cannot tell that its replica has failed, so only those count that answer a request.
bool DecisionRestorer::check_other_history_serving(TimePoint now) {
  const bool is_probe_due = now >= next_probe_time_;
  if (is_probe_due) next_probe_time_ = now + kSummaryTimeout;
  std::size_t sender_count = 0;
  std::size_t served_count = 0;
  for (auto& [connection, node] : nodes_) {
    if (!node.receiver_name.empty()) continue;
    ++sender_count;
    if (!node.is_served_by_other_replica || !needs_restoration(node)) continue;
    if (is_probe_due && node.probe_time == kNever) {
      node.probe_time = now;
      output_.send_to_node(connection, encode(SenderMessage{PositionRequest{}}));
    }
    served_count += node.probe_time > now - kSummaryTimeout;
  }
  return served_count > 0 && 2 * served_count >= sender_count;
}

// A position beyond the last term is from no log.
bool DecisionRestorer::is_lost(LogPoint point) const {
  return point.position < (kTermLimit - 1) << kTermPositionShift && !state_.has_point(point);
}

bool DecisionRestorer::needs_restoration(const Node& node) const {
  if (!is_lost(node.point)) return false;
  if (!node.receiver_name.empty()) return !state_.is_loss_recorded(node.point);
  return !node.is_summary_requested &&
         !state_.decision_loss.merged_points.contains_point(node.point);
}

// A connection can outlast the state's record of the epoch in which it began.
void DecisionRestorer::clear_handled_points() {
  for (auto& [connection, node] : nodes_) {
    if (!node.is_summary_requested && !needs_restoration(node)) node.point = {};
  }
}

// Within a history, the summary with the highest position contains the others.
bool DecisionRestorer::request_next_summary(TimePoint now) {
  std::map<LogPosition, ConnectionId> candidates;
  for (const auto& [connection, node] : nodes_) {
    const auto contains_node = [point = node.point](const HistorySummary& summary) {
      return summary.contains_point(point);
    };
    if (node.receiver_name.empty() && needs_restoration(node) &&
        std::ranges::none_of(summaries_, contains_node)) {
      candidates[node.point.position] = connection;
    }
  }
  if (candidates.empty()) return false;
  request_summary_part(candidates.rbegin()->second, now);
  return true;
}

void DecisionRestorer::request_summary_part(ConnectionId connection, TimePoint now) {
  Node& node = nodes_.at(connection);
  node.is_summary_requested = true;
  summary_deadline_ = now + kSummaryTimeout;
  output_.send_to_node(
      connection, encode(SenderMessage{SummaryRequest{node.summary_parts.get_next_part_index()}}));
}

bool DecisionRestorer::request_sent_pieces(bool is_forced, TimePoint now) {
  const auto has_attempt = [](const ReceiverRecord& receiver) {
    return !receiver.open_attempts.empty();
  };
  const auto has_assigned_frame = [](const HistorySummary& summary) {
    return !summary.assigned_frames.empty();
  };
  if (std::ranges::none_of(summaries_, has_assigned_frame) &&
      !(is_forced && std::ranges::any_of(state_.receivers, has_attempt))) {
    return false;
  }
  sent_piece_deadline_ =
      std::min(sent_piece_deadline_, now + (is_forced ? kAbsenceTimeout : kSummaryTimeout));
  bool is_awaiting_reply = false;
  for (auto& [connection, node] : nodes_) {
    if (!node.receiver_name.empty() || node.answered_collection_id == collection_id_) continue;
    is_awaiting_reply = true;
    if (std::exchange(node.requested_collection_id, collection_id_) != collection_id_)
      output_.send_to_node(connection, encode(SenderMessage{SentPieceRequest{collection_id_}}));
  }
  return is_awaiting_reply && now < sent_piece_deadline_;
}

LossEvidence DecisionRestorer::take_evidence(const Consensus& consensus,
                                             std::chrono::microseconds unix_time) {
  const EpochId epoch_id =
      draw_epoch_id(state_, consensus, options_.consensus.random_seed, unix_time);
  LossEvidence evidence{.beginning = {.epoch_id = epoch_id,
                                      .position_offset = get_position_offset(epoch_id),
                                      .base_state = encode_base_state(state_)},
                        .is_forced = is_state_incomplete(consensus),
                        .sender_list = make_sender_list(options_),
                        .leader_index = options_.consensus.replica_index,
                        .sent_pieces = std::exchange(sent_pieces_, {})};
  PointSet& lost_points = evidence.beginning.lost_points;
  for (const auto& [connection, node] : nodes_) {
    if (is_lost(node.point)) lost_points.add_point(node.point);
  }
  // Only one history can extend the log: that of most nodes.
  std::multimap<std::ptrdiff_t, HistorySummary, std::greater<>> summaries_by_node_count;
  for (HistorySummary& summary : std::exchange(summaries_, {})) {
    lost_points.add_point(summary.get_point());
    const std::ptrdiff_t node_count = std::ranges::count_if(nodes_, [&](const auto& entry) {
      return is_lost(entry.second.point) && summary.contains_point(entry.second.point);
    });
    summaries_by_node_count.emplace(node_count, std::move(summary));
  }
  for (auto& [node_count, summary] : summaries_by_node_count)
    evidence.summaries.push_back(std::move(summary));
  // An absent node may have any position of a lost term.
  std::uint64_t term = consensus.get_forced_recovery_term();
  for (const LogPoint point : lost_points.last_points)
    term = std::max(term, (point.position >> kTermPositionShift) + 1);
  evidence.beginning.min_position = term << kTermPositionShift;
  return evidence;
}

}  // namespace tfb
