// The plan file of docs/development/emulators.md.
#pragma once

#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

namespace tfb {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct PlannedRun {
  std::uint64_t run_id = 0;
  std::uint64_t first_frame_id = 0;
  std::uint64_t frame_count = 0;
  double start_s = 0;
  std::vector<std::uint32_t> excluded_senders;

  bool includes_sender(std::uint32_t sender_index) const;
};

struct SenderGroup {
  std::uint32_t count = 0;
  double piece_bytes = 0;
  double piece_size_sigma = 0;
  double empty_fraction = 0;
  double delay_ms = 0;
  double jitter_ms = 0;
  std::uint64_t ring_bytes = 0;  // 0: the region is not a ring.
  bool may_be_excluded = false;  // It has auto_exclude_after_s.
  bool supplies_checksum = false;
};

struct ReceiverGroup {
  std::uint32_t count = 0;
  double processing_time_s = 0;
  double processing_time_sigma = 0;
  double tail_fraction = 0;
  double tail_factor = 1;
  std::uint32_t worker_count = 1;
};

enum class PlannedAction : std::uint8_t {
  kSetSpeed,
  kSetLuminosity,
  kOmitPieces,
  kSkipPieces,
  kDuplicatePieces,
  kDelayPieces,
  kPublishStrayPiece,
  kCrashOnFrame,
};

struct PlannedEvent {
  PlannedAction action{};
  double at_s = 0;
  double end_s = kInfinity;
  std::uint32_t first_index = 0;
  std::uint32_t last_index = UINT32_MAX;
  double factor = 1;
  double ramp_s = 0;
  double fraction = 1;
  double delay_ms = 0;
  double jitter_ms = 0;
  std::uint64_t frame_id = 0;

  bool targets_node(PlannedAction expected_action, std::uint32_t index) const {
    return action == expected_action && index >= first_index && index <= last_index;
  }
  bool is_active(double time_s) const { return time_s >= at_s && time_s < end_s; }
};

struct Plan {
  std::uint64_t seed = 0;
  double frame_period_ms = 0;
  double frame_size_sigma = 0;
  std::vector<PlannedRun> runs;
  std::vector<SenderGroup> sender_groups;
  std::vector<ReceiverGroup> receiver_groups;
  std::vector<PlannedEvent> events;

  std::uint32_t get_sender_count() const;
  // These throw std::runtime_error if the index is out of range.
  const SenderGroup& get_sender_group(std::uint32_t sender_index) const;
  const ReceiverGroup& get_receiver_group(std::uint32_t receiver_index) const;
};

// Throws std::exception with the key and the cause.
Plan parse_plan(std::string_view text);

}  // namespace tfb
