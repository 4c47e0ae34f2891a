#include "scheduler/decision_restorer.h"

#include <utility>

#include "base/codec.h"
#include "scheduler/orphaned_backups.h"
#include "scheduler/run_supervisor.h"

namespace tfb {
namespace {

// A running node that can reach the leader has connected by then.
constexpr Duration kConnectTimeout = 3 * kReceiverRedialPeriod;
// After a forced recovery, the wait for a known node, which a loaded host may delay. A later
// restoration interrupts a working cluster, so it waits only for kConnectTimeout.
constexpr Duration kAbsenceTimeout = 3s;
// A journal that arrives later starts another restoration.
constexpr Duration kJournalTimeout = 500ms;

}  // namespace

void DecisionRestorer::add_node(ConnectionId connection, std::string receiver_name,
                                NodeKnowledge knowledge) {
  is_check_due_ |= is_lost(knowledge.position);
  awaited_receivers_.erase(receiver_name);
  Node& node = nodes_[connection];
  node.receiver_name = std::move(receiver_name);
  node.knowledge = std::move(knowledge);
  node.has_frames = true;
  node.subscription_index = subscription_count_++;
}

void DecisionRestorer::record_position(ConnectionId connection, LogPosition position) {
  if (!is_lost(position)) return;
  const auto node = nodes_.find(connection);
  if (node == nodes_.end()) return;
  const LogPosition known_position = node->second.knowledge.position;
  if (position <= known_position && is_lost(known_position)) return;
  node->second.has_frames = false;
  node->second.knowledge.position = position;
  is_check_due_ = true;
}

void DecisionRestorer::receive_journal(ConnectionId connection, JournalReport journal) {
  const auto node = nodes_.find(connection);
  if (node == nodes_.end() || !std::exchange(node->second.is_journal_requested, false)) return;
  // The sender may have followed this log since.
  journal.position = node->second.knowledge.position;
  journals_.push_back(std::move(journal));
  journal_deadline_ = kLongAgo;
  is_check_due_ = true;
}

bool DecisionRestorer::is_state_incomplete(const Consensus& consensus) const {
  return consensus.get_forced_recovery_term() > state_.position >> kTermPositionShift;
}

bool DecisionRestorer::update_restoration(const Consensus& consensus, TimePoint now) {
  const std::uint64_t leader_term = consensus.is_leader() ? consensus.get_term() : 0;
  const bool is_committed =
      phase_ == Phase::kCommitting && consensus.get_uncommitted_entry_count() == 0;
  if (std::exchange(leader_term_, leader_term) != leader_term || is_committed) {
    phase_ = Phase::kIdle;
    is_check_due_ = true;
  }
  if (leader_term == 0) {
    journals_.clear();
  } else if (phase_ == Phase::kIdle && std::exchange(is_check_due_, false)) {
    std::erase_if(journals_,
                  [&](const JournalReport& journal) { return !is_lost(journal.position); });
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
  if (!update_restoration(consensus, now) || phase_ != Phase::kCollecting ||
      is_awaiting_nodes(now) || now < journal_deadline_) {
    return;
  }
  if (request_next_journal()) {
    journal_deadline_ = now + kJournalTimeout;
  } else if (consensus.get_uncommitted_entry_count() == 0) {
    LossEvidence evidence = collect_evidence();
    evidence.journals = std::exchange(journals_, {});
    evidence.recovery_term = consensus.get_recovery_term();
    evidence.position_offset = state_.decision_loss.get_position_offset(unix_time);
    evidence.sender_list = make_sender_list(options_);
    if (is_state_incomplete(consensus))
      evidence.forced_recovery_term = consensus.get_forced_recovery_term();
    const CommandBatch batch{
        .unix_time = unix_time,
        .commands = plan_restoration(state_, evidence, options_.consensus.replica_index)};
    consensus.submit_entry(encode(batch), now);
    phase_ = Phase::kCommitting;
  }
}

std::vector<RecordLostRun> DecisionRestorer::list_subscribers_lost_runs() const {
  std::vector<RecordLostRun> commands;
  for (const auto& [connection, node] : nodes_) {
    if (node.receiver_name.empty() || !node.has_frames) continue;
    NodeKnowledge knowledge = node.knowledge;
    // A recorded frame after its run's end is a stray, which must not raise that end.
    std::erase_if(knowledge.frames, [&](const KnownFrame& frame) {
      return state_.history.find_outcome(frame.key) == Outcome::kSaved;
    });
    const bool is_handled = node.subscription_index < handled_subscription_count_;
    for (const RecordLostRun& command : list_lost_runs(knowledge, state_)) {
      if (is_handled && state_.run_catalog.has_started(command.run_id)) continue;
      commands.push_back(command);
    }
  }
  return commands;
}

void DecisionRestorer::begin_collection(bool is_forced, TimePoint now) {
  phase_ = Phase::kCollecting;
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
          std::ranges::count_if(nodes_, is_sender) < std::ssize(state_.run.senders));
}

// A position beyond the last term is from no log.
bool DecisionRestorer::is_lost(LogPosition position) const {
  return position < (kTermLimit - 1) << kTermPositionShift && !state_.has_position(position);
}

bool DecisionRestorer::needs_restoration(const Node& node) const {
  if (!is_lost(node.knowledge.position)) return false;
  if (node.receiver_name.empty()) return !node.is_journal_requested;
  const PositionGap* gap = state_.decision_loss.find_gap(node.knowledge.position);
  return gap == nullptr || !gap->is_loss_recorded;
}

// The best journal continues what is known without a gap, and reaches furthest.
bool DecisionRestorer::request_next_journal() {
  LogPosition covered_position = collect_evidence().kept_position;
  for (const JournalReport& journal : journals_)
    covered_position = std::max(covered_position, journal.position);
  std::map<std::pair<LogPosition, LogPosition>, ConnectionId> candidates;
  for (const auto& [connection, node] : nodes_) {
    const NodeKnowledge& knowledge = node.knowledge;
    if (node.receiver_name.empty() && needs_restoration(node) &&
        knowledge.position > covered_position) {
      candidates[{std::max(knowledge.journal_position, covered_position), ~knowledge.position}] =
          connection;
    }
  }
  if (candidates.empty()) return false;
  const ConnectionId connection = candidates.begin()->second;
  nodes_.at(connection).is_journal_requested = true;
  output_.send_to_node(connection, encode(SenderMessage{JournalRequest{}}));
  return true;
}

LossEvidence DecisionRestorer::collect_evidence() const {
  LossEvidence evidence{.kept_position = state_.position};
  const auto add_position = [&](LogPosition position) {
    if (!is_lost(position)) return;
    evidence.known_position = std::max(evidence.known_position, position);
    if (const PositionGap* gap = state_.decision_loss.find_gap(position)) {
      evidence.kept_position = std::min(evidence.kept_position, gap->before);
    }
  };
  for (const JournalReport& journal : journals_) add_position(journal.position);
  for (const auto& [connection, node] : nodes_) {
    add_position(node.knowledge.position);
    if (node.receiver_name.empty()) {
      evidence.has_running_sender |= !node.knowledge.is_stored;
    } else if (node.has_frames) {
      evidence.receivers[node.receiver_name] = node.knowledge;
    }
  }
  return evidence;
}

}  // namespace tfb
