#include "emulator/workload.h"

#include <cmath>
#include <cstring>
#include <numbers>

#include "emulator/pattern.h"

namespace tfb {

namespace {

constexpr double kMaxDeviations = 4;

enum class Stream : std::uint8_t {
  kFrameSize,
  kPiece,
  kJitter,
  kPattern,
  kProcessing,
  kFirstEvent,
};

// SplitMix64, with a state that is derived from a list of keys.
class KeyedRandom {
 public:
  template <typename... Keys>
  explicit KeyedRandom(Keys... keys) {
    (add_key(static_cast<std::uint64_t>(keys)), ...);
  }

  std::uint64_t draw_word() {
    std::uint64_t word = state_ += 0x9E3779B97F4A7C15;
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9;
    word = (word ^ word >> 27) * 0x94D049BB133111EB;
    return word ^ word >> 31;
  }

  double draw_fraction() { return static_cast<double>(draw_word() >> 11) * 0x1p-53; }

  // The mean is 1.
  double draw_log_normal(double sigma) {
    if (sigma == 0) return 1;
    const double radius = std::sqrt(-2 * std::log(1 - draw_fraction()));
    const double normal = radius * std::cos(2 * std::numbers::pi * draw_fraction());
    return std::exp(sigma * (std::clamp(normal, -kMaxDeviations, kMaxDeviations) - sigma / 2));
  }

 private:
  void add_key(std::uint64_t key) {
    state_ ^= key;
    state_ = draw_word();
  }

  std::uint64_t state_ = 0;
};

// Returns the event's random numbers for this piece, if the event selects it.
std::optional<KeyedRandom> select_piece(const Plan& plan, const PlannedEvent& event,
                                        PlannedAction action, const PlannedFrame& frame,
                                        std::uint32_t sender_index) {
  if (!event.targets_node(action, sender_index) || !event.is_active(frame.nominal_time_s)) {
    return std::nullopt;
  }
  KeyedRandom random(plan.seed, Stream::kFirstEvent, &event - plan.events.data(), frame.run->run_id,
                     frame.frame_id, sender_index);
  return random.draw_fraction() < event.fraction ? std::optional(random) : std::nullopt;
}

double get_luminosity(const Plan& plan, double time_s) {
  double luminosity = 1;
  for (const PlannedEvent& event : plan.events) {
    if (event.action != PlannedAction::kSetLuminosity || !event.is_active(time_s)) continue;
    const double elapsed_s = time_s - event.at_s;
    const double progress = elapsed_s < event.ramp_s ? elapsed_s / event.ramp_s : 1;
    luminosity *= 1 + (event.factor - 1) * progress;
  }
  return luminosity;
}

// The most increases overlap when one of them begins.
double get_max_luminosity(const Plan& plan) {
  double max_luminosity = 1;
  for (const PlannedEvent& latest : plan.events) {
    double luminosity = 1;
    for (const PlannedEvent& event : plan.events) {
      if (event.action == PlannedAction::kSetLuminosity && event.is_active(latest.at_s)) {
        luminosity *= std::max(event.factor, 1.0);
      }
    }
    max_luminosity = std::max(max_luminosity, luminosity);
  }
  return max_luminosity;
}

// Pieces start anywhere in this many words, so that a sender reads from memory, as it does after
// DMA, and not from its cache.
std::uint64_t get_window_word_count(const Plan& plan, const SenderGroup& group) {
  const double window_bytes = std::min(64 * group.piece_bytes, 0x1p30 / plan.get_sender_count());
  return static_cast<std::uint64_t>(window_bytes) / sizeof(std::uint64_t) + 1;
}

std::uint64_t get_pattern_key(const Plan& plan, std::uint32_t sender_index) {
  return KeyedRandom(plan.seed, Stream::kPattern, sender_index).draw_word();
}

bool is_piece_valid(const Plan& plan, const PlannedFrame& frame, const PieceView& piece) {
  const PieceContent expected = get_piece_content(plan, frame, piece.sender_id);
  if (piece.payload.size() != expected.size_bytes) return false;
  if (piece.payload.empty()) return true;
  const std::size_t word_bytes = std::min(piece.payload.size(), sizeof(expected.unique_word));
  return std::memcmp(piece.payload.data(), &expected.unique_word, word_bytes) == 0 &&
         matches_pattern(get_pattern_key(plan, piece.sender_id), expected.pattern_word_index,
                         piece.payload.subspan(word_bytes));
}

}  // namespace

PlannedFrame get_planned_frame(const Plan& plan, const PlannedRun& run, std::uint64_t frame_id) {
  const auto frame_index = static_cast<double>(frame_id - run.first_frame_id);
  const double time_s = run.start_s + frame_index * plan.frame_period_ms / 1000;
  KeyedRandom random(plan.seed, Stream::kFrameSize, run.run_id, frame_id);
  return {&run, frame_id, time_s,
          random.draw_log_normal(plan.frame_size_sigma) * get_luminosity(plan, time_s)};
}

PieceContent get_piece_content(const Plan& plan, const PlannedFrame& frame,
                               std::uint32_t sender_index) {
  const SenderGroup& group = plan.get_sender_group(sender_index);
  KeyedRandom random(plan.seed, Stream::kPiece, frame.run->run_id, frame.frame_id, sender_index);
  if (random.draw_fraction() < group.empty_fraction) return {};
  const double size_bytes =
      group.piece_bytes * frame.size_factor * random.draw_log_normal(group.piece_size_sigma);
  return {static_cast<std::uint64_t>(size_bytes), random.draw_word(),
          random.draw_word() % get_window_word_count(plan, group)};
}

double get_due_time_s(const Plan& plan, const PlannedFrame& frame, std::uint32_t sender_index) {
  const SenderGroup& group = plan.get_sender_group(sender_index);
  KeyedRandom jitter(plan.seed, Stream::kJitter, frame.run->run_id, frame.frame_id, sender_index);
  double delay_ms = group.delay_ms + group.jitter_ms * jitter.draw_fraction();
  for (const PlannedEvent& event : plan.events) {
    if (auto random = select_piece(plan, event, PlannedAction::kDelayPieces, frame, sender_index)) {
      delay_ms += event.delay_ms + event.jitter_ms * random->draw_fraction();
    }
  }
  return frame.nominal_time_s + delay_ms / 1000;
}

bool is_piece_selected(const Plan& plan, PlannedAction action, const PlannedFrame& frame,
                       std::uint32_t sender_index) {
  return std::ranges::any_of(plan.events, [&](const PlannedEvent& event) {
    return select_piece(plan, event, action, frame, sender_index).has_value();
  });
}

std::uint64_t get_pattern_bytes(const Plan& plan, std::uint32_t sender_index) {
  const SenderGroup& group = plan.get_sender_group(sender_index);
  const double max_piece_bytes =
      group.piece_bytes * get_max_luminosity(plan) *
      std::exp(kMaxDeviations * (group.piece_size_sigma + plan.frame_size_sigma));
  return static_cast<std::uint64_t>(std::min(max_piece_bytes, 0x1p60)) +
         get_window_word_count(plan, group) * sizeof(std::uint64_t);
}

void fill_pattern(const Plan& plan, std::uint32_t sender_index, std::span<std::uint8_t> pattern) {
  write_pattern(get_pattern_key(plan, sender_index), pattern);
}

std::uint32_t count_invalid_pieces(const Plan& plan, const FrameView& frame) {
  const std::uint32_t sender_count = plan.get_sender_count();
  auto unexpected_count = static_cast<std::uint32_t>(frame.pieces.size());
  const auto run = std::ranges::find(plan.runs, frame.run_id, &PlannedRun::run_id);
  if (run == plan.runs.end()) return std::max(unexpected_count, 1U);
  const PlannedFrame planned = get_planned_frame(plan, *run, frame.frame_id);
  std::uint32_t invalid_count = 0;
  // Pieces are sorted by sender. One that is out of order counts as missing and as unexpected.
  auto next_piece = frame.pieces.begin();
  for (std::uint32_t sender_index = 0; sender_index < sender_count; ++sender_index) {
    if (!run->includes_sender(sender_index)) continue;
    while (next_piece != frame.pieces.end() && next_piece->sender_id < sender_index) ++next_piece;
    const bool has_piece =
        next_piece != frame.pieces.end() && next_piece->sender_id == sender_index;
    const PieceView* piece = has_piece ? &*next_piece : nullptr;
    // Only the ledger has the frame's set, so the checker compares the piece count.
    if (piece == nullptr && plan.get_sender_group(sender_index).may_be_excluded) continue;
    if (piece != nullptr) --unexpected_count;
    if (piece == nullptr || !is_piece_valid(plan, planned, *piece)) ++invalid_count;
  }
  return invalid_count + unexpected_count;
}

double get_finish_time_s(const Plan& plan, std::uint32_t receiver_index, const FrameView& frame,
                         double start_s) {
  const ReceiverGroup& group = plan.get_receiver_group(receiver_index);
  KeyedRandom random(plan.seed, Stream::kProcessing, frame.run_id, frame.frame_id, receiver_index);
  double work_s = group.processing_time_s / (1 + group.tail_fraction * (group.tail_factor - 1));
  work_s *= random.draw_log_normal(group.processing_time_sigma);
  if (random.draw_fraction() < group.tail_fraction) work_s *= group.tail_factor;

  // The speed is constant between the starts and ends of events.
  for (double time_s = start_s; time_s < kInfinity;) {
    double speed = 1;
    double change_s = kInfinity;
    for (const PlannedEvent& event : plan.events) {
      if (!event.targets_node(PlannedAction::kSetSpeed, receiver_index)) continue;
      if (event.is_active(time_s)) speed *= event.factor;
      const double boundary_s = time_s < event.at_s ? event.at_s : event.end_s;
      if (boundary_s > time_s) change_s = std::min(change_s, boundary_s);
    }
    if (speed > 0) {
      if (time_s + work_s / speed <= change_s) return time_s + work_s / speed;
      work_s -= (change_s - time_s) * speed;
    }
    time_s = change_s;
  }
  return kInfinity;
}

}  // namespace tfb
