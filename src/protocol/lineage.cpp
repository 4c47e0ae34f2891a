#include "protocol/lineage.h"

#include <algorithm>

namespace tfb {
namespace {

auto* find_branch_end(auto& branch_ends, LogPoint point) {
  const auto end = std::ranges::find_if(branch_ends, [&](LogPoint other) {
    return get_branch_id(other.epoch_id) == get_branch_id(point.epoch_id);
  });
  return end == branch_ends.end() ? nullptr : &*end;
}

void extend_branch(std::vector<LogPoint>& branch_ends, LogPoint point) {
  if (get_branch_id(point.epoch_id) == 0) return;
  if (LogPoint* end = find_branch_end(branch_ends, point)) {
    if (point.position > end->position) *end = point;
    return;
  }
  if (branch_ends.size() >= PointSet::kMaxEpochCount) branch_ends.erase(branch_ends.begin());
  branch_ends.push_back(point);
}

}  // namespace

bool LogPoint::is_comparable_to(LogPoint other) const {
  return epoch_id == other.epoch_id &&
         (epoch_id != EpochId{} ||
          position >> kTermPositionShift == other.position >> kTermPositionShift);
}

const LogPoint* PointSet::find_last_point(LogPoint point_of_epoch) const {
  const auto last = std::find_if(last_points.rbegin(), last_points.rend(), [&](LogPoint point) {
    return point.is_comparable_to(point_of_epoch);
  });
  return last == last_points.rend() ? nullptr : &*last;
}

bool PointSet::contains_point(LogPoint point) const {
  const LogPoint* last = find_last_point(point);
  if (last != nullptr && point.position <= last->position) return true;
  const LogPoint* end = find_branch_end(branch_ends, point);
  return end != nullptr && point.position <= end->position;
}

void PointSet::add_point(LogPoint point) {
  // Also if its branch has it, so that find_last_point finds it.
  if (const LogPoint* last = find_last_point(point); last && point.position <= last->position)
    return;
  std::erase_if(last_points, [&](LogPoint last) { return last.is_comparable_to(point); });
  if (last_points.size() >= kMaxEpochCount) {
    extend_branch(branch_ends, last_points.front());
    last_points.erase(last_points.begin());
  }
  last_points.push_back(point);
}

void PointSet::add_points(const PointSet& other) {
  for (const LogPoint end : other.branch_ends) extend_branch(branch_ends, end);
  for (const LogPoint point : other.last_points) add_point(point);
}

void Lineage::begin_epoch(EpochId next_epoch_id, LogPosition position) {
  if (epoch_id == EpochId{}) {
    version3_position = position;
  } else {
    earlier_points.add_point({epoch_id, position});
  }
  epoch_id = next_epoch_id;
}

bool Lineage::contains_point(LogPoint point, LogPosition position) const {
  if (point.epoch_id == epoch_id) return point.position <= position;
  if (point.epoch_id == EpochId{}) return point.position <= version3_position;
  return earlier_points.contains_point(point);
}

// A position of a removed epoch counts as one of the oldest that is left.
LogPoint Lineage::get_point(LogPosition earlier_position) const {
  if (earlier_position <= version3_position) return {EpochId{}, earlier_position};
  const std::vector<LogPoint>& ends = earlier_points.last_points;
  const auto end = std::ranges::lower_bound(ends, earlier_position, {}, &LogPoint::position);
  return {end == ends.end() ? epoch_id : end->epoch_id, earlier_position};
}

PointSet Lineage::list_points(LogPosition position) const {
  PointSet points = earlier_points;
  if (version3_position != 0) points.add_point({EpochId{}, version3_position});
  points.add_point({epoch_id, position});
  return points;
}

}  // namespace tfb
