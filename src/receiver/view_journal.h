#pragma once

#include <algorithm>

#include "base/codec.h"
#include "base/record_journal.h"
#include "protocol/messages.h"

namespace tfb {

// The latest view that a receiver has acted on. Record each before acting on it.
class ViewJournal {
 public:
  explicit ViewJournal(std::span<std::uint8_t> memory) : records_(memory) {
    for (const RecordJournal::Segment& records : records_.read_segments()) {
      auto knowledge = decode<NodeKnowledge>(records.front());
      if (!knowledge) knowledge = decode<NodeKnowledge>(records.front(), 2);
      // A record may end before lost_positions or copy_token.
      Bytes record(records.front().begin(), records.front().end());
      for (int added_field_count = 0; !knowledge && added_field_count < 2; ++added_field_count) {
        record.push_back(0);
        knowledge = decode<NodeKnowledge>(record);
      }
      knowledge_ = knowledge.value_or(knowledge_);
    }
    knowledge_.is_stored = true;
  }

  // Returns the saved frames that `view` may omit only because a recovery has lost decisions.
  std::vector<FrameKey> find_orphaned_frames(const ReceiverView& view) const {
    std::vector<FrameKey> keys = knowledge_.orphaned_frames;
    for (const KnownFrame& frame : knowledge_.frames) {
      if (frame.is_saved && knowledge_.position <= view.gap_end_position) keys.push_back(frame.key);
    }
    // An orphaned frame that the log takes back is listed as saved, and is no conflict. Any other
    // listed frame with its key is of another run, or is one whose save the log has lost.
    for (const ListedFrame& frame : view.frames) {
      if (frame.is_saved && !is_conflicting(view, frame.key)) std::erase(keys, frame.key);
    }
    return keys;
  }

  void record_view(const ReceiverView& view, std::vector<FrameKey> orphaned_frames) {
    std::vector<FrameKey> conflicting_frames = orphaned_frames;
    std::erase_if(conflicting_frames, [&](FrameKey key) { return !is_conflicting(view, key); });
    std::vector<LogPosition> lost_positions(orphaned_frames.size());
    std::ranges::transform(orphaned_frames, lost_positions.begin(),
                           [&](FrameKey key) { return find_lost_position(key); });
    const LogPosition min_position = lost_positions.empty() ? 0 : std::ranges::min(lost_positions);
    knowledge_ = {.position = view.position,
                  .journal_position = min_position,
                  .orphaned_frames = std::move(orphaned_frames),
                  .conflicting_frames = std::move(conflicting_frames),
                  .lost_positions = std::move(lost_positions),
                  .copy_token = view.copy_token};
    for (const ListedFrame& frame : view.frames) {
      knowledge_.frames.push_back(
          {frame.key, frame.is_saved, frame.frame_bytes, frame.attempt != AttemptId{}});
    }
    for (const ListedFrame& backup : view.backups) {
      // The backups of one frame are adjacent, and the journal has room for one of each.
      if (!knowledge_.backups.empty() && knowledge_.backups.back().key == backup.key) continue;
      knowledge_.backups.push_back({backup.key, backup.is_saved, backup.frame_bytes});
    }
    records_.begin_segment(encode(knowledge_));
  }

  const NodeKnowledge& get_knowledge() const { return knowledge_; }

 private:
  // A conflict is permanent, even if a later view omits it.
  bool is_conflicting(const ReceiverView& view, FrameKey key) const {
    return std::ranges::count(view.conflicting_frames, key) > 0 ||
           std::ranges::count(knowledge_.conflicting_frames, key) > 0;
  }

  // Later subscriptions present it, so that a replica can tell which runs began after the frame.
  LogPosition find_lost_position(FrameKey key) const {
    const std::vector<FrameKey>& keys = knowledge_.orphaned_frames;
    const auto entry = std::ranges::find(keys, key);
    const LogPosition position =
        entry != keys.end() ? knowledge_.get_lost_position(entry - keys.begin()) : 0;
    return position != 0 ? position : knowledge_.position;
  }

  RecordJournal records_;
  NodeKnowledge knowledge_;
};

}  // namespace tfb
