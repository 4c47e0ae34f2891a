// What the sender and receiver state machines exchange with the piece transport.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/backup_origin.h"
#include "protocol/extent.h"

namespace tfb {

// Identifies a published piece in the sender's buffer until the piece is released.
enum class PieceHandle : std::uint64_t {};

// One piece to push for one attempt.
struct Transfer {
  AttemptId attempt{};
  FrameKey key;
  ReceiverId receiver_id{};
  Incarnation receiver_incarnation{};
  PieceHandle piece{};
  std::uint64_t frame_bytes = 0;    // Sum of the aligned sizes of the frame's pieces.
  TimePoint publish_time;           // Of this piece. Older pieces are sent first.
  std::uint64_t payload_bytes = 0;  // frame_bytes without the padding; 0 if unknown.
};

// A receiver that serves its copy of a saved frame.
struct CopySource {
  std::string name;
  std::string address;  // HOST:PORT.
  // It stands for the RunUid of runs that have none, also in the names of their backups. Only a log
  // that began with format version 3 or has passed through it has one; otherwise it is 0.
  std::uint64_t copy_token = 0;
};

// One frame to build in one slot.
struct Assembly {
  AttemptId attempt{};
  FrameKey key;
  SlotIndex slot_index = 0;
  std::uint64_t frame_bytes = 0;  // Sum of the aligned sizes of the frame's pieces.
  std::vector<SenderId> senders;  // Ascending.
  bool is_incomplete = false;     // A sender is down: no piece is overdue until resume_assembly.
  // The id that each of `senders` had in the frame's run. Empty if those are the present ids.
  std::vector<SenderId> piece_ids;
  std::optional<CopySource> source;  // Empty: the senders push their pieces.
  bool is_saved = false;  // It copies a saved frame, of which a sender may lack its piece.
  RunUid run_uid{};
  FrameDigest frame_digest{};       // The log's, or 0.
  BackupOrigin origin;              // Only for a backup.
  std::uint64_t payload_bytes = 0;  // frame_bytes without the padding; 0 if unknown.
  Extent extent;                    // Only for a slot of a receiver with buffer_bytes.
};

struct AssemblyProgress {
  std::uint64_t received_bytes = 0;
  std::vector<SenderId> missing_senders;  // Those without a complete, verified piece.
  std::vector<SenderId> overdue_senders;  // Those whose next byte is overdue; ascending.
  bool exceeds_declared_rate = false;     // Grants have shown that the link is faster.
  // While a piece is overdue: the missing ones that have begun and are on time; ascending.
  std::vector<SenderId> progressing_senders;
};

// The location of one verified piece in its slot.
struct PieceLocation {
  SenderId sender_id{};
  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;  // XXH3-64 of the payload.
};

}  // namespace tfb
