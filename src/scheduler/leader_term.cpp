#include "scheduler/leader_term.h"

#include "base/codec.h"
#include "scheduler/operator_requests.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxCommandsPerEntry = 512;

}  // namespace

LeaderTerm::LeaderTerm(const ClusterState& committed_state, const FarmMonitor& farm,
                       const ReplicaOptions& options, Consensus& consensus, ReplicaOutput& output,
                       TimePoint outage_start_time, TimePoint now,
                       std::chrono::microseconds unix_time)
    : farm_(farm),
      options_(options),
      consensus_(consensus),
      output_(output),
      number_(consensus.get_term()),
      leader_(committed_state,
              BeginTerm{number_, options.consensus.replica_index, options.consensus.random_seed,
                        committed_state.decision_loss.get_position_offset(unix_time)},
              farm, options.consensus.timing, outage_start_time, now),
      runs_(leader_, farm, options, now),
      supervisor_(leader_, farm, options.consensus.timing, now),
      observer_(leader_, farm, outage_start_time, now) {}

void LeaderTerm::submit_command(std::uint64_t request_id, const OperatorCommand& command,
                                double frame_rate_hz, TimePoint now) {
  if (runs_.must_defer_command(command, now)) {
    return output_.complete_command(request_id, make_redirection(consensus_));
  }
  CommandResult result =
      execute_operator_command(command, {leader_, farm_, options_, frame_rate_hz, now});
  if (result.status != CommandStatus::kDone) {
    output_.complete_command(request_id, result);
  } else {
    requests_.push_back({request_id, leader_.get_state().position, std::move(result)});
  }
}

void LeaderTerm::record_commit(LogPosition position, TimePoint now) {
  if (consensus_.get_term() != number_) return;
  leader_.record_commit(position, now);
  for (; !requests_.empty() && requests_.front().position <= position; requests_.pop_front()) {
    output_.complete_command(requests_.front().request_id, requests_.front().result);
  }
}

void LeaderTerm::advance_time(TimePoint now, std::chrono::microseconds unix_time) {
  runs_.advance_time(now);
  leader_.advance_time(now);
  for (const ConditionObserved& change : observer_.find_changes(consensus_, now)) {
    leader_.propose_command(change, now);
  }
  while (now >= get_submit_time() && consensus_.is_leader()) {
    last_submit_time_ = now;
    consensus_.submit_entry(
        encode(CommandBatch{.unix_time = unix_time,
                            .commands = leader_.take_commands(kMaxCommandsPerEntry)}),
        now);
  }
}

TimePoint LeaderTerm::get_next_deadline() const {
  return std::min(leader_.get_next_deadline(), get_submit_time());
}

void LeaderTerm::redirect_pending_commands() {
  for (const PendingRequest& request : requests_) {
    output_.complete_command(request.request_id, make_redirection(consensus_));
  }
}

std::chrono::microseconds LeaderTerm::find_max_frame_age(TimePoint now) const {
  std::chrono::microseconds max_age{};
  // A frame that turns out to lie before the start has no deadline.
  if (leader_.get_state().is_run_start_open) return max_age;
  for (const auto& entry : leader_.get_tracker().get_frames()) {
    max_age = std::max(max_age, to_microseconds(now - entry.second.first_piece_time));
  }
  return max_age;
}

TimePoint LeaderTerm::get_submit_time() const {
  if (consensus_.get_uncommitted_entry_count() >= kMaxUncommittedEntryCount) return kNever;
  return std::max(leader_.get_submit_time(), min_submit_time_);
}

CommandResult make_redirection(const Consensus& consensus) {
  return {.status = CommandStatus::kNotLeader, .leader_index = consensus.get_leader_index()};
}

}  // namespace tfb
