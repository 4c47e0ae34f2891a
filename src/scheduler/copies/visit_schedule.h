#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// When to visit which frames. Urgent visits have a queue of their own, so that no number of
// periodic ones delays them.
class VisitSchedule {
 public:
  enum class Priority : std::uint8_t { kUrgent, kPeriodic };

  // A frame has one visit: that of the higher priority, or else the earlier.
  void add_visit(FrameKey key, Priority priority, TimePoint time) {
    const Visit visit{priority, time};
    if (const auto entry = visits_.find(key); entry != visits_.end() && entry->second <= visit)
      return;
    remove_visit(key);
    visits_.emplace(key, visit);
    queues_[to_integer(priority)].emplace(time, key);
  }
  void remove_visit(FrameKey key) {
    if (const auto entry = visits_.extract(key))
      queues_[to_integer(entry.mapped().first)].erase({entry.mapped().second, key});
  }
  // Returns the frame whose visit has been due for longest.
  std::optional<FrameKey> find_due_frame(Priority priority, TimePoint now) const {
    const auto& queue = queues_[to_integer(priority)];
    if (queue.empty() || queue.begin()->first > now) return std::nullopt;
    return queue.begin()->second;
  }

 private:
  using Visit = std::pair<Priority, TimePoint>;

  std::map<FrameKey, Visit> visits_;
  std::array<std::set<std::pair<TimePoint, FrameKey>>, 2> queues_;
};

}  // namespace tfb
