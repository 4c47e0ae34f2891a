#include "scheduler/distribution/committed_state.h"

#include <fmt/core.h>

#include <stdexcept>

#include "base/codec.h"
#include "scheduler/distribution/changed_frames.h"
#include "scheduler/state/range_commands.h"

namespace tfb {

namespace {

template <typename Stored>
Stored decode_stored(ByteView bytes, const char* description) {
  std::uint32_t version = 0;
  const bool is_supported =
      Decoder(bytes).read_value(version) && version >= 1 && version <= kStateFormatVersion;
  std::optional<Stored> stored;
  if constexpr (std::is_same_v<Stored, ClusterState>) {
    if (is_supported) {
      stored = version <= kPositionalVersion ? decode_version3_state(bytes, version)
                                             : decode<Stored>(bytes);
    }
  } else if (is_supported) {
    stored = decode<Stored>(bytes, version);
  }
  if (!stored) {
    throw std::runtime_error(
        fmt::format("cannot decode {} with format_version={}: expected version 1 to {}",
                    description, version, kStateFormatVersion));
  }
  return std::move(*stored);
}

// A range command lists its receiver once for each frame. Returns the ids from `first_index` on.
std::span<const ReceiverId> merge_repeats(std::vector<ReceiverId>& ids,
                                          std::ptrdiff_t first_index) {
  ids.erase(std::unique(ids.begin() + first_index, ids.end()), ids.end());
  return {ids.begin() + first_index, ids.end()};
}

}  // namespace

CommittedState::CommittedState(FarmMonitor& farm, const Timing& timing, ReplicaOutput& output)
    : farm_(farm), output_(output), stream_(state_, timing, output), views_(state_, output) {}

void CommittedState::apply_entry(ByteView bytes, bool is_serving, TimePoint now) {
  const auto entry = decode_entry(bytes);
  const std::uint64_t first_record_index = state_.record_count;
  const LogPosition loss_position = state_.decision_loss.command_position;
  Effects effects;
  effects.events.reserve(count_single_commands(entry.commands));
  std::vector<bool> are_releases;  // For each of effects.changed_receivers.
  for (const Command& command : entry.commands) {
    const std::size_t event_count = effects.events.size();
    apply_command(state_, command, effects, entry.format_version);
    output_.observe_state(state_);
    const auto changed_receivers =
        merge_repeats(effects.changed_receivers, std::ssize(are_releases));
    if (views_.is_any_view_in_parts(changed_receivers)) {
      views_.record_changes(
          changed_receivers,
          list_changed_frames(command, std::span(effects.events).subspan(event_count)));
    }
    are_releases.resize(effects.changed_receivers.size(),
                        std::holds_alternative<ReleaseFrame>(command) ||
                            std::holds_alternative<ReleaseFrameRange>(command));
    if (const auto* probe = std::get_if<ProbeReceiver>(&command); probe != nullptr && is_serving) {
      farm_.record_probe(probe->receiver_id, now);
    }
  }
  state_.operator_state.record_entry_time(entry.unix_time);
  stream_.append_events(effects.events);
  // A snapshot tells each sender whether its id is still its own.
  const auto is_sender_list = [](const Command& command) {
    return std::holds_alternative<ListSenders>(command);
  };
  const bool has_sender_list = std::ranges::any_of(entry.commands, is_sender_list);
  if (has_sender_list) {
    stream_.clear_backlog();
    drops_ = {};
  }
  // These can change the senders of an open attempt without marking its receiver.
  if (has_sender_list || state_.decision_loss.command_position != loss_position ||
      state_.decision_loss.is_restoring())
    views_.discard_parts();
  farm_.record_position(state_.position, now);
  const bool is_new_term = std::ranges::any_of(entry.commands, [](const Command& command) {
    return std::holds_alternative<BeginTerm>(command);
  });
  farm_.get_save_history().record_entry(entry.unix_time, is_new_term, now);
  for (const LedgerEvent& event : effects.events) {
    const auto* change = std::get_if<ReceiverChanged>(&event);
    if (change != nullptr && change->has_left) forget_receiver(change->receiver_id);
  }
  for (std::size_t index = 0; index < are_releases.size(); ++index) {
    const ReceiverId id = effects.changed_receivers[index];
    if (!view_filter_.withhold_change(id, are_releases[index], now)) views_.mark_changed(id);
  }
  std::vector<LedgerRecord> records;
  records.reserve(effects.events.size());
  for (LedgerEvent& event : effects.events) {
    meter_.record_event(event);
    if (const auto* registration = std::get_if<SenderRegistered>(&event)) {
      farm_.record_sender_registration(registration->sender_id, now);
    }
    if (const auto* save = std::get_if<FrameSaved>(&event); save != nullptr && !save->is_copy) {
      farm_.get_save_history().record_save(save->receiver_id);
      if (is_serving) add_saved_frame(*save, histograms_);
    }
    if (const auto* assigned = std::get_if<FrameAssigned>(&event)) {
      stream_.record_wire_time(
          farm_.get_declared_wire_time(assigned->receiver_id, assigned->frame_bytes));
    }
    // A receiver that is still building reports only once per heartbeat, and keeps the slot.
    if (const auto* revocation = std::get_if<AttemptRevoked>(&event))
      view_filter_.expect_answer(revocation->receiver_id, now);
    if (const auto* drop = std::get_if<FramesDropped>(&event);
        drop != nullptr && is_serving && !has_sender_list) {
      drops_.record_drop(*drop, state_, farm_, now);
    }
    has_unmetered_drops_ |= !is_serving && std::holds_alternative<FramesDropped>(event);
    records.push_back({entry.unix_time, std::move(event)});
  }
  if (!records.empty()) output_.append_to_ledger(first_record_index, records);
}

void CommittedState::record_report(const ReceiverReport& report, TimePoint now) {
  if (view_filter_.record_report(report, now)) views_.mark_changed(report.receiver_id);
}

void CommittedState::forget_receiver(ReceiverId receiver_id) {
  farm_.forget_receiver(receiver_id, state_.get_receiver(receiver_id).removal_position);
  drops_.forget_receiver(receiver_id);
  views_.forget_receiver(receiver_id);
}

void CommittedState::advance_time(TimePoint now, std::chrono::microseconds unix_time) {
  meter_.advance_time(now);
  while (const auto id = view_filter_.take_unanswered_receiver(now)) views_.mark_changed(*id);
  if (std::exchange(has_unmetered_drops_, false))
    drops_.restore_drops(state_, farm_, now, unix_time);
}

ClusterState decode_snapshot(ByteView snapshot) {
  auto state = decode_stored<ClusterState>(snapshot, "the snapshot");
  if (std::exchange(state.format_version, kStateFormatVersion) < 5) index_open_attempts(state);
  return state;
}

CommandBatch decode_entry(ByteView entry) {
  return decode_stored<CommandBatch>(entry, "a log entry");
}

Effects apply_to_copy(ClusterState& state, ByteView entry) {
  Effects effects;
  const auto batch = decode_entry(entry);
  for (const Command& command : batch.commands) {
    apply_command(state, command, effects, batch.format_version);
  }
  state.operator_state.record_entry_time(batch.unix_time);
  return effects;
}

void apply_without_effects(ClusterState& state, std::span<const ByteView> entries) {
  for (const ByteView entry : entries) apply_to_copy(state, entry);
}

Bytes CommittedState::create_snapshot() {
  snapshot_encoder_.emplace(state_);
  // A reallocation would copy the whole snapshot in one step. Unused pages cost no memory.
  constexpr std::size_t kReservedBytesPerFrame = 512;
  Bytes snapshot;
  snapshot.reserve(kReservedBytesPerFrame * state_.frames.size());
  return snapshot;
}

bool CommittedState::extend_snapshot(Bytes& snapshot) {
  const bool is_complete = snapshot_encoder_.value().append_slice(snapshot);
  if (is_complete) snapshot_encoder_.reset();
  return is_complete;
}

void CommittedState::restore_snapshot(ByteView snapshot) {
  snapshot_encoder_.reset();
  const ClusterState previous = std::exchange(state_, decode_snapshot(snapshot));
  const auto get_name = [](const SenderRecord& sender) { return sender.profile.name; };
  if (!std::ranges::equal(previous.senders, state_.senders, {}, get_name, get_name)) drops_ = {};
  stream_.clear_backlog();
  farm_.get_save_history().clear_saves();
  has_unmetered_drops_ = true;
  view_filter_.forget_changes();
  views_.discard_parts();
  views_.mark_all_changed();
  for (std::uint32_t index = 0; index < state_.receivers.size(); ++index) {
    const ReceiverId id{index};
    if (state_.get_receiver(id).removal_position != farm_.get_receiver(id).removal_position) {
      forget_receiver(id);
    }
  }
  output_.append_to_ledger(state_.record_count, {});
}

}  // namespace tfb
