// Identifies a state of the log among those of all logs that have continued one copy.
#pragma once

#include <vector>

#include "protocol/ids.h"

namespace tfb {

// A term starts above the positions of any earlier log, even one that a recovery cut short.
inline constexpr unsigned kTermPositionShift = 36;

// Only one log writes an epoch, so its positions never repeat. Format versions 1 to 3 have epoch 0.
struct LogPoint {
  static constexpr bool kIsPositional = true;
  bool operator==(const LogPoint&) const = default;

  // True if the positions order the two points. In epoch 0, they do only within a term.
  bool is_comparable_to(LogPoint other) const;

  EpochId epoch_id{};
  LogPosition position = 0;
};

// The high bits of an EpochId identify its branch: the epochs of one log between two recoveries.
// Only a recovery forks a log, so the positions order the points of one branch. Branch 0 is
// unknown, and each epoch of format version 4 has a random branch of its own.
inline constexpr unsigned kBranchShift = 36;
constexpr std::uint64_t get_branch_id(EpochId epoch_id) {
  return to_integer(epoch_id) >> kBranchShift;
}

// A prefix of each of several epochs. Beyond kMaxEpochCount, the first added epoch is merged into
// its branch. Beyond as many branches, the first added one is removed.
struct PointSet {
  static constexpr std::size_t kMaxEpochCount = 1024;

  const LogPoint* find_last_point(LogPoint point_of_epoch) const;
  bool contains_point(LogPoint point) const;
  // Also adds the earlier points of its epoch.
  void add_point(LogPoint point);
  void add_points(const PointSet& other);

  std::vector<LogPoint> last_points;
  std::vector<LogPoint> branch_ends;  // The highest merged point of each branch.
};

// The epochs of one log. The `position` of each method is that log's latest.
struct Lineage {
  void begin_epoch(EpochId next_epoch_id, LogPosition position);
  // For epoch 0, the caller may also know the gaps.
  bool contains_point(LogPoint point, LogPosition position) const;
  LogPoint get_point(LogPosition earlier_position) const;
  PointSet list_points(LogPosition position) const;

  EpochId epoch_id{};
  PointSet earlier_points;            // Ascending, without epoch 0.
  LogPosition version3_position = 0;  // The end of epoch 0.
  PointSet restored_points;           // Of other logs, whose summaries have extended this one.
};

}  // namespace tfb
