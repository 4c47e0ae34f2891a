// The load, as pure functions of the plan. Every process computes the same values.
#pragma once

#include <optional>

#include "emulator/plan.h"
#include "tfb/frame_view.h"

namespace tfb {

struct PlannedFrame {
  const PlannedRun* run = nullptr;
  std::uint64_t frame_id = 0;
  double nominal_time_s = 0;
  double size_factor = 1;
};

// A piece is the bytes of unique_word, followed by its sender's pattern from pattern_word_index.
struct PieceContent {
  std::uint64_t size_bytes = 0;
  std::uint64_t unique_word = 0;
  std::uint64_t pattern_word_index = 0;
};

// `frame_id` may be outside the run.
PlannedFrame get_planned_frame(const Plan& plan, const PlannedRun& run, std::uint64_t frame_id);
PieceContent get_piece_content(const Plan& plan, const PlannedFrame& frame,
                               std::uint32_t sender_index);
double get_due_time_s(const Plan& plan, const PlannedFrame& frame, std::uint32_t sender_index);
// True if an event with `action` selects this piece.
bool is_piece_selected(const Plan& plan, PlannedAction action, const PlannedFrame& frame,
                       std::uint32_t sender_index);

// An upper bound on the part of the sender's pattern that any piece uses.
std::uint64_t get_pattern_bytes(const Plan& plan, std::uint32_t sender_index);
void fill_pattern(const Plan& plan, std::uint32_t sender_index, std::span<std::uint8_t> pattern);
// Counts the pieces that are missing, unexpected, or wrong in size or in any byte.
std::uint32_t count_invalid_pieces(const Plan& plan, const FrameView& frame);

// Returns when a frame acquired at start_s is done, or kInfinity if reconstruction stalls for ever.
double get_finish_time_s(const Plan& plan, std::uint32_t receiver_index, const FrameView& frame,
                         double start_s);

}  // namespace tfb
