#include "scheduler/distribution/view_entries.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/sender_lists.h"

namespace tfb {

namespace {

constexpr std::size_t kSenderIdsPerCost = 32;

void describe_extents(const ReceiverRecord& receiver, std::vector<ListedFrame>& frames) {
  if (receiver.extents.entries.empty() || frames.empty()) return;
  std::vector<std::pair<FrameKey, ListedFrame*>> index;
  index.reserve(frames.size());
  for (ListedFrame& frame : frames) index.emplace_back(frame.key, &frame);
  std::ranges::sort(index);
  for (const FrameExtent& entry : receiver.extents.entries) {
    const auto found = std::ranges::lower_bound(index, entry.key, {},
                                                [](const auto& element) { return element.first; });
    if (found != index.end() && found->first == entry.key) found->second->extent = entry.extent;
  }
}

}  // namespace

std::deque<FrameKey> ViewEntries::list_keys() const {
  const ReceiverRecord& receiver = state_.get_receiver(view_.receiver_id);
  std::deque<FrameKey> keys(receiver.frames.begin(), receiver.frames.end());
  keys.insert(keys.end(), receiver.backups.begin(), receiver.backups.end());
  for (const auto& [key, move] : state_.moves) {
    if (move.receiver_id == view_.receiver_id) keys.push_back(key);
  }
  return keys;
}

void ViewEntries::add_all_entries() {
  const ReceiverRecord& receiver = state_.get_receiver(view_.receiver_id);
  view_.frames.reserve(receiver.frames.size());
  auto entry = state_.frames.end();
  for (const FrameKey key : receiver.frames) {
    // The records of a group are adjacent.
    if (entry == state_.frames.end() || ++entry == state_.frames.end() || entry->first != key)
      entry = state_.frames.find(key);
    check_invariant(entry != state_.frames.end(), "a receiver's frame has a record");
    add_own_frame(key, entry->second);
  }
  for (const auto& [key, move] : state_.moves) add_moving_frame(key, state_.frames.at(key), move);
  for (const FrameKey key : receiver.backups) add_backups(key, state_.frames.at(key));
  complete_entries();
}

std::ptrdiff_t ViewEntries::add_entries(std::span<const FrameKey> keys, std::size_t max_cost) {
  auto key = keys.begin();
  for (; key != keys.end() && get_cost() < max_cost; ++key) {
    const FrameRecord* record = state_.find_frame(*key);
    if (record == nullptr) continue;
    if (record->receiver_id == view_.receiver_id) add_own_frame(*key, *record);
    if (const auto move = state_.moves.find(*key); move != state_.moves.end())
      add_moving_frame(*key, *record, move->second);
    add_backups(*key, *record);
  }
  complete_entries();
  return key - keys.begin();
}

std::size_t ViewEntries::get_cost() const {
  return view_.frames.size() + view_.backups.size() + sender_id_count_ / kSenderIdsPerCost;
}

ListedFrame ViewEntries::describe_frame(FrameKey key, const FrameRecord& record, AttemptId attempt,
                                        bool is_saved) const {
  return {.key = key,
          .attempt = attempt,
          .is_saved = is_saved,
          .frame_bytes = record.frame_bytes,
          .run_uid = state_.run_history.get_run_uid(key.run_id),
          .frame_digest = record.frame_digest,
          .payload_bytes = record.is_incomplete() ? 0 : record.payload_bytes};
}

void ViewEntries::describe_attempt(const FrameRecord& record, std::optional<ReceiverId> source_id,
                                   ListedFrame& frame) {
  frame.senders = state_.get_senders(frame.key);
  frame.piece_ids = state_.get_piece_ids(frame.key);
  sender_id_count_ += frame.senders.size() + frame.piece_ids.size();
  if (source_id) frame.source = state_.get_copy_source(frame.key, *source_id);
  frame.has_named_senders = !source_id && record.is_saved;
  if (!frame.has_named_senders || !view_.sender_names.empty()) return;
  for (const SenderRecord& sender : state_.senders)
    view_.sender_names.push_back(sender.profile.name);
}

void ViewEntries::add_own_frame(FrameKey key, const FrameRecord& record) {
  ListedFrame& frame =
      view_.frames.emplace_back(describe_frame(key, record, record.attempt, record.is_saved));
  frame.is_incomplete = record.is_incomplete();
  if (record.attempt != AttemptId{}) describe_attempt(record, record.copies.source_id, frame);
  const auto move = state_.moves.find(key);
  if (move != state_.moves.end()) {
    frame.fence = move->second.attempt;
    frame.leaves_spare_slot = move->second.leaves_spare_slot;
  }
  const auto deferral = state_.deferrals.find(key);
  if (deferral != state_.deferrals.end()) frame.fence = deferral->second;
  const auto failures = state_.failures.find(key);
  if (failures == state_.failures.end()) return;
  frame.is_quarantine_allowed = failures->second.is_quarantine_allowed;
  frame.delivery_counts = failures->second.counts;
  frame.has_exhausted_receiver = !failures->second.receivers.empty();
}

// The target of a move lists the frame as unsaved, so that it never offers an older copy of it.
void ViewEntries::add_moving_frame(FrameKey key, const FrameRecord& record, const FrameMove& move) {
  if (move.receiver_id != view_.receiver_id) return;
  ListedFrame& frame =
      view_.frames.emplace_back(describe_frame(key, record, move.attempt, /*is_saved=*/false));
  frame.fence = move.attempt;
  describe_attempt(record, move.source ? move.source->holder_id : record.receiver_id, frame);
}

void ViewEntries::add_backups(FrameKey key, const FrameRecord& record) {
  for (const BackupRecord& backup : record.copies.backups) {
    if (backup.holder_id != view_.receiver_id) continue;
    ListedFrame& frame =
        view_.backups.emplace_back(describe_frame(key, record, backup.attempt, backup.is_saved));
    if (!backup.is_saved) describe_attempt(record, backup.source_id, frame);
  }
}

void ViewEntries::complete_entries() {
  describe_extents(state_.get_receiver(view_.receiver_id), view_.frames);
  pack_sender_lists(view_.frames);
  pack_sender_lists(view_.backups);
}

}  // namespace tfb
