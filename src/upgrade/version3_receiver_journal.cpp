#include "upgrade/version3_receiver_journal.h"

#include <algorithm>

#include "base/codec.h"

namespace tfb {

struct Version3KnownFrame {
  FrameKey key;
  bool is_saved = false;
  std::uint64_t frame_bytes = 0;
  bool has_open_attempt = false;
};

struct Version3ReceiverRecord {
  static constexpr std::size_t kVersion2FieldCount = 6;

  LogPosition position = 0;
  bool is_stored = false;
  LogPosition journal_position = 0;
  std::vector<Version3KnownFrame> frames;
  std::vector<Version3KnownFrame> backups;
  std::vector<FrameKey> orphaned_frames;     // Saved under lost decisions.
  std::vector<FrameKey> conflicting_frames;  // Those of them whose ids another run has taken.
  std::vector<LogPosition> lost_positions;
  std::uint64_t copy_token = 0;
};

namespace {

// Any uid but 0, which the run that has taken the ids has.
constexpr RunUid kConflictingRunUid{1};

std::optional<Version3ReceiverRecord> decode_version3_record(ByteView bytes) {
  auto record = decode<Version3ReceiverRecord>(bytes, 2);
  // A record may end before lost_positions or copy_token.
  Bytes padded(bytes.begin(), bytes.end());
  for (; !record && padded.size() <= bytes.size() + 2; padded.push_back(0)) {
    record = decode<Version3ReceiverRecord>(padded, 3);
  }
  return record;
}

}  // namespace

std::optional<ReceiverJournalRecord> read_version3_receiver_journal(
    ByteView bytes, const std::vector<StoredSlot>& stored_slots) {
  const auto earlier = decode_version3_record(bytes);
  if (!earlier) return std::nullopt;
  ReceiverJournalRecord record{.point = {.position = earlier->position},
                               .copy_token = earlier->copy_token};
  for (const StoredSlot& stored : stored_slots) {
    JournaledSlot slot{stored.key, RunUid{}, stored.frame_digest};
    const auto listed = std::ranges::find(earlier->frames, stored.key, &Version3KnownFrame::key);
    if (std::ranges::count(earlier->conflicting_frames, stored.key) > 0) {
      slot.run_uid = kConflictingRunUid;
    } else if (std::ranges::count(earlier->orphaned_frames, stored.key) > 0) {
      slot.is_saved = true;
    } else if (listed != earlier->frames.end()) {
      slot.is_saved = listed->is_saved;
      slot.is_confirmed = true;
    } else {
      continue;
    }
    record.slots.push_back(slot);
  }
  for (const Version3KnownFrame& backup : earlier->backups) record.add_run({backup.key.run_id});
  return record;
}

}  // namespace tfb
