#include "scheduler/leader/leader.h"

#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "scheduler/leader/epoch_id.h"
#include "scheduler/leader/operator_requests.h"
#include "scheduler/leader/partition_selection.h"
#include "scheduler/leader/wait_requests.h"
#include "scheduler/state/range_commands.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxCommandsPerEntry = 512;

BeginTerm create_term_command(const ClusterState& state, const Consensus& consensus,
                              const ConsensusOptions& options,
                              std::chrono::microseconds unix_time) {
  const EpochId epoch_id = draw_epoch_id(state, consensus, options.random_seed, unix_time);
  return {.term = consensus.get_term(),
          .replica_index = options.replica_index,
          .position_offset = get_position_offset(epoch_id),
          .epoch_id = epoch_id,
          .base_state = encode_base_state(state)};
}

}  // namespace

Leader::Leader(const ClusterState& committed_state, ClusterState state_copy,
               const FarmMonitor& farm, const ReplicaOptions& options, Consensus& consensus,
               ReplicaOutput& output, TimePoint outage_start_time, TimePoint now,
               std::chrono::microseconds unix_time)
    : committed_state_(committed_state),
      farm_(farm),
      options_(options),
      consensus_(consensus),
      output_(output),
      term_(consensus.get_term()),
      proposer_(std::move(state_copy),
                create_term_command(committed_state, consensus, options.consensus, unix_time), farm,
                options.consensus.timing, outage_start_time, now, options.consensus.random_seed),
      registrar_(proposer_, farm, options.consensus.timing, now),
      scanner_(proposer_, farm, options.consensus.timing, now),
      observer_(proposer_, farm, outage_start_time, now),
      outages_(proposer_.get_state(), farm, outage_start_time, now, unix_time) {
  add_run_controllers(now);
}

void Leader::add_run_controllers(TimePoint now) {
  while (runs_.size() < get_state().partitions.size())
    runs_.emplace_back(proposer_, farm_, options_, now, static_cast<PartitionIndex>(runs_.size()));
}

bool Leader::must_defer_command(const OperatorCommand& command, TimePoint now) {
  add_run_controllers(now);
  const auto index = select_partition(get_state(), options_, command);
  if (index && *index < runs_.size() && runs_[*index].must_defer_command(command, now)) return true;
  // A start also makes the provisional end of each partition final whose senders it takes.
  const auto* start = std::get_if<StartRunRequest>(&command.request);
  if (start == nullptr) return false;
  std::set<PartitionIndex> indexes;
  for (const SenderId id : select_senders(options_, start->senders))
    indexes.insert(get_state().get_partition(id).get_index());
  return std::ranges::any_of(
      indexes, [&](PartitionIndex other) { return runs_[other].must_defer_command(command, now); });
}

void Leader::handle_sender_status(const SenderStatus& status, TimePoint now) {
  if (const auto outage = outages_.record_status(status, now))
    proposer_.propose_command(*outage, now);
  proposer_.handle_sender_status(status, now);
  registrar_.handle_sender_status(status);
}

void Leader::handle_discards(const DiscardReport& report, TimePoint now) {
  if (!get_state().is_run_final(report.run_id)) proposer_.propose_command(report, now);
}

void Leader::handle_handover(const HandoverReport& report, TimePoint now) {
  proposer_.handle_handover(report, now);
  scanner_.handle_handover(report, now);
}

void Leader::submit_command(std::uint64_t request_id, const OperatorCommand& command,
                            double frame_rate_hz, TimePoint now) {
  check_invariant(is_current(), "only the leader of the current term executes a request");
  if (const auto* wait = std::get_if<WaitRequest>(&command.request)) {
    return output_.complete_command(request_id,
                                    answer_wait_request(*wait, committed_state_, farm_, now));
  }
  // A claim may reserve a run id, or add a frame to the run.
  if (get_state().operator_state.find_request(command.request_token) == nullptr &&
      (proposer_.get_claim_arbiter().awaits_claims(now) || must_defer_command(command, now))) {
    return output_.complete_command(request_id, make_redirection(consensus_));
  }
  // A repeated request proposes nothing, so its answer needs an empty entry to commit.
  if (get_state().operator_state.find_request(command.request_token) != nullptr) {
    required_entry_count_ = submitted_entry_count_ + 1;
  }
  CommandResult result =
      execute_operator_command(command, {proposer_, farm_, options_, frame_rate_hz, now});
  if (result.status != CommandStatus::kDone) {
    output_.complete_command(request_id, result);
  } else {
    requests_.push_back({request_id, get_state().position, std::move(result)});
  }
}

void Leader::record_commit(LogPosition position, TimePoint now) {
  if (consensus_.get_term() != term_) return;
  check_invariant(position <= get_state().position, "a term commits only what its leader proposes");
  proposer_.record_commit(position, now);
  const RunUid run_uid = committed_state_.get_latest_partition().run.run_uid;
  if (std::exchange(committed_run_uid_, run_uid) != run_uid) {
    required_entry_count_ = submitted_entry_count_ + 1;
  }
  if (++committed_entry_count_ < required_entry_count_) return;
  for (; !requests_.empty() && requests_.front().position <= position; requests_.pop_front()) {
    output_.complete_command(requests_.front().request_id, requests_.front().result);
  }
}

void Leader::advance_time(double frame_rate_hz, TimePoint now,
                          std::chrono::microseconds unix_time) {
  check_invariant(is_current(), "only the leader of the current term submits commands");
  scanner_.advance_time(frame_rate_hz, now);
  add_run_controllers(now);
  for (RunController& runs : runs_) runs.advance_time(now);
  proposer_.advance_time(now);
  for (const Command& change : observer_.find_changes(consensus_, now)) {
    proposer_.propose_command(change, now);
  }
  if (now - last_submit_time_ >= kReconnectTime && outages_.lacks_witnesses())
    required_entry_count_ = submitted_entry_count_ + 1;
  while (now >= get_submit_time() && consensus_.is_leader()) {
    last_submit_time_ = now;
    ++submitted_entry_count_;
    consensus_.submit_entry(
        encode(CommandBatch{.unix_time = unix_time,
                            .commands = pack_ranges(proposer_.take_commands(kMaxCommandsPerEntry)),
                            .uncommitted_entry_count = consensus_.get_uncommitted_entry_count()}),
        now);
  }
  if (const auto lookup = proposer_.get_claim_arbiter().take_lookup(committed_state_.position))
    output_.look_up_releases(*lookup);
}

TimePoint Leader::get_next_deadline() const {
  return std::min(proposer_.get_next_deadline(), get_submit_time());
}

void Leader::redirect_pending_commands() {
  for (const PendingRequest& request : requests_) {
    output_.complete_command(request.request_id, make_redirection(consensus_));
  }
}

std::chrono::microseconds Leader::find_max_frame_age(TimePoint now) const {
  std::chrono::microseconds max_age{};
  for (const PartitionState& partition : get_state().partitions) {
    // A frame that turns out to lie before the start has no deadline.
    if (partition.is_run_start_open) continue;
    const FrameTracker& tracker = proposer_.get_tracker(partition.get_index());
    for (const FrameId frame_id : tracker.list_oldest_frames(now, kAverageSampleCount)) {
      max_age =
          std::max(max_age, to_microseconds(now - tracker.get_frame(frame_id).first_piece_time));
    }
  }
  return max_age;
}

TimePoint Leader::get_submit_time() const {
  if (consensus_.get_uncommitted_entry_count() >= kMaxUncommittedEntryCount) return kNever;
  if (submitted_entry_count_ < required_entry_count_) return min_submit_time_;
  return std::max(proposer_.get_submit_time(), min_submit_time_);
}

CommandResult make_redirection(const Consensus& consensus) {
  return {.status = CommandStatus::kNotLeader, .leader_index = consensus.get_leader_index()};
}

}  // namespace tfb
