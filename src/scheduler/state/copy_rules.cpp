#include "scheduler/state/copy_rules.h"

#include <set>

namespace tfb {

namespace {

bool is_same_host(std::string_view first, std::string_view second) {
  return first == second && !first.empty() && first != "localhost" && first != "127.0.0.1" &&
         first != "::1" && first != "[::1]";
}

std::string_view get_copy_host(std::string_view copy_address) {
  return copy_address.substr(0, copy_address.rfind(':'));
}

bool count_every_backup(const BackupRecord& /*backup*/) { return true; }

}  // namespace

bool are_on_one_host(const ClusterState& state, ReceiverId first_id, ReceiverId second_id) {
  const ReceiverRecord& first = state.get_receiver(first_id);
  const ReceiverRecord& second = state.get_receiver(second_id);
  return first_id == second_id || is_same_host(first.host, second.host) ||
         is_same_host(get_copy_host(first.copy_address), get_copy_host(second.copy_address));
}

bool is_registered_on_same_host(const ReceiverRecord& receiver,
                                const RegisterReceiver& registration) {
  return receiver.host == registration.host &&
         get_copy_host(receiver.copy_address) == get_copy_host(registration.copy_address);
}

bool has_slot_on_owner_host(const ClusterState& state, const FrameRecord& frame) {
  return frame.receiver_id && frame.attempt == AttemptId{} &&
         frame.copies.slot_position >= state.get_receiver(*frame.receiver_id).host_position;
}

bool has_copies_on_two_hosts(const ClusterState& state, const FrameRecord& frame,
                             const BackupFilter& is_counted, bool counts_slot) {
  std::vector<ReceiverId> receiver_ids;
  if (counts_slot && has_slot_on_owner_host(state, frame))
    receiver_ids.push_back(*frame.receiver_id);
  for (const BackupRecord& backup : frame.copies.backups) {
    if (!backup.is_saved || !is_counted(backup)) continue;
    for (const ReceiverId id : receiver_ids) {
      if (!are_on_one_host(state, id, backup.holder_id)) return true;
    }
    receiver_ids.push_back(backup.holder_id);
  }
  return false;
}

bool can_release_pieces(const ClusterState& state, const ReleasePieces& command) {
  const FrameRecord& frame = state.frames.at(command.key);
  if (command.cause == PieceReleaseCause::kPieceMissing ||
      has_copies_on_two_hosts(state, frame, count_every_backup)) {
    return true;
  }
  const std::vector<BackupRecord>& backups = frame.copies.backups;
  const auto saved = std::ranges::find_if(backups, [&](const BackupRecord& backup) {
    return backup.is_saved && backup.holder_id != frame.get_primary_id();
  });
  return command.cause == PieceReleaseCause::kSenderFull && saved != backups.end() &&
         std::ranges::binary_search(state.get_senders(command.key), command.sender_id) &&
         std::ranges::all_of(backups, [&](const BackupRecord& backup) {
           return are_on_one_host(state, backup.holder_id, saved->holder_id);
         });
}

bool can_discard_backup(const ClusterState& state, const FrameRecord& frame,
                        const BackupRecord& discarded, BackupDiscardCause cause) {
  const auto remains = [&](const BackupRecord& backup) {
    return backup.attempt != discarded.attempt;
  };
  if (cause == BackupDiscardCause::kDisplaced)
    return has_copies_on_two_hosts(state, frame, remains);
  if (!discarded.is_saved || cause != BackupDiscardCause::kReplaced) return true;
  std::set<ReceiverId> holder_ids;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (backup.is_saved && remains(backup)) holder_ids.insert(backup.holder_id);
  }
  return holder_ids.size() >= 2 && (has_copies_on_two_hosts(state, frame, remains) ||
                                    !has_copies_on_two_hosts(state, frame, count_every_backup));
}

}  // namespace tfb
