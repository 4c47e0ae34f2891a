// Pieces that a sender discards, for which no dropped frame accounts.
#pragma once

#include <array>
#include <string_view>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

enum class DiscardCause : std::uint8_t {
  kDuplicate,   // Its frame already had a piece of this sender.
  kOutsideRun,  // A run was running, but the piece had another run id, or a frame id out of turn.
  kBeforeRun,   // The same, but the readouts had not yet reached the run's first frame.
  kCorrupt,     // Its descriptor was invalid, or its bytes changed after their first read.
  kCount
};

constexpr std::string_view get_name(DiscardCause cause) {
  constexpr std::string_view kNames[] = {"duplicate_piece", "outside_run", "before_run", "corrupt"};
  return kNames[to_integer(cause)];
}

using DiscardCounts = std::array<std::uint64_t, to_integer(DiscardCause::kCount)>;

struct DiscardTotal {
  std::uint64_t piece_count = 0;
  FrameKey latest_key;
};

// The totals of one sender incarnation in one run.
struct DiscardReport {
  SenderId sender_id{};
  Incarnation incarnation{};
  RunId run_id = 0;
  std::array<DiscardTotal, to_integer(DiscardCause::kCount)> totals{};
  bool is_discarding = false;  // Since the previous report, for a cause other than kCorrupt.
};

// A sender repeats its report this often, which bounds its ledger records.
inline constexpr Duration kDiscardReportPeriod = 500ms;

// The increase of one total.
struct PiecesDiscarded {
  static constexpr std::size_t kVersion3FieldCount = 5;

  // Requires is_ahead.
  FrameRange get_range() const {
    return {latest_key.frame_id + 1 - piece_count, latest_key.frame_id};
  }

  RunId run_id = 0;
  SenderId sender_id{};
  DiscardCause cause{};
  std::uint64_t piece_count = 0;
  FrameKey latest_key;
  // No total has these: the leader orders the discard of consecutive ids ahead of the other
  // readouts.
  bool is_ahead = false;
};

}  // namespace tfb
