#include "scheduler/leader/leader_term.h"

#include <utility>

#include "base/codec.h"
#include "scheduler/leader/epoch_id.h"
#include "scheduler/leader/operator_requests.h"
#include "scheduler/leader/partition_selection.h"
#include "scheduler/leader/wait_requests.h"
#include "scheduler/state/range_commands.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxCommandsPerEntry = 512;

BeginTerm create_term_command(const ClusterState& state, std::uint64_t term,
                              const ConsensusOptions& options,
                              std::chrono::microseconds unix_time) {
  const EpochId epoch_id = draw_epoch_id(state, term, options.random_seed, unix_time);
  return {.term = term,
          .replica_index = options.replica_index,
          .position_offset = get_position_offset(epoch_id),
          .epoch_id = epoch_id,
          .base_state = encode_base_state(state)};
}

}  // namespace

LeaderTerm::LeaderTerm(const ClusterState& committed_state, const FarmMonitor& farm,
                       const ReplicaOptions& options, Consensus& consensus, ReplicaOutput& output,
                       TimePoint outage_start_time, TimePoint now,
                       std::chrono::microseconds unix_time)
    : committed_state_(committed_state),
      farm_(farm),
      options_(options),
      consensus_(consensus),
      output_(output),
      number_(consensus.get_term()),
      leader_(committed_state,
              create_term_command(committed_state, number_, options.consensus, unix_time), farm,
              options.consensus.timing, outage_start_time, now, options.consensus.random_seed),

      supervisor_(leader_, farm, options.consensus.timing, now),
      observer_(leader_, farm, outage_start_time, now),
      outages_(leader_.get_state(), farm, outage_start_time, now) {
  add_run_supervisors(now);
}

void LeaderTerm::add_run_supervisors(TimePoint now) {
  while (runs_.size() < leader_.get_state().partitions.size())
    runs_.emplace_back(leader_, farm_, options_, now, static_cast<PartitionIndex>(runs_.size()));
}

bool LeaderTerm::must_defer_command(const OperatorCommand& command, TimePoint now) {
  add_run_supervisors(now);
  const auto index = select_partition(leader_.get_state(), options_, command);
  return index && *index < runs_.size() && runs_[*index].must_defer_command(command, now);
}

void LeaderTerm::handle_sender_status(const SenderStatus& status, TimePoint now) {
  if (const auto outage = outages_.record_status(status, now))
    leader_.propose_command(*outage, now);
  leader_.handle_sender_status(status, now);
  supervisor_.handle_sender_status(status);
}

void LeaderTerm::submit_command(std::uint64_t request_id, const OperatorCommand& command,
                                double frame_rate_hz, TimePoint now) {
  if (const auto* wait = std::get_if<WaitRequest>(&command.request)) {
    return output_.complete_command(request_id,
                                    answer_wait_request(*wait, committed_state_, farm_, now));
  }
  // A claim may reserve a run id, or add a frame to the run.
  if (leader_.get_state().operator_state.find_request(command.request_token) == nullptr &&
      (leader_.get_claim_arbiter().awaits_claims(now) || must_defer_command(command, now))) {
    return output_.complete_command(request_id, make_redirection(consensus_));
  }
  // A repeated request proposes nothing, so its answer needs an empty entry to commit.
  if (leader_.get_state().operator_state.find_request(command.request_token) != nullptr) {
    required_entry_count_ = submitted_entry_count_ + 1;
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
  const RunUid run_uid = committed_state_.get_latest_partition().run.run_uid;
  if (std::exchange(committed_run_uid_, run_uid) != run_uid) {
    required_entry_count_ = submitted_entry_count_ + 1;
  }
  if (++committed_entry_count_ < required_entry_count_) return;
  for (; !requests_.empty() && requests_.front().position <= position; requests_.pop_front()) {
    output_.complete_command(requests_.front().request_id, requests_.front().result);
  }
}

void LeaderTerm::advance_time(TimePoint now, std::chrono::microseconds unix_time) {
  add_run_supervisors(now);
  for (RunSupervisor& runs : runs_) runs.advance_time(now);
  leader_.advance_time(now);
  for (const Command& change : observer_.find_changes(consensus_, now)) {
    leader_.propose_command(change, now);
  }
  while (now >= get_submit_time() && consensus_.is_leader()) {
    last_submit_time_ = now;
    ++submitted_entry_count_;
    consensus_.submit_entry(
        encode(CommandBatch{.unix_time = unix_time,
                            .commands = pack_ranges(leader_.take_commands(kMaxCommandsPerEntry)),
                            .uncommitted_entry_count = consensus_.get_uncommitted_entry_count()}),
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
  for (const PartitionState& partition : leader_.get_state().partitions) {
    // A frame that turns out to lie before the start has no deadline.
    if (partition.is_run_start_open) continue;
    const FrameTracker& tracker = leader_.get_tracker(partition.get_index());
    for (const FrameId frame_id : tracker.list_oldest_frames(now, kAverageSampleCount)) {
      max_age =
          std::max(max_age, to_microseconds(now - tracker.get_frame(frame_id).first_piece_time));
    }
  }
  return max_age;
}

TimePoint LeaderTerm::get_submit_time() const {
  if (consensus_.get_uncommitted_entry_count() >= kMaxUncommittedEntryCount) return kNever;
  if (submitted_entry_count_ < required_entry_count_) return min_submit_time_;
  return std::max(leader_.get_submit_time(), min_submit_time_);
}

CommandResult make_redirection(const Consensus& consensus) {
  return {.status = CommandStatus::kNotLeader, .leader_index = consensus.get_leader_index()};
}

}  // namespace tfb
