#include "scheduler/state/cluster_state.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/codec.h"

namespace tfb {

namespace {

// A term starts above the positions of any earlier log, even one that a forced recovery cut short.
constexpr unsigned kTermPositionShift = 36;
constexpr std::size_t kMaxProfileBytes = 4096;

template <typename Profile>
bool is_valid_profile(const Profile& profile) {
  return !profile.name.empty() && encode(profile).size() <= kMaxProfileBytes;
}

// One method per command. Each checks all its conditions before it changes anything.
class Transition {
 public:
  Transition(ClusterState& state, Effects& effects)
      : state_(state), effects_(effects), position_(state.position + 1) {}

  bool operator()(const BeginTerm& command) {
    state_.position = std::max(state_.position, command.term << kTermPositionShift);
    return emit_event(LeaderElected{command.term, command.replica_index});
  }

  bool operator()(const RegisterSender& command) {
    const std::size_t index = to_integer(command.sender_id);
    if (index >= kMaxSenderCount || !is_valid_profile(command.profile)) return false;
    const SenderRecord previous =
        index < state_.senders.size() ? state_.senders[index] : SenderRecord{};
    if (!is_successor(command, previous)) return false;
    state_.senders.resize(std::max(state_.senders.size(), index + 1));
    state_.senders[index] = {command.profile, Incarnation{position_}, command.process_token};
    return emit_event(SenderRegistered{command.sender_id, Incarnation{position_}, command.profile});
  }

  bool operator()(const RegisterReceiver& command) {
    const ReceiverProfile& profile = command.profile;
    if (!is_valid_profile(profile) || !is_valid_capacity(profile.capacity_hz) ||
        profile.slot_count == 0 || profile.slot_count > kMaxSlotCount) {
      return false;
    }
    if (!state_.receiver_ids.contains(profile.name)) {
      if (state_.receivers.size() == kMaxReceiverCount) return false;
      add_receiver(profile);
    } else if (!is_successor(command, get_receiver(state_.receiver_ids.at(profile.name)))) {
      return false;
    }
    const ReceiverId receiver_id = state_.receiver_ids.at(profile.name);
    end_attempts(receiver_id, RevocationCause::kReceiverRestarted);
    ReceiverRecord& receiver = change_receiver(receiver_id);
    if (receiver.profile.capacity_hz != profile.capacity_hz) {
      receiver.capacity_hz = profile.capacity_hz;
    }
    receiver.profile = profile;
    receiver.incarnation = Incarnation{position_};
    receiver.process_token = command.process_token;
    receiver.is_selected = matches_selector(state_.run.receivers, profile.name, profile.labels);
    receiver.is_shutting_down = receiver.is_retired = false;
    receiver.assignment_count = 0;
    return emit_event(ReceiverRegistered{receiver_id, receiver.incarnation, profile});
  }

  bool operator()(const AssignFrame& command) {
    if (!has_incarnation(command.receiver_id, command.incarnation)) return false;
    const ReceiverRecord& current = get_receiver(command.receiver_id);
    const FrameRecord* existing = state_.find_frame(command.key);
    const bool is_assignable = existing != nullptr ? !existing->receiver_id
                                                   : state_.run.is_active() &&
                                                         state_.run.contains_frame(command.key) &&
                                                         !state_.history.find_outcome(command.key);
    const bool has_credit = command.number == current.assignment_count + 1 &&
                            command.number <= command.credit_limit &&
                            current.frames.size() < current.profile.slot_count;
    if (!is_assignable || !has_credit || current.is_draining || current.is_shutting_down ||
        current.is_retired || command.frame_bytes > current.profile.slot_bytes) {
      return false;
    }
    ReceiverRecord& receiver = change_receiver(command.receiver_id);
    receiver.assignment_count = command.number;
    // A frame that moves from a retired receiver was saved there, so it uses no turn.
    if (existing == nullptr || !existing->is_saved)
      receiver.next_turn = command.turn + receiver.get_stride();
    receiver.frames.push_back(command.key);
    state_.virtual_time = std::max(state_.virtual_time, command.virtual_time);
    if (existing == nullptr) state_.newest_frame = command.key;
    FrameRecord& frame = state_.frames[command.key];
    frame = {command.receiver_id, AttemptId{position_},  frame.is_saved,
             command.frame_bytes, command.payload_bytes, command.age};
    return emit_event(FrameAssigned{
        command.key, frame.attempt, command.receiver_id, command.incarnation, command.number,
        command.credit_limit, frame.frame_bytes, frame.payload_bytes, frame.is_saved, command.age});
  }

  bool operator()(const CompleteFrame& command) {
    const auto entry = state_.frames.find(command.key);
    if (entry == state_.frames.end() || !entry->second.is_incomplete()) return false;
    FrameRecord& frame = entry->second;
    if (frame.receiver_id) change_receiver(*frame.receiver_id);
    if (command.frame_bytes > frame.frame_bytes) {
      end_attempt(command.key, RevocationCause::kAssignedEarly, {});
    }
    frame.frame_bytes = command.frame_bytes;
    frame.payload_bytes = command.payload_bytes;
    return true;
  }

  bool operator()(const RefetchFrame& command) {
    FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
    if (frame == nullptr || frame->attempt != AttemptId{}) return false;
    frame->attempt = AttemptId{position_};
    change_receiver(*frame->receiver_id);
    return emit_event(FrameAssigned{.key = command.key,
                                    .attempt = frame->attempt,
                                    .receiver_id = *frame->receiver_id,
                                    .incarnation = command.incarnation,
                                    .frame_bytes = frame->frame_bytes,
                                    .payload_bytes = frame->payload_bytes,
                                    .is_saved = true});
  }

  // No timeout changes the owner of a saved frame.
  bool operator()(const RevokeAttempt& command) {
    const FrameRecord* frame = find_attempt(command.key, command.attempt);
    if (frame == nullptr || frame->is_saved) return false;
    end_attempt(command.key, command.cause, command.missing_senders);
    return true;
  }

  // The commit point of a frame.
  bool operator()(const SaveFrame& command) {
    FrameRecord* frame = find_attempt(command.key, command.attempt);
    if (frame == nullptr || frame->is_incomplete()) return false;
    frame->attempt = {};
    change_receiver(*frame->receiver_id);
    const bool is_copy = std::exchange(frame->is_saved, true);
    if (!is_copy) {
      record_outcome({command.key.frame_id, command.key.frame_id}, Outcome::kSaved);
      state_.counters.saved_bytes += frame->payload_bytes;
    }
    return emit_event(FrameSaved{command.key, command.attempt, *frame->receiver_id,
                                 frame->payload_bytes, is_copy, command.age});
  }

  bool operator()(const DropFrames& command) {
    const RunInfo& run = state_.run;
    const FrameId end = run.end_frame_id.value_or(kMaxFrameId + 1);
    if (command.run_id != run.run_id || !run.is_active() || !is_drop(command.reason) || end == 0) {
      return false;
    }
    const auto holes = state_.history.ranges.find_holes(
        run.run_id,
        {std::max(command.range.first, run.first_frame_id), std::min(command.range.last, end - 1)});
    for (const FrameRange hole : holes) drop_range(hole, command.reason, command.senders);
    return !holes.empty();
  }

  bool operator()(const ReleaseFrame& command) {
    const FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
    if (frame == nullptr) return false;
    emit_event(
        FrameReleased{command.key, *frame->receiver_id, command.result, frame->payload_bytes});
    if (command.key.run_id == state_.run.run_id) {
      ++state_.counters.release_counts.at(to_integer(command.result));
    }
    std::erase(change_receiver(*frame->receiver_id).frames, command.key);
    state_.frames.erase(command.key);
    return true;
  }

  bool operator()(const ShutDownReceiver& command) {
    if (!has_incarnation(command.receiver_id, command.incarnation) ||
        get_receiver(command.receiver_id).is_shutting_down) {
      return false;
    }
    ReceiverRecord& receiver = change_receiver(command.receiver_id);
    receiver.is_shutting_down = true;
    return emit_event(
        ReceiverChanged{command.receiver_id, true, receiver.is_retired, receiver.capacity_hz});
  }

  bool operator()(const ProbeReceiver& command) {
    if (!has_receiver(command.receiver_id)) return false;
    change_receiver(command.receiver_id).probe_position = position_;
    return true;
  }

  bool operator()(const RunChanged& command) {
    const RunInfo& next = command.run;
    RunInfo& run = state_.run;
    if (next.state == RunState::kRunning) {
      if (run.is_active() || next.run_id <= run.run_id || next.senders.empty()) return false;
      start_run(next);
    } else if (next.run_id != run.run_id || !run.is_active()) {
      return false;
    } else if (next.state == RunState::kStopping) {
      if (run.state != RunState::kRunning || !next.end_frame_id) return false;
      stop_run(std::max(*next.end_frame_id, run.first_frame_id));
    } else {
      if (run.state != RunState::kStopping || has_undecided_frames()) return false;
      run.state = RunState::kStopped;
    }
    return emit_event(RunChanged{run});
  }

  bool operator()(const ReceiverChanged& command) {
    if (!has_receiver(command.receiver_id) || !is_valid_capacity(command.capacity_hz)) return false;
    ReceiverRecord& receiver = change_receiver(command.receiver_id);
    receiver.is_draining = command.is_draining;
    receiver.capacity_hz = command.capacity_hz;
    receiver.next_turn = std::min(receiver.next_turn, state_.virtual_time + receiver.get_stride());
    if (command.is_retired) {
      receiver.is_retired = true;
      end_attempts(command.receiver_id, RevocationCause::kReceiverRetired);
      for (const FrameKey key : std::exchange(receiver.frames, {})) {
        state_.frames.at(key).receiver_id.reset();
      }
    }
    return emit_event(command);
  }

  bool operator()(const OperatorCommandLogged& command) { return emit_event(command); }

  bool operator()(const MoveReplica& command) {
    state_.replica_addresses[command.replica_index] = {position_, command.address};
    return true;
  }

  bool operator()(const ConditionObserved& command) {
    if (command.role == NodeRole::kSender && command.node_index < state_.senders.size()) {
      state_.senders[command.node_index].condition = command.condition;
    }
    if (command.role == NodeRole::kReceiver && command.node_index < state_.receivers.size()) {
      state_.receivers[command.node_index].condition = command.condition;
    }
    return emit_event(command);
  }

 private:
  template <typename Registration, typename Record>
  static bool is_successor(const Registration& registration, const Record& record) {
    return registration.previous_incarnation == record.incarnation &&
           registration.process_token != record.process_token;
  }

  bool emit_event(LedgerEvent event) {
    effects_.events.push_back(std::move(event));
    ++state_.record_count;
    return true;
  }

  bool has_receiver(ReceiverId id) const { return to_integer(id) < state_.receivers.size(); }
  bool has_incarnation(ReceiverId id, Incarnation incarnation) const {
    return has_receiver(id) && get_receiver(id).incarnation == incarnation;
  }
  const ReceiverRecord& get_receiver(ReceiverId id) const { return state_.get_receiver(id); }
  ReceiverRecord& change_receiver(ReceiverId id) {
    effects_.changed_receivers.push_back(id);
    return state_.receivers.at(to_integer(id));
  }

  FrameRecord* find_attempt(FrameKey key, AttemptId attempt) {
    const auto entry = state_.frames.find(key);
    const bool is_open =
        entry != state_.frames.end() && attempt != AttemptId{} && entry->second.attempt == attempt;
    return is_open ? &entry->second : nullptr;
  }

  FrameRecord* find_saved_frame(FrameKey key, Incarnation incarnation) {
    const auto entry = state_.frames.find(key);
    if (entry == state_.frames.end()) return nullptr;
    FrameRecord& frame = entry->second;
    const bool is_owner = frame.receiver_id && has_incarnation(*frame.receiver_id, incarnation);
    return frame.is_saved && is_owner ? &frame : nullptr;
  }

  // Multiples of the golden ratio spread the first turns evenly, however many receivers follow.
  void add_receiver(const ReceiverProfile& profile) {
    const std::size_t index = state_.receivers.size();
    state_.receiver_ids[profile.name] = static_cast<ReceiverId>(index);
    const double phase = std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0);
    state_.receivers.emplace_back().next_turn =
        state_.virtual_time + static_cast<VirtualTime>(phase * 1e9 / profile.capacity_hz);
  }

  // An unsaved frame leaves its receiver, which gets its turn back.
  void end_attempt(FrameKey key, RevocationCause cause, const std::vector<SenderId>& senders) {
    FrameRecord& frame = state_.frames.at(key);
    if (frame.attempt == AttemptId{}) return;
    emit_event(
        AttemptRevoked{key, std::exchange(frame.attempt, {}), *frame.receiver_id, cause, senders});
    ReceiverRecord& receiver = change_receiver(*frame.receiver_id);
    if (frame.is_saved) return;
    state_.counters.revocation_count += frame.is_incomplete() ? 0 : 1;
    std::erase(receiver.frames, key);
    receiver.next_turn -= std::min(receiver.next_turn, receiver.get_stride());
    frame.receiver_id.reset();
  }

  void end_attempts(ReceiverId receiver_id, RevocationCause cause) {
    for (const FrameKey key : std::vector(get_receiver(receiver_id).frames)) {
      end_attempt(key, cause, {});
    }
  }

  void record_outcome(FrameRange range, Outcome outcome) {
    state_.history.record_outcome(state_.run.run_id, range, outcome);
    state_.counters.outcome_counts.at(to_integer(outcome)) += range.last - range.first + 1;
  }

  // No frame in `range` has an outcome.
  void drop_range(FrameRange range, Outcome reason, const std::vector<SenderId>& senders) {
    const RunId run_id = state_.run.run_id;
    std::optional<ReceiverId> receiver_id;
    auto entry = state_.frames.lower_bound({run_id, range.first});
    while (entry != state_.frames.end() && entry->first <= FrameKey{run_id, range.last}) {
      if (reason == Outcome::kTransferTimeout) receiver_id = entry->second.receiver_id;
      end_attempt(entry->first, RevocationCause::kFrameDropped, senders);
      entry = state_.frames.erase(entry);
    }
    record_outcome(range, reason);
    emit_event(FramesDropped{run_id, range, reason, senders, receiver_id});
  }

  void start_run(const RunInfo& run) {
    state_.run = run;
    state_.run.end_frame_id.reset();
    state_.counters = {};
    std::erase_if(state_.run_senders, [&](const auto& entry) {
      const auto frame = state_.frames.lower_bound({entry.first, 0});
      return frame == state_.frames.end() || frame->first.run_id != entry.first;
    });
    state_.run_senders[run.run_id] = run.senders;
    for (ReceiverRecord& receiver : state_.receivers) {
      receiver.is_selected =
          matches_selector(run.receivers, receiver.profile.name, receiver.profile.labels);
    }
  }

  // Frames beyond the end get their outcome first: the senders then discard such pieces.
  void stop_run(FrameId end_frame_id) {
    std::vector<FrameId> excess_frames;
    for (auto entry = state_.frames.lower_bound({state_.run.run_id, end_frame_id});
         entry != state_.frames.end(); ++entry) {
      if (!entry->second.is_saved) excess_frames.push_back(entry->first.frame_id);
    }
    for (const FrameId id : excess_frames) drop_range({id, id}, Outcome::kMissingPiece, {});
    state_.run.state = RunState::kStopping;
    state_.run.end_frame_id = end_frame_id;
  }

  bool has_undecided_frames() const {
    const RunInfo& run = state_.run;
    return *run.end_frame_id > run.first_frame_id &&
           !state_.history.ranges
                .find_holes(run.run_id, {run.first_frame_id, *run.end_frame_id - 1})
                .empty();
  }

  ClusterState& state_;
  Effects& effects_;
  LogPosition position_;  // Of the command.
};

}  // namespace

bool apply_command(ClusterState& state, const Command& command, Effects& effects) {
  if (!std::visit(Transition(state, effects), command)) return false;
  ++state.position;
  return true;
}

bool is_valid_capacity(double capacity_hz) { return capacity_hz >= 1e-4 && capacity_hz <= 1e6; }

}  // namespace tfb
