#include "scheduler/distribution/committed_state.h"

#include <fmt/core.h>

#include <stdexcept>

#include "base/codec.h"

namespace tfb {

namespace {

template <typename Stored>
Stored decode_stored(ByteView bytes, const char* description) {
  std::uint32_t version = 0;
  const bool is_supported =
      Decoder(bytes).read_value(version) && version >= 1 && version <= kStateFormatVersion;
  auto stored = is_supported ? decode<Stored>(bytes, version) : std::nullopt;
  if (!stored) {
    throw std::runtime_error(
        fmt::format("cannot decode {} with format_version={}: expected version 1 to {}",
                    description, version, kStateFormatVersion));
  }
  stored->format_version = kStateFormatVersion;
  return std::move(*stored);
}

}  // namespace

CommittedState::CommittedState(FarmMonitor& farm, const Timing& timing, ReplicaOutput& output)
    : farm_(farm), output_(output), stream_(state_, timing, output), views_(state_, output) {}

void CommittedState::apply_entry(ByteView bytes, bool is_serving, TimePoint now) {
  const auto entry = decode_stored<CommandBatch>(bytes, "a log entry");
  const std::uint64_t first_record_index = state_.record_count;
  Effects effects;
  for (const Command& command : entry.commands) {
    apply_command(state_, command, effects);
    if (const auto* probe = std::get_if<ProbeReceiver>(&command); probe != nullptr && is_serving) {
      farm_.record_probe(probe->receiver_id, now);
    }
  }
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
  farm_.record_position(state_.position, now);
  const bool is_new_term = std::ranges::any_of(entry.commands, [](const Command& command) {
    return std::holds_alternative<BeginTerm>(command);
  });
  farm_.get_save_history().record_entry(entry.unix_time, is_new_term, now);
  for (const ReceiverId receiver_id : effects.changed_receivers) views_.mark_changed(receiver_id);
  std::vector<LedgerRecord> records;
  for (LedgerEvent& event : effects.events) {
    meter_.record_event(event);
    if (const auto* registration = std::get_if<SenderRegistered>(&event)) {
      farm_.record_sender_registration(registration->sender_id, now);
    }
    if (const auto* save = std::get_if<FrameSaved>(&event); save != nullptr && !save->is_copy) {
      farm_.get_save_history().record_save(save->receiver_id);
    }
    if (const auto* assigned = std::get_if<FrameAssigned>(&event)) {
      stream_.record_wire_time(
          farm_.get_declared_wire_time(assigned->receiver_id, assigned->frame_bytes));
    }
    if (const auto* drop = std::get_if<FramesDropped>(&event);
        drop != nullptr && is_serving && !has_sender_list) {
      drops_.record_drop(*drop, state_, farm_, now);
    }
    records.push_back({entry.unix_time, std::move(event)});
  }
  if (!records.empty()) output_.append_to_ledger(first_record_index, records);
}

ClusterState decode_snapshot(ByteView snapshot) {
  return decode_stored<ClusterState>(snapshot, "the snapshot");
}

Effects apply_to_copy(ClusterState& state, ByteView entry) {
  Effects effects;
  for (const Command& command : decode_stored<CommandBatch>(entry, "a log entry").commands) {
    apply_command(state, command, effects);
  }
  return effects;
}

void apply_without_effects(ClusterState& state, std::span<const ByteView> entries) {
  for (const ByteView entry : entries) apply_to_copy(state, entry);
}

Bytes CommittedState::create_snapshot() const { return encode(state_); }

void CommittedState::restore_snapshot(ByteView snapshot) {
  const ClusterState previous = std::exchange(state_, decode_snapshot(snapshot));
  const auto get_name = [](const SenderRecord& sender) { return sender.profile.name; };
  if (!std::ranges::equal(previous.senders, state_.senders, {}, get_name, get_name)) drops_ = {};
  stream_.clear_backlog();
  farm_.get_save_history().clear_saves();
  views_.mark_all_changed();
  output_.append_to_ledger(state_.record_count, {});
}

}  // namespace tfb
