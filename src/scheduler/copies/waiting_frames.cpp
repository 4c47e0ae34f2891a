#include "scheduler/copies/waiting_frames.h"

#include "scheduler/copies/copy_inventory.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxNamedSenderCount = 4;

// A holder can have several backups of one frame.
void add_holder_name(const ClusterState& state, ReceiverId id, std::vector<std::string>& names) {
  const std::string& name = state.get_receiver(id).profile.name;
  if (std::ranges::count(names, name) == 0) names.push_back(name);
}

std::vector<std::string> list_down_senders(const ClusterState& state, const FarmMonitor& farm,
                                           const std::vector<SenderId>& senders, TimePoint now) {
  std::vector<std::string> names;
  for (const SenderId id : senders) {
    if (names.size() == kMaxNamedSenderCount || farm.is_sender_up(id, now)) continue;
    names.push_back(state.senders.at(to_integer(id)).profile.name);
  }
  return names;
}

// `down_sender_names` are those of the frame's set.
WaitingFrame describe_wait(const ClusterState& state, const FarmMonitor& farm, FrameKey key,
                           const CopyList& copies,
                           const std::vector<std::string>& down_sender_names, TimePoint now) {
  const FrameRecord& frame = state.frames.at(key);
  WaitingFrame wait{.key = key,
                    .are_pieces_released = frame.copies.are_pieces_released,
                    .has_available_backup = copies.can_fetch_backup()};
  for (const BackupCopy& backup : copies.backups) {
    if (backup.state == BackupState::kUnreadable || backup.state == BackupState::kNotFound)
      continue;
    add_holder_name(state, backup.holder_id, wait.holder_names);
  }
  if (frame.receiver_id) wait.owner_name = state.get_receiver(*frame.receiver_id).profile.name;
  if (!frame.receiver_id && !(frame.is_requeued() && copies.awaits_holders())) {
    wait.cause = state.has_known_source(key) ? WaitCause::kSlot : WaitCause::kSenders;
  } else if (frame.receiver_id && !farm.is_receiver_up(state, *frame.receiver_id, now)) {
    wait.cause = WaitCause::kOwner;
    wait.down_node_names = {*wait.owner_name};
  } else if (frame.receiver_id && frame.attempt == AttemptId{}) {
    wait.cause = copies.slot_receiver_id ? WaitCause::kWorker : WaitCause::kTransfer;
  } else if (copies.awaits_holders()) {
    wait.cause = WaitCause::kHolders;
    for (const BackupCopy& backup : copies.backups) {
      add_holder_name(state, backup.holder_id, wait.down_node_names);
    }
    if (copies.pieces == PieceState::kSenderDown) {
      wait.down_node_names.insert(wait.down_node_names.end(), down_sender_names.begin(),
                                  down_sender_names.end());
    }
  } else if (copies.backups.empty() && frame.copies.unserved_attempt == frame.attempt) {
    wait.cause = WaitCause::kHolders;
    wait.down_node_names = frame.copies.retired_job_names;
  } else if (copies.backups.empty() && !down_sender_names.empty()) {
    wait.cause = WaitCause::kSenders;
    wait.down_node_names = down_sender_names;
  } else {
    wait.cause = WaitCause::kTransfer;
  }
  return wait;
}

}  // namespace

std::vector<WaitingFrame> list_waiting_frames(const ClusterState& state, const FarmMonitor& farm,
                                              TimePoint now) {
  std::map<const std::vector<SenderId>*, std::vector<std::string>> down_sender_names;
  const CopyInventory inventory(state, farm, now);
  std::vector<WaitingFrame> waits;
  for (const auto& [key, frame] : state.frames) {
    if (!frame.is_saved) continue;
    const std::vector<SenderId>& senders = state.get_senders(key);
    const auto [names, is_new] = down_sender_names.try_emplace(&senders);
    if (is_new) names->second = list_down_senders(state, farm, senders, now);
    waits.push_back(
        describe_wait(state, farm, key, inventory.list_copies(key), names->second, now));
  }
  std::stable_partition(waits.begin(), waits.end(),
                        [](const WaitingFrame& wait) { return wait.cause != WaitCause::kWorker; });
  return waits;
}

}  // namespace tfb
