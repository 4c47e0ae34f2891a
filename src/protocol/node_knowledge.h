// What senders and receivers remember of the committed log, across their restarts. It shows when
// the replicas' logs have lost decisions, and restores them. Stored format: do not change a field.
#pragma once

#include "base/bytes.h"
#include "protocol/outcome_ranges.h"
#include "protocol/registration.h"

namespace tfb {

// The sizes of the nodes' journals. A sender's has 8 to 16 s of decisions at 357 Hz.
inline constexpr std::size_t kSenderJournalBytes = 640 << 10;
inline constexpr std::size_t kReceiverJournalBytes = 24 << 10;

struct KnownFrame {
  FrameKey key;
  bool is_saved = false;
  std::uint64_t frame_bytes = 0;
  bool has_open_attempt = false;
};

struct NodeKnowledge {
  LogPosition position = 0;          // The highest that the node has acted on.
  bool is_stored = false;            // It is from the file of an earlier process, which may be old.
  LogPosition journal_position = 0;  // A sender's journal has every decision after it.
  std::vector<KnownFrame> frames;    // A receiver's, at `position`, like the next two.
  std::vector<KnownFrame> backups;
  // Saved under lost decisions and absent from the log. The receiver delivers them by itself.
  std::vector<FrameKey> orphaned_frames;
};

struct JournalCheckpoint {
  LogPosition position = 0;
  RunInfo run;
  OutcomeRanges outcomes;
};

struct JournalSegment {
  JournalCheckpoint checkpoint;
  Bytes decisions;  // The encoded Decisions that follow the checkpoint. Some may be repeated.
};

struct JournalRequest {};

// A sender's answer to a JournalRequest.
struct JournalReport {
  LogPosition position = 0;
  std::vector<JournalSegment> segments;
};

}  // namespace tfb
