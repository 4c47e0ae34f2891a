#include "sender/overdue_backlog.h"

namespace tfb {
namespace {

// The other half is for a leader that has not yet dropped the frames of a window that timed out.
constexpr std::size_t kMaxReportedCount = kMinStartedFrameLimit / 2;

}  // namespace

void OverdueBacklog::begin_pass(bool is_repeat, TimePoint now) {
  next_key_ = FrameKey{};
  is_repeat_ = is_repeat;
  pass_time_ = now;
  reported_.clear();
}

std::vector<FrameKey> OverdueBacklog::take_pieces(std::size_t max_count,
                                                  const std::function<bool(FrameKey)>& is_reported,
                                                  TimePoint now) {
  if (!next_key_) return {};
  if (std::erase_if(reported_, [&](FrameKey key) { return !undecided_.contains(key); }) > 0)
    progress_time_ = now;
  // The leader ignores some pieces, such as those of stray ids. They must not block the others.
  if (now - progress_time_ >= timeout_) reported_.clear();
  std::vector<FrameKey> keys;
  auto entry = undecided_.lower_bound(*next_key_);
  for (std::size_t count = 0; entry != undecided_.end(); ++entry) {
    if (!is_overdue(entry->second)) continue;
    if (++count > max_count || reported_.size() == kMaxReportedCount) break;
    if (!is_reported(entry->first)) continue;
    keys.push_back(entry->first);
    reported_.push_back(entry->first);
    progress_time_ = now;
  }
  next_key_ = entry == undecided_.end() ? std::nullopt : std::optional(entry->first);
  return keys;
}

}  // namespace tfb
