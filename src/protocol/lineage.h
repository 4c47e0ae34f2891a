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

// A prefix of each of several epochs. Beyond kMaxEpochCount, the first added epoch is removed.
struct PointSet {
  static constexpr std::size_t kMaxEpochCount = 1024;

  const LogPoint* find_last_point(LogPoint point_of_epoch) const;
  bool contains_point(LogPoint point) const;
  // Also adds the earlier points of its epoch.
  void add_point(LogPoint point);
  void add_points(const PointSet& other);

  std::vector<LogPoint> last_points;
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
