#include "scheduler/leader/command_proposer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "scheduler/leader/missing_effect.h"

namespace tfb {

namespace {

// Lists the frames of `drop` that were in transfer at a restoration with incomplete knowledge. Lost
// decisions may have saved them, so that their pieces are gone and the drop would be false.
std::vector<SettleFrames> list_uncertain_frames(const ClusterState& state, const DropFrames& drop) {
  const FrameKey end = state.get_serving_partition(drop.run_id).uncertain_end;
  std::vector<SettleFrames> commands;
  if (end.run_id == 0) return commands;
  for (const auto& [run_id, range] : state.run_catalog.resolve_range(drop.run_id, drop.range)) {
    if (run_id != end.run_id) continue;
    for (auto entry = state.frames.lower_bound({run_id, range.first});
         entry != state.frames.end() && entry->first < end && entry->first.frame_id <= range.last;
         ++entry) {
      const FrameId frame_id = entry->first.frame_id;
      if (!entry->second.is_saved) commands.push_back({run_id, {frame_id, frame_id}});
    }
  }
  return commands;
}

template <typename AnyCommand>  // Constant or not.
auto find_started_run(AnyCommand& command) -> decltype(&std::get<RunChanged>(command).run) {
  if (auto* continuation = std::get_if<ContinueRun>(&command)) return &continuation->run;
  auto* change = std::get_if<RunChanged>(&command);
  return change != nullptr && change->run.state == RunState::kRunning ? &change->run : nullptr;
}

}  // namespace

CommandProposer::CommandProposer(ClusterState committed_state, const BeginTerm& term,
                                 const FarmMonitor& farm, const Timing& timing,
                                 TimePoint outage_start_time, TimePoint now,
                                 std::uint64_t random_seed)
    : state_(std::move(committed_state)),
      random_seed_(random_seed),
      term_(term.term),
      farm_(farm),
      timing_(timing),
      outage_start_time_(outage_start_time),
      step_time_(now),
      limiter_(farm, now),
      backups_(state_, farm, add_dispatchers(now).get_host_links(),
               std::bind_front(&CommandProposer::propose_command, this)),
      claims_(state_, farm, std::bind_front(&CommandProposer::propose_command, this), now),
      saved_frames_(state_, farm, dispatchers_,
                    std::bind_front(&CommandProposer::propose_command, this)),
      reports_(state_, farm, {dispatchers_, losses_, backups_, claims_, releases_},
               std::bind_front(&CommandProposer::propose_command, this)) {
  propose_command(term, now);
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    handle_receiver_change(receiver_id, now);
    // This replica may have been cut off from the receiver, which others can still reach.
    if (!farm_.is_receiver_up(state_, receiver_id, now)) {
      propose_command(ProbeReceiver{receiver_id}, now);
    }
  }
}

FrameDispatcher& CommandProposer::add_dispatchers(TimePoint now) {
  while (dispatchers_.size() < state_.partitions.size()) {
    const PartitionState& partition = state_.partitions[dispatchers_.size()];
    dispatchers_.emplace_back(state_, partition, farm_, timing_, limiter_,
                              std::bind_front(&CommandProposer::propose_command, this),
                              outage_start_time_, now);
  }
  return dispatchers_.front();
}

// The time separates two continuations of one process, as from a snapshot of its virtual machine.
RunUid CommandProposer::draw_run_uid(TimePoint now) const {
  const std::array<std::uint64_t, 3> words{
      random_seed_, state_.position, static_cast<std::uint64_t>(now.time_since_epoch().count())};
  return RunUid{std::max<std::uint64_t>(
      compute_checksum({reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)}), 1)};
}

bool CommandProposer::propose_command(const Command& command, TimePoint now) {
  if (find_started_run(command) == nullptr) return apply_and_queue(command, now);
  Command start = command;
  find_started_run(start)->run_uid = draw_run_uid(now);
  return apply_and_queue(start, now);
}

bool CommandProposer::apply_and_queue(const Command& command, TimePoint now) {
  // This is no rule of the state, because the entries of an earlier release must keep their effect.
  bool has_settled_frame = false;
  if (const auto* drop = std::get_if<DropFrames>(&command)) {
    for (const SettleFrames& settlement : list_uncertain_frames(state_, *drop)) {
      has_settled_frame |= propose_command(settlement, now);
    }
  }
  Effects effects;
  if (!apply_command(state_, command, effects)) {
    check_invariant(effects.events.empty(),
                    "a refused command, which no replica applies, has no event");
    return has_settled_frame;
  }
  queue_.add_command(command, now);
  // A partition that is added during the term has had no outage.
  if (dispatchers_.size() < state_.partitions.size()) {
    outage_start_time_ = now;
    add_dispatchers(now);
    for (const auto& entry : state_.receiver_ids) effects.changed_receivers.push_back(entry.second);
  }
  if (const auto* completion = std::get_if<CompleteFrame>(&command)) {
    const PartitionIndex index = state_.get_serving_partition(completion->key.run_id).get_index();
    dispatchers_[index].record_completion(*completion, now);
  }
  saved_frames_.record_effects(effects);
  for (const LedgerEvent& event : effects.events) {
    if (retries_.record_event(event)) queue_.mark_retry_command();
    handle_event(event, now);
  }
  // The frames of a group are saved and released by one report, and one update follows that.
  const bool is_of_slot =
      std::holds_alternative<SaveFrame>(command) || std::holds_alternative<ReleaseFrame>(command);
  for (const ReceiverId id : effects.changed_receivers) {
    if (!is_of_slot || id != reporting_receiver_id_) update_receiver(id, now);
  }
  return true;
}

void CommandProposer::propose_commands(const std::vector<Command>& commands, TimePoint now) {
  const std::size_t first_index = queue_.get_end_index();
  for (const Command& command : commands) propose_command(command, now);
  queue_.group_commands(first_index);
}

std::optional<std::string> CommandProposer::propose_request(const std::vector<Command>& commands,
                                                            TimePoint now) {
  const std::size_t first_index = queue_.get_end_index();
  std::optional<std::string> refusal;
  for (auto command = commands.begin(); command != commands.end() && !refusal; ++command) {
    if (!propose_command(*command, now)) refusal = describe_missing_effect(state_, *command);
  }
  queue_.group_commands(first_index);
  return refusal;
}

void CommandProposer::request_path_test(const TestPaths& test, TimePoint now) {
  if (now - std::exchange(path_request_time_, now) > kReceiverHeartbeatPeriod) {
    propose_command(test, now);
    return;
  }
  // Concurrent requests share one test, so that neither replaces the other's.
  const PathTest& current = state_.path_test;
  TestPaths combined{.group_count = test.group_count == current.group_count ? test.group_count : 1};
  if (!current.senders.empty() && !test.senders.empty()) {
    std::ranges::set_union(current.senders, test.senders, std::back_inserter(combined.senders));
  }
  if (combined.senders != current.senders || combined.group_count != current.group_count) {
    propose_command(combined, now);
  }
}

void CommandProposer::reserve_extents(const std::vector<ExtentRequest>& requests, TimePoint now) {
  for (const ExtentRequest& request : requests) {
    std::map<PartitionIndex, std::vector<ReceiverId>> receiver_ids;
    for (const ReceiverId id : request.receiver_ids)
      receiver_ids[state_.get_receiver(id).partition_index].push_back(id);
    for (auto& [index, ids] : receiver_ids)
      dispatchers_[index].get_extents().reserve_extents({request.key, std::move(ids)}, now);
  }
}

void CommandProposer::record_commit(LogPosition position, TimePoint now) {
  for (FrameDispatcher& dispatcher : dispatchers_) dispatcher.record_commit(position, now);
}

void CommandProposer::handle_event(const LedgerEvent& event, TimePoint now) {
  losses_.record_event(event);
  backups_.record_event(event, now);
  if (const auto* release = std::get_if<FrameReleased>(&event))
    claims_.record_release(release->key);
  for (FrameDispatcher& dispatcher : dispatchers_) dispatcher.handle_event(event, now);
}

// The BackupPlanner reads the HostLinks of the first partition.
void CommandProposer::update_receiver(ReceiverId receiver_id, TimePoint now) {
  const PartitionIndex index = state_.get_receiver(receiver_id).partition_index;
  receiver_partitions_.resize(state_.receivers.size());
  const PartitionIndex former_index =
      std::exchange(receiver_partitions_[to_integer(receiver_id)], index);
  saved_frames_.record_receiver_change(receiver_id);
  dispatchers_[0].update_receiver(receiver_id, now);
  if (index != 0) dispatchers_[index].update_receiver(receiver_id, now);
  if (former_index != 0 && former_index != index)
    dispatchers_[former_index].update_receiver(receiver_id, now);
}

void CommandProposer::handle_receiver_change(ReceiverId receiver_id, TimePoint now) {
  if (to_integer(receiver_id) >= state_.receivers.size()) return;
  reporting_receiver_id_ = receiver_id;
  if (const ReceiverReport* report = farm_.find_report(state_, receiver_id))
    reports_.handle_receiver_report(*report, now);
  reporting_receiver_id_.reset();
  update_receiver(receiver_id, now);
}

// The backlog waits for the log, so that the commands of new frames do not queue behind it.
bool CommandProposer::can_continue_releases() const {
  return !releases_.is_empty() && queue_.get_size() < ReleaseBacklog::kMaxStepReleaseCount;
}

void CommandProposer::continue_releases(TimePoint now) {
  step_time_ = now;
  releases_.begin_step();
  // A turn without a release has read a report.
  for (std::size_t cost = 0; cost < ReleaseBacklog::kMaxStepReleaseCount && can_continue_releases();
       ++cost) {
    const ReceiverId receiver_id = releases_.take_turn();
    reporting_receiver_id_ = receiver_id;
    if (const ReceiverReport* report = farm_.find_report(state_, receiver_id))
      cost += reports_.continue_releases(*report, now);
    reporting_receiver_id_.reset();
    update_receiver(receiver_id, now);
  }
}

void CommandProposer::advance_time(TimePoint now) {
  continue_releases(now);
  double frame_rate_hz = 0;
  for (FrameDispatcher& dispatcher : dispatchers_) {
    const bool is_check_due = dispatcher.is_check_due(now);
    dispatcher.check_frames(is_check_due && claims_.awaits_claims(now), now);
    frame_rate_hz += dispatcher.get_frame_rate_hz();
  }
  limiter_.update_limit(frame_rate_hz, now);
  if (!claims_.awaits_claims(now)) reserve_extents(saved_frames_.assign_frames(now), now);
  // They take turns at being the first to use the LoadLimiter's rate.
  first_partition_index_ = (first_partition_index_ + 1) % dispatchers_.size();
  for (std::size_t index = 0; index < dispatchers_.size(); ++index)
    dispatchers_[(first_partition_index_ + index) % dispatchers_.size()].assign_frames(now);
  PartitionSet congested_partitions;
  for (std::size_t index = 0; index < dispatchers_.size(); ++index)
    congested_partitions[index] = dispatchers_[index].is_congested();
  backups_.advance_time(now, congested_partitions);
  for (FrameDispatcher& dispatcher : dispatchers_) dispatcher.end_step();
}

TimePoint CommandProposer::get_next_deadline() const {
  TimePoint deadline = can_continue_releases() ? step_time_ : kNever;
  for (const FrameDispatcher& dispatcher : dispatchers_)
    deadline = std::min(deadline, dispatcher.get_next_deadline());
  return deadline;
}

}  // namespace tfb
