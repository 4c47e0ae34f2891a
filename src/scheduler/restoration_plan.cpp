#include "scheduler/restoration_plan.h"

#include <set>
#include <utility>

#include "base/codec.h"
#include "base/overloaded.h"
#include "protocol/listed_runs.h"
#include "scheduler/state/restored_size.h"

namespace tfb {
namespace {

// A receiver has the frame, or a journal has its release.
struct SavedFrame {
  ReceiverId receiver_id{};
  std::uint64_t size_bytes = 0;
  LogPosition position = 0;  // At which it was in the slot, or 0 if it was being fetched.
  std::optional<ReleaseResult> result;
  bool is_size_aligned = true;  // Otherwise it is the payload's.
};

template <typename Value>
auto select_frames(const std::map<FrameKey, Value>& values, RunFrames frames) {
  return std::map<FrameKey, Value>(values.lower_bound({frames.run_id, frames.range.first}),
                                   values.upper_bound({frames.run_id, frames.range.last}));
}

// Returns 0 for an event that concerns no run.
RunId get_run_id(const LedgerEvent& event) {
  return std::visit(
      [](const auto& alternative) -> RunId {
        if constexpr (requires { alternative.key; }) return alternative.key.run_id;
        if constexpr (requires { alternative.run_id; }) return alternative.run_id;
        if constexpr (requires { alternative.run; }) return alternative.run.run_id;
        return 0;
      },
      event);
}

// Applies the ordinary commands to a copy of the state, so that every rule is checked.
class RestorationPlanner {
 public:
  RestorationPlanner(ClusterState state, const LossEvidence& evidence)
      : state_(std::move(state)), evidence_(evidence), replayed_position_(evidence.kept_position) {
    for (const auto& [key, frame] : state_.frames) {
      owner_positions_[key] = frame.copies.slot_position;
    }
    skip_lost_positions();
    read_journals();
    read_receivers();
    read_unreleased_frames();
  }

  std::vector<Command> create_commands(ReplicaIndex leader_index) {
    if (evidence_.known_position != 0) {
      add_command(
          ConditionObserved{NodeRole::kScheduler, leader_index, NodeCondition::kDecisionsLost});
    }
    const bool has_later_run =
        state_.decision_loss.has_started_after(state_.run.run_id, evidence_.known_position) ||
        state_.decision_loss.has_saved_after(state_.run.run_id, evidence_.known_position);
    lost_run_ids_ = state_.decision_loss.lost_run_ids;
    for (const RunId run_id : lost_run_ids_) add_command(RecordLostRun{run_id, /*is_lost=*/false});
    replay_journals();
    for (const auto& [key, frame] : saved_frames_) {
      restore_saved_frame(key, frame);
      restore_owner(key, frame.receiver_id, frame.position);
    }
    for (const auto& [key, size_bytes] : backup_sizes_) restore_from_backup(key, size_bytes);
    settle_open_frames();
    if (has_later_run && start_positions_.contains(state_.run.run_id)) {
      // The run may have continued after the journals' last decision.
      is_incomplete_ |= state_.run.is_active();
      end_active_runs();
      if (replaced_run_) add_command(*replaced_run_);
    }
    RecordLoss loss{.known_position = evidence_.known_position,
                    .is_uncertain = is_incomplete_ || !evidence_.has_running_sender};
    for (const JournalReport& journal : evidence_.journals) {
      loss.restored_position = std::max(loss.restored_position, journal.position);
    }
    loss.used_run_ids = list_unrestored_runs();
    loss.used_run_ids.insert(loss.used_run_ids.end(), lost_run_ids_.begin(), lost_run_ids_.end());
    // Until the run saves another frame, a stop cannot know its last one either.
    if (state_.run.is_active() && (evidence_.forced_recovery_term != 0 || !has_later_run)) {
      presumed_ends_.try_emplace(state_.run.run_id);
    }
    loss.run_start_positions = start_positions_;
    loss.presumed_ends = presumed_ends_;
    if (evidence_.forced_recovery_term != 0) loss.recovered_copy_token = find_unique_copy_token();
    add_command(loss);
    for (const auto& [run_id, end] : list_known_ends()) {
      add_command(RecordLostRun{run_id, /*is_lost=*/true, end});
    }
    return std::move(commands_);
  }

 private:
  void add_command(const Command& command) {
    Effects effects;
    if (apply_command(state_, command, effects)) commands_.push_back(command);
  }

  // Returns 0 if the receivers' journals have no token, or several.
  std::uint64_t find_unique_copy_token() const {
    std::set<std::uint64_t> tokens;
    for (const auto& [name, knowledge] : evidence_.receivers) tokens.insert(knowledge.copy_token);
    tokens.erase(0);
    return tokens.size() == 1 ? *tokens.begin() : 0;
  }

  // Returns 0 if a restoration has skipped that position. It may have done so before the recovery,
  // which leaves the positions ahead of the terms.
  LogPosition find_recovery_position() const {
    const LogPosition position = evidence_.recovery_term << kTermPositionShift;
    const DecisionLoss& loss = state_.decision_loss;
    const PositionGap* gap = loss.find_original_gap(position);
    const bool is_known =
        (gap != nullptr && !gap->is_loss_recorded) ||
        std::ranges::count(loss.gaps, position, &PositionGap::recovery_position) > 0;
    return is_known ? position : 0;
  }

  void skip_lost_positions() {
    const bool is_node_ahead = evidence_.known_position > state_.position;
    const std::uint64_t term =
        std::max(evidence_.forced_recovery_term,
                 is_node_ahead ? (evidence_.known_position >> kTermPositionShift) + 1 : 0);
    add_command(RecordLoss{.min_position = term << kTermPositionShift,
                           .recovery_position = find_recovery_position(),
                           .position_offset = term != 0 ? evidence_.position_offset : 0});
  }

  // The position of the journals' decision from which this plan starts the run, or 0 without one.
  LogPosition find_replayed_start(RunId run_id) const {
    const auto start = journal_run_starts_.upper_bound({run_id, evidence_.kept_position});
    if (start == journal_run_starts_.end() || start->first != run_id) return 0;
    const bool is_in_log = state_.run_catalog.has_started(run_id) &&
                           std::ranges::count(state_.decision_loss.lost_run_ids, run_id) == 0;
    const auto has_run = [&](const auto& entry) {
      return entry.second->run.run_id == run_id ||
             std::ranges::count(entry.second->earlier_runs, run_id, &RunInfo::run_id) > 0;
    };
    const bool is_in_checkpoint = std::any_of(checkpoints_.upper_bound(evidence_.kept_position),
                                              checkpoints_.lower_bound(start->second), has_run);
    return is_in_log || is_in_checkpoint ? 0 : start->second;
  }

  // True if the receiver's frame is of an earlier run than the one that has or gets its run id.
  bool is_of_lost_run(FrameKey key, const NodeKnowledge& knowledge) const {
    return state_.decision_loss.has_started_after(key.run_id, knowledge.position) ||
           knowledge.position < find_replayed_start(key.run_id);
  }

  void read_receivers() {
    for (const auto& [name, knowledge] : evidence_.receivers) {
      if (!state_.receiver_ids.contains(name)) {
        is_incomplete_ |= !knowledge.backups.empty();
        continue;
      }
      const ReceiverId receiver_id = state_.receiver_ids.at(name);
      free_slot_counts_[receiver_id] =
          state_.get_receiver(receiver_id).profile.slot_count - std::ssize(knowledge.frames);
      for (const KnownFrame& backup : knowledge.backups) {
        if (is_of_lost_run(backup.key, knowledge)) continue;
        backup_sizes_[backup.key] = backup.frame_bytes;
        holder_positions_[backup.key] = std::max(holder_positions_[backup.key], knowledge.position);
      }
      for (const KnownFrame& frame : knowledge.frames) {
        const LogPosition position = frame.has_open_attempt ? 0 : knowledge.position;
        if (!frame.is_saved || is_of_lost_run(frame.key, knowledge) ||
            saved_frames_[frame.key].result || position < saved_frames_[frame.key].position)
          continue;
        saved_frames_[frame.key] = {receiver_id, frame.frame_bytes, position};
      }
    }
  }

  void read_journals() {
    for (const JournalReport& journal : evidence_.journals) {
      for (const JournalSegment& segment : journal.segments) {
        for (const auto& entry : segment.checkpoint.run_catalog.entries) {
          if (segment.checkpoint.position > evidence_.kept_position)
            used_run_ids_.insert(entry.first);
        }
        if (!has_diverged_run(segment.checkpoint, journal.position)) {
          checkpoints_[segment.checkpoint.position] = &segment.checkpoint;
        }
        if (!segment.checkpoint.run.is_active()) {
          idle_position_ = std::max(idle_position_, segment.checkpoint.position);
        }
        if (ListedRuns runs = read_listed_runs(segment);
            runs.sender_names == evidence_.sender_list.names) {
          present_list_run_ids_.merge(runs.run_ids);
        }
        std::set<RunId> started_run_ids{segment.checkpoint.run.run_id};
        Decoder decoder(segment.decisions, segment.checkpoint.format_version);
        for (Decisions decisions; decoder.read_value(decisions);) {
          if (decisions.position > segment.checkpoint.position) {
            read_run_starts(decisions, started_run_ids);
          }
          if (decisions.position <= evidence_.kept_position) continue;
          for (const LedgerEvent& event : decisions.events) used_run_ids_.insert(get_run_id(event));
          std::erase_if(decisions.events, [&](const LedgerEvent& event) {
            return is_overruled(event, decisions.position);
          });
          read_decisions(decisions);
          if (has_version_3_fields(segment.checkpoint)) {
            open_run_ids_[decisions.position] = decisions.open_run_id;
          }
        }
      }
    }
  }

  // A run also changes while it is running, when its open start is settled. `started_run_ids` has
  // the runs that may have done so, as their start precedes `decisions`.
  void read_run_starts(const Decisions& decisions, std::set<RunId>& started_run_ids) {
    for (const LedgerEvent& event : decisions.events) {
      const auto* change = std::get_if<RunChanged>(&event);
      if (change != nullptr && change->run.state == RunState::kRunning &&
          started_run_ids.insert(change->run.run_id).second) {
        journal_run_starts_.emplace(change->run.run_id, decisions.position);
      }
    }
  }

  // True if a later run has taken the id of one of its runs, or that run has gone on in the log.
  bool has_diverged_run(const JournalCheckpoint& checkpoint, LogPosition journal_position) const {
    const auto has_diverged = [&](RunId run_id) {
      return state_.decision_loss.has_started_after(run_id, checkpoint.position) ||
             state_.decision_loss.has_saved_after(run_id, journal_position);
    };
    return has_diverged(checkpoint.run.run_id) ||
           std::ranges::any_of(checkpoint.run_catalog.entries,
                               [&](const auto& entry) { return has_diverged(entry.first); });
  }

  // Of a run that has gone on since the recovery, only the release of an earlier frame applies.
  bool is_overruled(const LedgerEvent& event, LogPosition position) const {
    const DecisionLoss& loss = state_.decision_loss;
    if (loss.has_started_after(get_run_id(event), position)) return true;
    if (const auto* continuation = std::get_if<RunContinued>(&event)) {
      return loss.has_started_after(continuation->previous_run_id, position) ||
             loss.has_saved_after(continuation->previous_run_id, position);
    }
    if (!loss.has_saved_after(get_run_id(event), position)) return false;
    const auto* release = std::get_if<FrameReleased>(&event);
    const FrameRecord* frame = release != nullptr ? state_.find_frame(release->key) : nullptr;
    return frame == nullptr || !frame->is_saved ||
           (frame->copies.save_position > loss.get_ordered_position(position) &&
            !frame->copies.is_save_restored);
  }

  void read_decisions(const Decisions& decisions) {
    events_[decisions.position] = decisions.events;
    for (const LedgerEvent& event : decisions.events) {
      const auto* assignment = std::get_if<FrameAssigned>(&event);
      if (assignment != nullptr && assignment->payload_bytes != kUnknownBytes) {
        assigned_sizes_[assignment->key] = assignment->frame_bytes;
      }
      const auto* release = std::get_if<FrameReleased>(&event);
      if (release == nullptr || !is_original_receiver(release->receiver_id)) continue;
      saved_frames_[release->key] = {release->receiver_id, release->payload_bytes,
                                     decisions.position, release->result};
    }
  }

  // The senders release their pieces of a frame that gets no owner, and its receiver may be absent.
  void read_unreleased_frames() {
    if (checkpoints_.empty()) return;
    const auto& [position, checkpoint] = *checkpoints_.rbegin();
    OwnedFrames frames;
    if (position > evidence_.kept_position) frames = checkpoint->unreleased_frames;
    for (const auto& [key, frame] : frames) {
      if (!is_original_receiver(frame.receiver_id)) continue;
      const LogPosition claim_position = needs_new_owner(key, frame.receiver_id) ? 0 : position;
      saved_frames_.try_emplace(key, SavedFrame{frame.receiver_id, frame.payload_bytes,
                                                claim_position, std::nullopt, false});
    }
    for (auto entry = events_.upper_bound(position); entry != events_.end(); ++entry) {
      for (const LedgerEvent& event : entry->second) update_owned_frames(event, frames);
    }
    // A receiver whose name is lost, and which is present, delivers its frames by itself.
    for (const auto& [name, knowledge] : evidence_.receivers) {
      for (const KnownFrame& frame : knowledge.frames) {
        const bool is_being_fetched = frame.is_saved && frame.has_open_attempt;
        if (!is_being_fetched && !is_of_lost_run(frame.key, knowledge)) frames.erase(frame.key);
      }
    }
    for (const auto& [key, frame] : frames) {
      payload_sizes_[key] = frame.payload_bytes;
      if (frame.frame_bytes != 0) assigned_sizes_[key] = frame.frame_bytes;
      if (!is_original_receiver(frame.receiver_id))
        backup_sizes_.try_emplace(key, estimate_frame_bytes(key, frame.payload_bytes));
    }
  }

  // The owner is absent and may be lost, while a holder can serve the frame at once.
  bool needs_new_owner(FrameKey key, ReceiverId owner_id) const {
    return backup_sizes_.contains(key) && find_knowledge(owner_id) == nullptr;
  }

  // Each piece may need padding.
  std::uint64_t get_max_frame_bytes(std::uint64_t payload_bytes) const {
    const std::size_t sender_count =
        std::max({state_.senders.size(), evidence_.sender_list.names.size(), std::size_t{1}});
    return get_aligned_size(payload_bytes) + (sender_count - 1) * get_aligned_size(1);
  }

  std::uint64_t estimate_frame_bytes(FrameKey key, std::uint64_t payload_bytes) const {
    if (assigned_sizes_.contains(key)) return assigned_sizes_.at(key);
    return cap_restored_size(state_, get_max_frame_bytes(payload_bytes), payload_bytes);
  }

  // The frame did fit a slot of its owner, which the bound of its padding may exceed.
  std::uint64_t estimate_saved_bytes(const FrameSaved& save) const {
    const std::uint64_t frame_bytes = estimate_frame_bytes(save.key, save.payload_bytes);
    const std::uint64_t slot_bytes = state_.get_receiver(save.receiver_id).profile.slot_bytes;
    const bool may_fit =
        !assigned_sizes_.contains(save.key) && get_aligned_size(save.payload_bytes) <= slot_bytes;
    return may_fit ? std::min(frame_bytes, slot_bytes) : frame_bytes;
  }

  // The lost log may have given a later id to another name.
  bool is_original_receiver(ReceiverId receiver_id) const {
    const PositionGap* gap = state_.decision_loss.find_gap(evidence_.kept_position + 1);
    return to_integer(receiver_id) <
           (gap != nullptr ? gap->receiver_count : state_.receivers.size());
  }

  const NodeKnowledge* find_knowledge(ReceiverId receiver_id) const {
    const auto entry = evidence_.receivers.find(state_.get_receiver(receiver_id).profile.name);
    return entry == evidence_.receivers.end() ? nullptr : &entry->second;
  }

  void replay_journals() {
    for (const auto& [position, checkpoint] : checkpoints_) {
      replay_events_until(position);
      journal_run_ids_.insert(checkpoint->run.run_id);
      for (const RunInfo& run : checkpoint->earlier_runs) journal_run_ids_.insert(run.run_id);
      if (position > replayed_position_) restore_checkpoint(*checkpoint);
    }
    replay_events_until(UINT64_MAX);
  }

  void replay_events_until(LogPosition last_position) {
    for (auto entry = events_.upper_bound(replayed_position_);
         entry != events_.end() && entry->first <= last_position; ++entry) {
      replayed_position_ = entry->first;
      for (const LedgerEvent& event : entry->second) replay_event(event);
      if (open_run_ids_.contains(entry->first)) restore_open_start(open_run_ids_.at(entry->first));
    }
  }

  // Unfinished backups and moves are not repeated: the leader makes them again if needed.
  void replay_event(const LedgerEvent& event) {
    std::visit(
        Overloaded{
            [&](const FrameAssigned& assignment) {
              if (assignment.is_saved) return;
              replayed_frames_.insert(assignment.key);
              if (is_original_receiver(assignment.receiver_id)) assign_frame(assignment);
            },
            [&](const AttemptRevoked& revocation) { revoke_attempt(revocation); },
            [&](const FrameSaved& save) { replay_save(save); },
            [&](const BackupSaved& backup) {
              // A holder may have delivered and deleted its file of a lost run. It reports the
              // others.
              if (!is_original_receiver(backup.receiver_id) ||
                  std::ranges::count(lost_run_ids_, backup.key.run_id) > 0) {
                is_incomplete_ = true;
                return;
              }
              add_command(SaveBackup{backup.key, backup.attempt});
              add_command(RestoreBackup{backup.key, backup.attempt, backup.receiver_id});
            },
            [&](const BackupDiscarded& backup) {
              add_command(DiscardBackup{backup.key, backup.attempt, backup.cause});
            },
            [&](const PiecesReleased& release) { add_command(ReleasePieces{release.key}); },
            [&](const FrameReleased& release) { release_frame(release.key, release.result); },
            [&](const FramesDropped& drop) {
              add_command(DropFrames{drop.run_id, drop.range, drop.reason, drop.senders});
            },
            [&](const FrameRecordsLost& loss) {
              settle_frames({loss.run_id, loss.range}, loss.outcome);
            },
            [&](const FramesInherited& frames) { add_command(frames); },
            [&](const RunContinued& change) {
              continue_run({change.previous_run_id, change.run, change.is_automatic});
            },
            [&](const RunChanged& change) {
              start_run(change.run);
              update_run(change.run);
              record_confirmed_end(change.run);
            },
            [&](const RunEndChanged& change) {
              if (change.end_frame_id) {
                add_command(RecordLostRun{change.run_id, /*is_lost=*/true, *change.end_frame_id});
              } else {
                restore_provisional_end(change.run_id, change.is_provisional);
              }
            },
            [](const auto&) {},
        },
        event);
  }

  void replay_save(const FrameSaved& save) {
    const FrameKey key = save.key;
    if (is_original_receiver(save.receiver_id)) {
      if (!state_.history.find_outcome(key)) replayed_saves_.emplace(key, replayed_position_);
      save_on_owner(save, estimate_saved_bytes(save));
      restore_owner(key, save.receiver_id, replayed_position_);
    } else {
      is_incomplete_ |= save.is_copy;
    }
    if (state_.history.find_outcome(key)) return;
    // A rule has refused the save, and the senders may have the last copy.
    if (payload_sizes_.contains(key) && !saved_frames_.contains(key))
      backup_sizes_.try_emplace(key, estimate_frame_bytes(key, save.payload_bytes));
    settle_frames({key.run_id, {key.frame_id, key.frame_id}}, Outcome::kSaved);
  }

  // `receiver_id` owned the saved frame at `position`. The latest such claim counts.
  void restore_owner(FrameKey key, ReceiverId receiver_id, LogPosition position) {
    const FrameRecord* frame = state_.find_frame(key);
    if (frame == nullptr || position <= evidence_.kept_position ||
        position < owner_positions_[key]) {
      return;
    }
    owner_positions_[key] = position;
    add_command(RestoreOwner{key, receiver_id});
    is_incomplete_ |= frame->receiver_id != receiver_id;
  }

  // A frame without a known owner gets one, now or when a slot is free, which then fetches it
  // from a holder or the senders.
  void restore_from_backup(FrameKey key, std::uint64_t size_bytes) {
    const std::uint64_t payload_bytes =
        payload_sizes_.contains(key) ? std::min(payload_sizes_.at(key), size_bytes) : size_bytes;
    for (auto& [receiver_id, free_slot_count] : free_slot_counts_) {
      if (state_.history.find_outcome(key)) return;
      if (free_slot_count <= 0) continue;
      save_frame({.key = key, .receiver_id = receiver_id, .payload_bytes = payload_bytes},
                 size_bytes);
      if (state_.history.find_outcome(key)) --free_slot_count;
    }
    add_command(RestoreFrame{key, size_bytes, payload_bytes});
  }

  // The decisions before the checkpoint are gone, and only their outcomes are known.
  void restore_checkpoint(const JournalCheckpoint& checkpoint) {
    const std::size_t command_count = commands_.size();
    replayed_position_ = checkpoint.position;
    free_slots(checkpoint);
    // Outcomes come first for the runs that a start ends, then for the run that has started.
    restore_outcomes(checkpoint.outcomes);
    for (const std::vector<RunInfo>& series : list_lost_series(checkpoint)) {
      for (const RunInfo& run : series) {
        if (const auto entry = checkpoint.run_catalog.entries.find(run.run_id);
            entry != checkpoint.run_catalog.entries.end()) {
          continue_run({entry->second.previous_run_id, run, entry->second.is_automatic});
        }
        start_run(run);
        move_start(run);
        restore_run_outcomes(checkpoint.outcomes, run.run_id);
      }
      if (checkpoint.is_end_provisional) restore_provisional_end(checkpoint.run.run_id, true);
      for (const RunInfo& run : series) update_run(run);
    }
    if (has_version_3_fields(checkpoint)) restore_open_start(checkpoint.open_run_id);
    if (!checkpoint.is_end_provisional && !checkpoint.run.is_active()) {
      record_confirmed_end(checkpoint.run);
      restore_provisional_end(checkpoint.run.run_id, false);
    }
    is_incomplete_ |= commands_.size() > command_count;
  }

  // The series of the checkpoint that the state lacks or has as active, oldest first.
  std::vector<std::vector<RunInfo>> list_lost_series(const JournalCheckpoint& checkpoint) const {
    const RunCatalog& catalog = checkpoint.run_catalog;
    if (!catalog.is_consistent()) return {{checkpoint.run}};
    std::vector<RunInfo> runs = checkpoint.earlier_runs;
    runs.push_back(checkpoint.run);
    std::vector<std::vector<RunInfo>> lost_series;
    for (const RunInfo& last : runs) {
      const bool is_over =
          state_.run_catalog.has_started(last.run_id) && last.run_id != state_.run.run_id;
      if (is_over || catalog.find_last_of_series(last.run_id) != last.run_id) continue;
      std::vector<RunInfo>& series = lost_series.emplace_back();
      for (const RunId run_id : catalog.list_series(last.run_id)) {
        const auto known = std::ranges::find(runs, run_id, &RunInfo::run_id);
        series.push_back(known != runs.end() ? *known : infer_run(checkpoint, run_id, last));
        // The sender may have missed the end.
        if (run_id == last.run_id || series.back().end_frame_id) continue;
        series.back().state = RunState::kStopped;
        series.back().end_frame_id =
            catalog.entries.at(catalog.entries.at(run_id).next_run_id).boundary;
      }
    }
    return lost_series;
  }

  // For a continued run of which the journal has only the catalog's entry and the outcomes.
  RunInfo infer_run(const JournalCheckpoint& checkpoint, RunId run_id, const RunInfo& last) const {
    RunInfo run = run_id == state_.run.run_id ? state_.run : last;
    const RunCatalog::Entry& entry = checkpoint.run_catalog.entries.at(run_id);
    const auto span = checkpoint.outcomes.spans.lower_bound({run_id, 0});
    if (entry.previous_run_id != 0) {
      run.first_frame_id = entry.boundary;
    } else if (run_id != state_.run.run_id || state_.is_run_start_open) {
      const bool has_span = span != checkpoint.outcomes.spans.end() && span->first.run_id == run_id;
      run.first_frame_id = has_span ? span->first.frame_id
                                    : checkpoint.run_catalog.entries.at(entry.next_run_id).boundary;
    }
    run.run_id = run_id;
    run.end_frame_id.reset();
    return run;
  }

  std::vector<RunId> list_unrestored_runs() const {
    std::vector<RunId> run_ids;
    for (const auto& [name, knowledge] : evidence_.receivers) {
      for (const KnownFrame& frame : knowledge.frames) {
        if (!state_.run_catalog.has_started(frame.key.run_id)) run_ids.push_back(frame.key.run_id);
      }
    }
    for (const RunId run_id : used_run_ids_) {
      if (!state_.run_catalog.has_started(run_id)) run_ids.push_back(run_id);
    }
    return run_ids;
  }

  // One above the highest frame of each run that a node has, or has had.
  std::map<RunId, FrameId> list_known_ends() const {
    std::map<RunId, FrameId> ends = state_.decision_loss.presumed_ends;
    const auto add_key = [&](FrameKey key) {
      ends[key.run_id] = std::max(ends[key.run_id], key.frame_id + 1);
    };
    for (const auto& entry : saved_frames_) add_key(entry.first);
    for (const auto& entry : backup_sizes_) add_key(entry.first);
    return ends;
  }

  static bool has_version_3_fields(const JournalCheckpoint& checkpoint) {
    return checkpoint.format_version > 2;
  }

  // `open_run_id` is as in Decisions.
  void restore_open_start(RunId open_run_id) {
    const RunInfo& run = state_.run;
    if (open_run_id == 0 && may_end_active_run()) {
      add_command(SetRunStart{run.run_id, run.first_frame_id});
    } else if (open_run_id == run.run_id && start_positions_.contains(run.run_id)) {
      add_command(SetRunStart{run.run_id});
    }
  }

  // The stopped runs of a series change once more just before their provisional end is confirmed.
  void record_confirmed_end(const RunInfo& run) {
    for (const ProvisionalRun& provisional : state_.provisional_runs) {
      if (provisional.run.run_id == run.run_id && run.end_frame_id > provisional.run.end_frame_id) {
        confirmed_end_ = *run.end_frame_id;
        confirmed_start_ = run.first_frame_id;
      }
    }
  }

  // Both apply only to the latest run. The journals do not say which senders were down.
  void restore_provisional_end(RunId run_id, bool is_provisional) {
    if (is_provisional) {
      add_command(OpenRunEnd{run_id});
    } else if (run_id == state_.run.run_id) {
      add_command(ConfirmRunEnd{run_id, std::exchange(confirmed_end_, 0), confirmed_start_});
    }
  }

  void continue_run(ContinueRun continuation) {
    if (continuation.previous_run_id == 0 || continuation.previous_run_id != state_.run.run_id ||
        !has_senders(continuation.run, state_.senders.size())) {
      return;
    }
    add_command(SetRunStart{state_.run.run_id, state_.run.first_frame_id});
    continuation.run.state = RunState::kRunning;
    continuation.run.end_frame_id.reset();
    add_command(continuation);
    record_restored_start(continuation.run.run_id);
  }

  // A checkpoint shows only that the run began after the last decision that the log had kept.
  void record_restored_start(RunId run_id) {
    if (state_.run.run_id != run_id) return;
    const DecisionLoss& loss = state_.decision_loss;
    const LogPosition position = journal_run_starts_.contains({run_id, replayed_position_})
                                     ? replayed_position_
                                     : loss.get_preceding_position(replayed_position_);
    const bool is_in_gap = loss.find_original_gap(replayed_position_) != nullptr;
    start_positions_.try_emplace(run_id, is_in_gap ? position : 0);
  }

  // A run that the journals do not mention may have started after the recovery.
  bool may_end_active_run() const {
    return evidence_.forced_recovery_term != 0 || journal_run_ids_.contains(state_.run.run_id);
  }

  // Removes the frames that their receivers no longer had, whose slots later frames may need.
  void free_slots(const JournalCheckpoint& checkpoint) {
    for (const auto& [key, frame] : std::map(state_.frames)) {
      if (!frame.receiver_id) continue;
      const auto saved = saved_frames_.find(key);
      if (frame.is_saved) {
        if (saved == saved_frames_.end() && is_released(key, frame, checkpoint)) {
          release_frame(key, ReleaseResult::kUnknown);
        }
      } else if (checkpoint.outcomes.find_outcome(key) &&
                 (saved == saved_frames_.end() || saved->second.receiver_id != frame.receiver_id)) {
        revoke_attempt({.key = key, .cause = RevocationCause::kRecordsLost});
      }
    }
  }

  // True if the frame's holders precede the checkpoint, and no restoration lies between the
  // replayed save and the checkpoint: one may have settled the frame without a release.
  bool is_backup_stale(FrameKey key, const JournalCheckpoint& checkpoint) const {
    const auto holder = holder_positions_.find(key);
    const auto save = replayed_saves_.find(key);
    return holder != holder_positions_.end() && holder->second < checkpoint.position &&
           save != replayed_saves_.end() &&
           save->second >> kTermPositionShift == checkpoint.position >> kTermPositionShift;
  }

  // For a saved frame that no receiver reports.
  bool is_released(FrameKey key, const FrameRecord& frame,
                   const JournalCheckpoint& checkpoint) const {
    if (backup_sizes_.contains(key) && !is_backup_stale(key, checkpoint)) return false;
    const bool is_list_complete =
        has_version_3_fields(checkpoint) &&
        checkpoint.unreleased_frames.size() < JournalCheckpoint::kMaxFrameCount;
    if (replayed_saves_.contains(key)) {
      // A checkpoint that lacks the save also lacks the frame in unreleased_frames.
      return is_list_complete && checkpoint.outcomes.find_outcome(key) == Outcome::kSaved &&
             !checkpoint.unreleased_frames.contains(key);
    }
    if (frame.copies.save_position > evidence_.kept_position) return false;
    // After a recovery without this journal, its sender knows only one of two histories.
    if (evidence_.forced_recovery_term != 0 && is_list_complete) {
      return !checkpoint.unreleased_frames.contains(key);
    }
    const NodeKnowledge* owner = find_knowledge(*frame.receiver_id);
    return owner != nullptr && owner->position > evidence_.kept_position;
  }

  void restore_outcomes(const OutcomeRanges& outcomes) {
    for (const auto& [first, span] : outcomes.spans) {
      settle_frames({first.run_id, {first.frame_id, span.last}}, span.outcome);
    }
  }

  void restore_run_outcomes(const OutcomeRanges& outcomes, RunId run_id) {
    for (auto entry = outcomes.spans.lower_bound({run_id, 0});
         entry != outcomes.spans.end() && entry->first.run_id == run_id; ++entry) {
      settle_frames({run_id, {entry->first.frame_id, entry->second.last}}, entry->second.outcome);
    }
  }

  void settle_frames(RunFrames frames, Outcome outcome) {
    const auto [run_id, range] = frames;
    if (range.first > range.last) return;
    if (is_drop_reason(outcome)) return add_command(DropFrames{run_id, range, outcome});
    for (const auto& [key, frame] : select_frames(saved_frames_, frames)) {
      restore_saved_frame(key, frame);
    }
    for (const auto& [key, size_bytes] : select_frames(backup_sizes_, frames)) {
      restore_from_backup(key, size_bytes);
    }
    add_command(SettleFrames{run_id, range, outcome == Outcome::kSaved});
  }

  void restore_saved_frame(FrameKey key, const SavedFrame& frame) {
    if (!frame.result && needs_new_owner(key, frame.receiver_id)) {
      restore_from_backup(key, backup_sizes_.at(key));
    }
    const FrameSaved save{
        .key = key, .receiver_id = frame.receiver_id, .payload_bytes = frame.size_bytes};
    const std::uint64_t frame_bytes =
        frame.is_size_aligned ? frame.size_bytes : estimate_saved_bytes(save);
    save_on_owner(save, frame_bytes);
    if (frame.result) {
      release_frame(key, *frame.result);
    } else if (find_knowledge(frame.receiver_id) == nullptr || payload_sizes_.contains(key)) {
      restore_from_backup(key, frame_bytes);  // No receiver is known to deliver it by itself.
    }
    // This applies only if a rule has refused the save.
    add_command(SettleFrames{key.run_id, {key.frame_id, key.frame_id}, /*is_saved=*/true});
  }

  void assign_frame(const FrameAssigned& assignment) {
    const ReceiverRecord& receiver = state_.get_receiver(assignment.receiver_id);
    const std::uint64_t number = receiver.assignment_count + 1;
    add_command(AssignFrame{assignment.key, assignment.receiver_id, receiver.incarnation, number,
                            std::max(number, assignment.credit_limit), assignment.frame_bytes,
                            assignment.payload_bytes, receiver.next_turn, receiver.next_turn,
                            assignment.age, /*is_restored=*/true});
  }

  void revoke_attempt(const AttemptRevoked& revocation) {
    const FrameRecord* frame = state_.find_frame(revocation.key);
    if (frame == nullptr || frame->is_saved) return;
    add_command(RevokeAttempt{revocation.key, frame->attempt, revocation.cause,
                              revocation.missing_senders});
  }

  // True if the owner reports its slots without the saved frame, of which no release is known.
  bool has_left_owner(FrameKey key, ReceiverId owner_id) const {
    const NodeKnowledge* owner = find_knowledge(owner_id);
    const auto claim = owner_positions_.find(key);
    return owner != nullptr && claim != owner_positions_.end() && replayed_saves_.contains(key) &&
           (owner->position > claim->second || relocated_frames_.contains(key)) &&
           !saved_frames_.contains(key) &&
           std::ranges::count(owner->frames, key, &KnownFrame::key) == 0;
  }

  // Such a frame may have moved, so it is not released. Any receiver can fetch it, like its owner.
  void relocate_absent_frame(ReceiverId owner_id) {
    for (const FrameKey key : std::vector(state_.get_receiver(owner_id).frames)) {
      if (!has_left_owner(key, owner_id)) continue;
      const FrameRecord& frame = state_.frames.at(key);
      for (auto& [target_id, free_slot_count] : free_slot_counts_) {
        const ReceiverRecord& target = state_.get_receiver(target_id);
        if (target_id == owner_id || free_slot_count <= 0 || !target.accepts_frames() ||
            frame.frame_bytes > target.profile.slot_bytes ||
            std::ranges::count(find_knowledge(target_id)->frames, key, &KnownFrame::key) > 0) {
          continue;
        }
        add_command(RestoreOwner{key, target_id});
        if (frame.receiver_id != target_id) continue;
        --free_slot_count;
        if (!relocated_frames_.insert(key).second) ++free_slot_counts_.at(owner_id);
        return;
      }
    }
  }

  // True if the frame is unreleased, and other frames fill its owner's slots in the plan.
  bool needs_free_slot(const FrameSaved& save) const {
    const ReceiverRecord& owner = state_.get_receiver(save.receiver_id);
    const auto saved = saved_frames_.find(save.key);
    return saved != saved_frames_.end() && !saved->second.result &&
           !state_.history.find_outcome(save.key) &&
           owner.frames.size() >= owner.profile.slot_count &&
           std::ranges::count(owner.frames, save.key) == 0;
  }

  // The log may lack an increase of the owner's slot_bytes, without which AssignFrame is refused.
  void save_on_owner(const FrameSaved& save, std::uint64_t frame_bytes) {
    if (needs_free_slot(save)) relocate_absent_frame(save.receiver_id);
    save_frame(save, frame_bytes);
    const ReceiverRecord& owner = state_.get_receiver(save.receiver_id);
    if (state_.history.find_outcome(save.key) || owner.is_retired ||
        owner.frames.size() >= owner.profile.slot_count) {
      return;
    }
    add_command(RestoreFrame{save.key, frame_bytes, save.payload_bytes});
    add_command(RestoreOwner{save.key, save.receiver_id});
  }

  // `frame_bytes` applies if the assignment is unknown too.
  void save_frame(const FrameSaved& save, std::uint64_t frame_bytes) {
    if (state_.history.find_outcome(save.key)) return;
    const FrameRecord* frame = state_.find_frame(save.key);
    if (frame == nullptr || frame->receiver_id != save.receiver_id) {
      revoke_attempt({.key = save.key, .cause = RevocationCause::kRecordsLost});
      assign_frame({.key = save.key,
                    .receiver_id = save.receiver_id,
                    .frame_bytes = std::max(frame_bytes, save.payload_bytes),
                    .payload_bytes = save.payload_bytes});
      frame = state_.find_frame(save.key);
      if (frame == nullptr) return;
    }
    add_command(CompleteFrame{save.key, frame->frame_bytes, save.payload_bytes});
    add_command(SaveFrame{save.key, frame->attempt, save.age});
  }

  void release_frame(FrameKey key, ReleaseResult result) {
    const FrameRecord* frame = state_.find_frame(key);
    if (frame == nullptr || !frame->receiver_id) return;
    add_command(ReleaseFrame{key, state_.get_receiver(*frame->receiver_id).incarnation, result});
  }

  // A receiver learns of a save before the senders do.
  bool is_known_to_be_unsaved(FrameKey key) const {
    const FrameRecord* frame = state_.find_frame(key);
    if (frame == nullptr || !evidence_.has_running_sender) return false;
    if (!frame->receiver_id) return true;
    const NodeKnowledge* receiver = find_knowledge(*frame->receiver_id);
    return receiver != nullptr && !receiver->is_stored &&
           (receiver->position <= replayed_position_ ||
            std::ranges::count(receiver->frames, key, &KnownFrame::key) > 0);
  }

  // A frame that was in transfer may have been saved and delivered, so a drop could be false.
  void settle_open_frames() {
    std::set<FrameKey> keys = replayed_frames_;
    if (evidence_.forced_recovery_term != 0) {
      for (const auto& entry : state_.frames) keys.insert(entry.first);
    }
    for (const FrameKey key : keys) {
      if (!is_known_to_be_unsaved(key))
        add_command(SettleFrames{key.run_id, {key.frame_id, key.frame_id}});
    }
  }

  static bool has_senders(const RunInfo& run, std::size_t sender_count) {
    return std::ranges::all_of(run.senders,
                               [&](SenderId id) { return to_integer(id) < sender_count; });
  }

  void start_run(RunInfo run) {
    journal_run_ids_.insert(run.run_id);
    const bool uses_present_list =
        has_senders(run, evidence_.sender_list.names.size()) &&
        (present_list_run_ids_.contains(run.run_id) || replayed_position_ > idle_position_ ||
         !has_senders(run, state_.senders.size()));
    if (state_.run_catalog.has_started(run.run_id) ||
        !(uses_present_list || has_senders(run, state_.senders.size())) ||
        (state_.run.is_active() && !may_end_active_run())) {
      return;
    }
    end_active_runs();
    if (uses_present_list) add_command(evidence_.sender_list);
    if (!replaced_run_) replaced_run_ = {state_.run, state_.counters};
    run.state = RunState::kRunning;
    add_command(RunChanged{run});
    record_restored_start(run.run_id);
  }

  void end_active_runs() {
    for (const RunInfo& stopping : std::vector(state_.run_catalog.stopping_runs)) end_run(stopping);
    if (state_.run.is_active()) end_run(state_.run);
  }

  void move_start(const RunInfo& run) {
    if (run.run_id != state_.run.run_id || run.first_frame_id <= state_.run.first_frame_id) return;
    add_command(SetRunStart{run.run_id});
    add_command(SetRunStart{run.run_id, run.first_frame_id});
  }

  void update_run(const RunInfo& run) {
    move_start(run);
    if (run.state == RunState::kStopping) add_command(RunChanged{run});
    if (run.state == RunState::kStopped) end_run(run);
  }

  // Without an end, the run ends after its last known frame.
  void end_run(RunInfo run) {
    FrameId end = run.first_frame_id;
    for (const auto& [first, span] : state_.history.ranges.spans) {
      if (first.run_id == run.run_id && span.outcome == Outcome::kSaved) end = span.last + 1;
    }
    for (const auto& [key, frame] : state_.frames) {
      if (key.run_id == run.run_id) end = std::max(end, key.frame_id + 1);
    }
    if (!run.end_frame_id)
      presumed_ends_[run.run_id] = std::max(end, list_known_ends()[run.run_id]);
    end = run.end_frame_id ? *run.end_frame_id : presumed_ends_.at(run.run_id);
    if (end > run.first_frame_id)
      settle_frames({run.run_id, {run.first_frame_id, end - 1}}, Outcome::kUnknown);
    run.end_frame_id = end;
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      run.state = state;
      add_command(RunChanged{run});
    }
  }

  ClusterState state_;
  const LossEvidence& evidence_;
  std::map<LogPosition, const JournalCheckpoint*> checkpoints_;
  std::map<LogPosition, std::vector<LedgerEvent>> events_;
  std::map<ReceiverId, std::ptrdiff_t> free_slot_counts_;
  // Of the latest checkpoint between runs. A change of the sender list, which restarts the
  // senders, leaves one.
  LogPosition idle_position_ = 0;
  std::set<FrameKey> relocated_frames_;
  std::set<RunId> present_list_run_ids_;  // They started with evidence_.sender_list.
  std::map<FrameKey, SavedFrame> saved_frames_;
  std::map<FrameKey, std::uint64_t> backup_sizes_;   // Also of the frames of unknown receivers.
  std::map<FrameKey, std::uint64_t> payload_sizes_;  // Of the unreleased frames of the journals.
  std::map<FrameKey, std::uint64_t> assigned_sizes_;
  std::map<FrameKey, LogPosition> owner_positions_;  // Of the evidence for each frame's owner.
  LogPosition replayed_position_;
  std::set<FrameKey> replayed_frames_;
  std::map<FrameKey, LogPosition> replayed_saves_;    // The first saves that this plan replayed.
  std::map<FrameKey, LogPosition> holder_positions_;  // The highest of each backup's holders.
  std::set<RunId> journal_run_ids_;
  std::set<std::pair<RunId, LogPosition>> journal_run_starts_;
  std::set<RunId> used_run_ids_;                  // Also of the decisions that do not apply.
  std::optional<ReinstateRun> replaced_run_;      // By the first restored run.
  std::map<RunId, LogPosition> start_positions_;  // Of the restored runs.
  std::map<RunId, FrameId> presumed_ends_;
  FrameId confirmed_end_ = 0;
  FrameId confirmed_start_ = 0;
  std::vector<RunId> lost_run_ids_;  // Before this restoration.
  std::map<LogPosition, RunId> open_run_ids_;
  bool is_incomplete_ = false;  // Some lost decisions cannot be repeated.
  std::vector<Command> commands_;
};

}  // namespace

std::vector<Command> plan_restoration(ClusterState state, const LossEvidence& evidence,
                                      ReplicaIndex leader_index) {
  return RestorationPlanner(std::move(state), evidence).create_commands(leader_index);
}

}  // namespace tfb
