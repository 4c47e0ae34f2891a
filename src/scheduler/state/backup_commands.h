// The commands that change the copies of a saved frame. An empty source_id means the senders.
#pragma once

#include "protocol/ledger_record.h"

namespace tfb {

// Opens an attempt that copies the frame into a file. It uses no slot, credit or turn.
struct AssignBackup {
  FrameKey key;
  ReceiverId holder_id{};
  std::optional<ReceiverId> source_id;
};

struct SaveBackup {
  static constexpr std::size_t kVersion3FieldCount = 2;

  FrameKey key;
  AttemptId attempt{};
  FrameDigest frame_digest{};
};

struct DiscardBackup {
  static constexpr std::size_t kVersion3FieldCount = 3;

  FrameKey key;
  AttemptId attempt{};
  BackupDiscardCause cause{};
  bool is_holder_down = false;  // With kReplaced. See ReceiverRecord::replacement_position.
};

// Sets BackupRecord::handover_address.
struct RelocateBackup {
  FrameKey key;
  AttemptId attempt{};
  std::string handover_address;
};

// The receiver's machine has lost the address that it registered.
struct ChangeCopyAddress {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::string copy_address;
};

enum class PieceReleaseCause : std::uint8_t {
  kBackedUp,
  kSenderFull,    // ReleasePieces::sender_id needs the space.
  kPieceMissing,  // The senders' copy is incomplete, so it is no copy.
  kCount
};

// The senders release the frame's pieces. From then on, receivers are the only sources.
struct ReleasePieces {
  static constexpr std::size_t kVersion3FieldCount = 1;

  FrameKey key;
  PieceReleaseCause cause{};
  SenderId sender_id{};
};

// Withdraws ReleasePieces for a sender that has learned of it late: the copies that justified it
// may be gone by then. The leader decides again.
struct RetainPieces {
  FrameKey key;
  SenderId sender_id{};
  LogPosition sender_position = 0;  // Of the status that has reported the piece.
};

// Replaces the owner's open attempt.
struct ChangeSource {
  FrameKey key;
  AttemptId attempt{};
  std::optional<ReceiverId> source_id;
};

// An operator records a frame as lost. No owner may have it in a slot.
struct AbandonFrame {
  static constexpr std::size_t kVersion3FieldCount = 2;

  FrameKey key;
  ReceiverId owner_id{};  // For the ledger: its owner, or else the retired one.
  // Of the owner's report that lacks the frame. A frame with an owner needs it or an open attempt.
  std::optional<LogPosition> view_position;
};

}  // namespace tfb
