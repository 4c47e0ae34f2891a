// What senders and receivers remember of the committed log, across their restarts. It shows when
// the replicas' logs have lost decisions, and restores them. Stored format: see base/codec.h.
#pragma once

#include "base/bytes.h"
#include "protocol/ledger_record.h"
#include "protocol/outcome_ranges.h"
#include "protocol/run_catalog.h"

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
  static constexpr std::size_t kVersion2FieldCount = 6;

  // For orphaned_frames[index]. A record of an earlier version has no lost_positions.
  LogPosition get_lost_position(std::size_t index) const {
    return index < lost_positions.size() ? lost_positions[index] : journal_position;
  }

  LogPosition position = 0;  // The highest that the node has acted on.
  bool is_stored = false;    // It is from the file of an earlier process, which may be old.
  // A sender's journal has every decision after it. For a receiver, it is the lowest of
  // lost_positions, or 0.
  LogPosition journal_position = 0;
  std::vector<KnownFrame> frames;  // A receiver's, at `position`, like the next two.
  std::vector<KnownFrame> backups;
  // Saved under lost decisions and absent from the log. The receiver delivers them by itself.
  std::vector<FrameKey> orphaned_frames;
  std::vector<FrameKey> conflicting_frames;  // Those of orphaned_frames that it must not deliver.
  // For each of orphaned_frames, the position of the last view that listed it.
  std::vector<LogPosition> lost_positions;
  std::uint64_t copy_token = 0;  // Of a receiver's view at `position`.
};

// A saved frame that is not released.
struct OwnedFrame {
  ReceiverId receiver_id{};
  std::uint64_t payload_bytes = 0;
  std::uint64_t frame_bytes = 0;  // With the pieces' padding, or 0 if that is unknown.
};

using OwnedFrames = std::map<FrameKey, OwnedFrame>;

// `frame_bytes` applies if `event` is a frame's first save.
inline void update_owned_frames(const LedgerEvent& event, OwnedFrames& frames,
                                std::uint64_t frame_bytes = 0) {
  if (const auto* save = std::get_if<FrameSaved>(&event)) {
    OwnedFrame& frame = frames.try_emplace(frames.end(), save->key)->second;
    frame = {save->receiver_id, save->payload_bytes, std::max(frame.frame_bytes, frame_bytes)};
  } else if (const auto* release = std::get_if<FrameReleased>(&event)) {
    frames.erase(release->key);
  }
}

// Release 0.2.0 wrote version 2, like its state. No release wrote version 1.
inline constexpr std::uint32_t kJournalCheckpointVersion = 3;

struct JournalCheckpoint {
  static constexpr std::size_t kVersion2FieldCount = 3;
  static constexpr std::size_t kMaxFrameCount = 4096;

  LogPosition position = 0;
  RunInfo run;
  OutcomeRanges outcomes;
  std::uint32_t format_version = kJournalCheckpointVersion;  // Also of the segment's Decisions.
  RunId open_run_id = 0;                                     // As in Decisions.
  RunCatalog run_catalog;
  std::vector<RunInfo> earlier_runs;  // The latest that the sender has seen, oldest first.
  OwnedFrames unreleased_frames;      // The lowest kMaxFrameCount.
  bool is_end_provisional = false;    // Of `run`.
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
