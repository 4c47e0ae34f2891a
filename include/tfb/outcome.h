// What the system reports about a published piece.
#pragma once

#include <cstdint>
#include <string_view>

namespace tfb {

// The numeric values are part of the stored formats and of the C interface.
enum class Outcome : std::uint8_t {
  kSaved,  // The frame is complete on one receiver.
  // The frame is dropped. Each reason has its own value.
  kNoCredit,
  kMissingPiece,
  kSenderOverflow,
  kFrameTooLarge,
  kTransferTimeout,
  kSchedulerUnavailable,
  // The piece is rejected, whatever becomes of its frame. The ledger may drop that as kOutsideRun.
  kDuplicatePiece,  // The sender already had a piece, or a skip, for this frame.
  kOutsideRun,      // The run, the frame id or the sender is not part of an active run.
  // The part of the ledger that had the frame's outcome was archived or lost. Or the frame is
  // saved, and a restored buffer does not show whether it was built from this piece.
  kUnknown,
  kNoBandwidth,  // The frame is dropped: a link or a CPU cannot carry the load.
  kCount
};

constexpr bool is_drop(Outcome outcome) {
  return (outcome >= Outcome::kNoCredit && outcome <= Outcome::kSchedulerUnavailable) ||
         outcome == Outcome::kNoBandwidth;
}

constexpr std::string_view get_name(Outcome outcome) {
  constexpr std::string_view kNames[] = {
      "saved",           "no_credit",        "missing_piece",         "sender_overflow",
      "frame_too_large", "transfer_timeout", "scheduler_unavailable", "duplicate_piece",
      "outside_run",     "unknown",          "no_bandwidth"};
  return kNames[static_cast<std::uint8_t>(outcome)];
}

}  // namespace tfb
