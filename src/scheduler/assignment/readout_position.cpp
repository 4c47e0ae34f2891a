#include "scheduler/assignment/readout_position.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tfb {

namespace {

constexpr FrameId kUsualGapFactor = 4;
// The median of this many steps is not that of a single jump. Nor are two equal steps.
constexpr std::size_t kMinStepCount = 3;

// From the last steps between the ascending `frame_ids`, if there are enough.
std::optional<FrameId> estimate_gap(std::span<const FrameId> frame_ids) {
  std::vector<FrameId> steps;
  for (std::size_t index = frame_ids.size();
       index > 1 && steps.size() < ReadoutPosition::kConfirmationCount; --index) {
    steps.push_back(frame_ids[index - 1] - frame_ids[index - 2]);
  }
  const bool is_regular = steps.size() == 2 && steps[0] == steps[1];
  if (steps.size() < kMinStepCount && !is_regular) return std::nullopt;
  std::ranges::sort(steps);
  return kUsualGapFactor *
         std::min(steps[(steps.size() - 1) / 2], kMaxFrameId / (2 * kUsualGapFactor));
}

bool are_near(FrameId left, FrameId right) {
  return std::max(left, right) - std::min(left, right) <= ReadoutPosition::kOutlierDistance;
}

}  // namespace

ReadoutPosition::ReadoutPosition(Duration drop_age, std::span<const FrameId> earlier_ids)
    : drop_age_(drop_age) {
  const auto last_ids = earlier_ids.last(std::min(earlier_ids.size(), kConfirmationCount + 1));
  earlier_ids_.assign(last_ids.begin(), last_ids.end());
  for (const FrameId frame_id : last_ids) add_recent_id(frame_id);
}

void ReadoutPosition::set_start(FrameId frame_id) {
  passed_id_ = frame_id;
  confirmed_count_ = 0;
  for (const Arrival& arrival : std::exchange(arrivals_, {})) {
    if (arrival.frame_id >= frame_id) add_arrival(arrival);
  }
}

void ReadoutPosition::record_frame(FrameId frame_id, TimePoint publish_time, TimePoint now) {
  if (frame_id < passed_id_ || frame_id == get_newest_frame_id()) return;
  // The senders report an overdue frame after later ones, which is no return to lower ids.
  auto first_later = arrivals_.end();
  if (publish_time != kLongAgo && now - publish_time >= drop_age_) {
    for (; first_later != arrivals_.begin() && first_later[-1].frame_id > frame_id &&
           first_later[-1].publish_time > publish_time;
         --first_later) {
      if (arrivals_.end() - first_later == kConfirmationCount) return;
    }
  }
  const std::vector<Arrival> later_arrivals(first_later, arrivals_.end());
  add_recent_id(frame_id);
  add_arrival({frame_id, publish_time, now});
  for (const Arrival& later : later_arrivals) {
    add_recent_id(later.frame_id);
    add_arrival(later);
  }
}

void ReadoutPosition::add_recent_id(FrameId frame_id) {
  std::erase(recent_ids_, frame_id);
  if (recent_ids_.size() == kConfirmationCount) recent_ids_.erase(recent_ids_.begin());
  recent_ids_.push_back(frame_id);
}

void ReadoutPosition::add_arrival(const Arrival& arrival) {
  const FrameId frame_id = arrival.frame_id;
  while (!arrivals_.empty() && arrivals_.back().frame_id >= frame_id) arrivals_.pop_back();
  confirmed_count_ = std::min(confirmed_count_, arrivals_.size());
  const bool is_adjacent = !arrivals_.empty() && arrivals_.back().frame_id + 1 == frame_id;
  arrivals_.push_back(arrival);
  if (arrivals_.size() - confirmed_count_ >= kConfirmationCount) ++confirmed_count_;
  const FrameId gap = frame_id - get_end_frame_id();
  if (gap == 0 || (is_adjacent && gap <= kOutlierDistance)) confirmed_count_ = arrivals_.size();
}

FrameId ReadoutPosition::update_passed_frame_id(TimePoint now) {
  for (std::size_t index = 0;
       index < confirmed_count_ && now - arrivals_[index].time >= drop_age_;) {
    passed_id_ = std::max(passed_id_, arrivals_[index].frame_id);
    // The latest ones stay, for the position and the usual gap.
    if (confirmed_count_ > kConfirmationCount) {
      arrivals_.pop_front();
      --confirmed_count_;
    } else {
      ++index;
    }
  }
  return passed_id_;
}

FrameId ReadoutPosition::get_end_frame_id() const {
  if (confirmed_count_ == 0) return passed_id_;
  return std::max(passed_id_, arrivals_[confirmed_count_ - 1].frame_id + 1);
}

std::optional<FrameId> ReadoutPosition::find_anchor(
    const std::function<bool(FrameId)>& is_eligible) const {
  const auto is_isolated = [&](FrameId id) {
    return std::ranges::count_if(recent_ids_, std::bind_front(are_near, id)) == 1;
  };
  const bool is_sparse = std::ranges::all_of(recent_ids_, is_isolated);
  const auto anchor = std::find_if(recent_ids_.rbegin(), recent_ids_.rend(), [&](FrameId id) {
    return (is_sparse || !is_isolated(id)) && is_eligible(id);
  });
  return anchor == recent_ids_.rend() ? std::nullopt : std::optional(*anchor);
}

FrameId ReadoutPosition::find_recent_end() const {
  const std::optional<FrameId> anchor = find_anchor([](FrameId) { return true; });
  FrameId end = 0;
  for (const FrameId id : recent_ids_) {
    if (anchor && are_near(id, *anchor)) end = std::max(end, id + 1);
  }
  return end;
}

bool ReadoutPosition::is_latest_id_late() const {
  const auto is_higher = [&](FrameId id) { return id > recent_ids_.back(); };
  return 2 * std::ranges::count_if(recent_ids_, is_higher) > std::ptrdiff_t{kConfirmationCount};
}

std::optional<FrameId> ReadoutPosition::get_newest_frame_id() const {
  if (arrivals_.empty()) return std::nullopt;
  return arrivals_.back().frame_id;
}

TimePoint ReadoutPosition::get_first_arrival_time() const {
  return arrivals_.empty() ? kLongAgo : arrivals_.front().time;
}

FrameId ReadoutPosition::estimate_usual_gap() const {
  std::vector<FrameId> frame_ids = earlier_ids_;
  const std::size_t count = std::min(arrivals_.size(), kConfirmationCount + 1);
  for (std::size_t index = arrivals_.size() - count; index < arrivals_.size(); ++index) {
    frame_ids.push_back(arrivals_[index].frame_id);
  }
  return estimate_gap(frame_ids).value_or(kUsualGapFactor);
}

double ReadoutPosition::estimate_frame_rate_hz(Duration min_duration, TimePoint now) const {
  std::size_t frame_count = 0;
  TimePoint first_time = now - min_duration;
  for (const Arrival& arrival : arrivals_) {
    if (arrival.publish_time < now - drop_age_) continue;
    ++frame_count;
    first_time = std::min(first_time, arrival.publish_time);
  }
  return frame_count < 2 ? 0 : static_cast<double>(frame_count) / to_seconds(now - first_time);
}

}  // namespace tfb
