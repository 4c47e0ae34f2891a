#include <cmath>
#include <numbers>

#include "base/codec.h"
#include "scheduler/state/copy_rules.h"
#include "scheduler/state/transition.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxProfileBytes = 4096;

template <typename Profile>
bool is_valid_profile(const Profile& profile) {
  return !profile.name.empty() && encode<Encoding::kPositional>(profile).size() <= kMaxProfileBytes;
}

template <typename Registration, typename Record>
bool is_successor(const Registration& registration, const Record& record) {
  return registration.previous_incarnation == record.incarnation &&
         registration.process_token != record.process_token;
}

// For a name without a token. A new cluster ignores stored_copy_token: it applies only if the log
// had no token at a forced recovery, or has the name from a release without tokens.
std::uint64_t select_copy_token(const RegisterReceiver& registration, const DecisionLoss& loss) {
  if (registration.copy_token != 0) return registration.copy_token;
  const bool may_have_lost_token =
      loss.recovered_copy_token || registration.previous_incarnation != Incarnation{};
  if (may_have_lost_token && registration.stored_copy_token != 0) {
    return registration.stored_copy_token;
  }
  return loss.copy_token;
}

}  // namespace

// Another position or record_count is a true divergence, which the state checksums must show.
void Transition::adopt_base_state(const Bytes& encoded_state) {
  if (encoded_state.empty() || state_.base_revision >= get_base_revision(format_version_)) return;
  if (encoded_state != encode(state_)) {
    auto base = decode<ClusterState>(encoded_state);
    if (base && base->position == state_.position && base->record_count == state_.record_count) {
      state_ = std::move(*base);
      if (std::exchange(state_.format_version, kStateFormatVersion) < 5)
        index_open_attempts(state_);
    }
  }
  if (format_version_ >= 5 && state_.base_revision < get_base_revision(5)) {
    upgrade_version4_runs();
    list_version4_retired_jobs();
    // That version does not store whose backups it has replaced in their absence.
    for (ReceiverRecord& receiver : state_.receivers) receiver.replacement_position = position_;
  }
  if (format_version_ >= 5) index_open_backups(state_);
  if (format_version_ >= 5) index_version4_former_owners();
  state_.base_revision = get_base_revision(format_version_);
}

bool Transition::operator()(const BeginTerm& command) {
  adopt_base_state(command.base_state);
  if (format_version_ >= 4) {
    begin_epoch(command.epoch_id, command.term << kTermPositionShift, command.position_offset);
  } else {
    begin_version3_term(command);
  }
  if (state_.decision_loss.copy_token == 0 && command.copy_token != 0) {
    const std::uint64_t recovered_token = state_.decision_loss.recovered_copy_token.value_or(0);
    state_.decision_loss.copy_token = recovered_token != 0 ? recovered_token : command.copy_token;
    // A snapshot of version 2 lacks them, so each replica has counted from another entry on.
    state_.total_release_counts = {};
  }
  return emit_event(LeaderElected{command.term, command.replica_index});
}

bool Transition::operator()(const RegisterSender& command) {
  const std::size_t index = to_integer(command.sender_id);
  if (index >= kMaxSenderCount || !is_valid_profile(command.profile)) return false;
  const SenderRecord previous =
      index < state_.senders.size() ? state_.senders[index] : SenderRecord{};
  const bool is_listed =
      index < state_.listed_sender_count && previous.profile.name == command.profile.name;
  if (state_.listed_sender_count > 0 && !is_listed) return false;
  if (!is_successor(command, previous)) return false;
  state_.senders.resize(std::max(state_.senders.size(), index + 1));
  SenderRecord& sender = state_.senders[index];
  sender.profile = command.profile;
  sender.incarnation = Incarnation{position_};
  sender.process_token = command.process_token;
  sender.condition = {};
  sender.discards = {};
  if (command.kind == RegistrationKind::kRepeat) {
    emit_event(ConditionObserved{NodeRole::kSender,
                                 to_integer(command.sender_id),
                                 NodeCondition::kRegistrationLost,
                                 {},
                                 command.restart_age});
  }
  return emit_event(SenderRegistered{command.sender_id, Incarnation{position_}, command.profile});
}

bool Transition::operator()(const RegisterReceiver& command) {
  const ReceiverProfile& profile = command.profile;
  if (!is_valid_profile(profile) || !is_valid_capacity(profile.capacity_hz) ||
      profile.slot_count == 0 || profile.slot_count > kMaxSlotCount ||
      (profile.buffer_bytes != 0 && profile.buffer_bytes != profile.slot_bytes) ||
      profile.buffer_bytes > kMaxPieceBytes ||
      std::max(command.copy_address.size(), command.host.size()) > kMaxAddressBytes) {
    return false;
  }
  if (!state_.receiver_ids.contains(profile.name)) {
    if (!add_receiver(command)) return false;
  } else if (!is_successor(command, get_receiver(state_.receiver_ids.at(profile.name)))) {
    return false;
  }
  const ReceiverId receiver_id = state_.receiver_ids.at(profile.name);
  // No record has a receiver's id before its first registration.
  if (command.kind == RegistrationKind::kRepeat && command.previous_incarnation != Incarnation{}) {
    emit_event(ConditionObserved{NodeRole::kReceiver,
                                 to_integer(receiver_id),
                                 NodeCondition::kRegistrationLost,
                                 {},
                                 command.restart_age});
  }
  end_attempts(receiver_id, RevocationCause::kReceiverRestarted);
  discard_backups(receiver_id, BackupDiscardCause::kHolderRestarted);
  ReceiverRecord& receiver = change_receiver(receiver_id);
  if (receiver.profile.capacity_hz != profile.capacity_hz)
    set_capacity(receiver, profile.capacity_hz);
  if (receiver.profile.buffer_bytes != profile.buffer_bytes) receiver.extents = {};
  receiver.profile = profile;
  receiver.incarnation = Incarnation{position_};
  receiver.process_token = command.process_token;
  if (!is_registered_on_same_host(receiver, command)) receiver.host_position = position_;
  receiver.copy_address = command.copy_address;
  receiver.host = command.host;
  if (receiver.copy_token == 0) {
    receiver.copy_token = select_copy_token(command, state_.decision_loss);
  }
  select_partition(receiver_id);
  receiver.is_shutting_down = receiver.is_retired = receiver.is_retirement_uncertain = false;
  receiver.assignment_count = receiver.failed_healthy_count = 0;
  receiver.lease_token.reset();
  set_worker_fault(receiver_id, WorkerFault::kNone);
  return emit_event(ReceiverRegistered{receiver_id, receiver.incarnation, profile});
}

bool Transition::operator()(const ShutDownReceiver& command) {
  if (!has_incarnation(command.receiver_id, command.incarnation) ||
      get_receiver(command.receiver_id).is_shutting_down) {
    return false;
  }
  ReceiverRecord& receiver = change_receiver(command.receiver_id);
  receiver.is_shutting_down = true;
  return emit_event(
      ReceiverChanged{command.receiver_id, true, receiver.is_retired, receiver.capacity_hz});
}

bool Transition::operator()(const ProbeReceiver& command) {
  if (!has_receiver(command.receiver_id)) return false;
  change_receiver(command.receiver_id).probe_position = position_;
  return true;
}

bool Transition::operator()(const TestPaths& command) {
  state_.path_test = {position_, command.senders, command.group_count};
  for (const auto& [name, receiver_id] : state_.receiver_ids) change_receiver(receiver_id);
  return true;
}

bool Transition::operator()(const ReceiverChanged& command) {
  if (!has_receiver(command.receiver_id) || !is_valid_capacity(command.capacity_hz) ||
      command.has_left || command.assigned_run_id) {
    return false;
  }
  ReceiverRecord& receiver = change_receiver(command.receiver_id);
  // A repeated retirement changes no other field. A drain or a capacity change copies is_retired.
  if (command.is_retired && command.is_draining == receiver.is_draining &&
      command.capacity_hz == receiver.capacity_hz) {
    receiver.is_retirement_uncertain = false;
  }
  receiver.is_draining = command.is_draining;
  set_capacity(receiver, command.capacity_hz);
  if (command.is_retired) {
    receiver.is_retired = true;
    receiver.retirement_position = position_;
    end_attempts(command.receiver_id, RevocationCause::kReceiverRetired);
    discard_backups(command.receiver_id, BackupDiscardCause::kHolderRetired);
    receiver.extents = {};
    for (const FrameKey key : std::exchange(receiver.frames, {})) {
      state_.frames.at(key).receiver_id.reset();
      record_former_owner(key, command.receiver_id);
    }
  }
  return emit_event(command);
}

bool Transition::operator()(const MoveReplica& command) {
  state_.replica_addresses[command.replica_index] = {position_, command.address};
  return true;
}

bool Transition::operator()(const RecordSilence& command) {
  bool has_effect = false;
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    auto& duration = state_.receivers[index].unheard_duration;
    const bool is_unheard =
        std::ranges::binary_search(command.receiver_ids, static_cast<ReceiverId>(index));
    const auto next_duration = is_unheard ? duration + command.duration : 0ms;
    has_effect |= std::exchange(duration, next_duration) != next_duration;
  }
  return has_effect;
}

bool Transition::operator()(const ConditionObserved& command) {
  if (command.condition == NodeCondition::kPaused) return emit_event(command);  // It has ended.
  if (command.role == NodeRole::kSender && command.node_index < state_.senders.size()) {
    state_.senders[command.node_index].condition = command.condition;
  }
  if (command.role == NodeRole::kReceiver && command.node_index < state_.receivers.size()) {
    state_.receivers[command.node_index].condition = command.condition;
  }
  return emit_event(command);
}

// The next turn may be a whole stride of the previous capacity ahead.
void Transition::set_capacity(ReceiverRecord& receiver, double capacity_hz) const {
  receiver.capacity_hz = capacity_hz;
  receiver.next_turn =
      std::min(receiver.next_turn,
               state_.partitions[receiver.partition_index].virtual_time + receiver.get_stride());
}

// Multiples of the golden ratio spread the first turns evenly, however many receivers follow.
bool Transition::add_receiver(const RegisterReceiver& registration) {
  const auto is_delayed_request = [&](const ReceiverRecord& receiver) {
    return receiver.has_left && receiver.process_token == registration.process_token &&
           registration.view_position < receiver.removal_position;
  };
  if (std::ranges::any_of(state_.receivers, is_delayed_request)) return false;
  const std::optional<ReceiverId> reused_id = take_reusable_id();
  const std::size_t index = reused_id ? to_integer(*reused_id) : state_.receivers.size();
  if (index == kMaxReceiverCount) return false;
  if (!reused_id) state_.receivers.emplace_back();
  const ReceiverProfile& profile = registration.profile;
  state_.receiver_ids[profile.name] = static_cast<ReceiverId>(index);
  const double phase = std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0);
  ReceiverRecord& receiver = state_.receivers[index];
  receiver = {.next_turn = state_.partitions[0].virtual_time +
                           static_cast<VirtualTime>(phase * 1e9 / profile.capacity_hz),
              .removal_position = receiver.removal_position,
              .retirement_position = position_};
  receiver.is_selected = format_version_ < 5;  // select_partition prefers the present partition.
  return true;
}

}  // namespace tfb
