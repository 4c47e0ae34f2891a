#include "scheduler/leader/command_queue.h"

#include <algorithm>

#include "base/check.h"

namespace tfb {

namespace {

// Commands that no frame waits for share the entry of the next one that does.
bool is_urgent(const Command& command) {
  return !std::holds_alternative<ReleaseFrame>(command) &&
         !std::holds_alternative<ProbeReceiver>(command) &&
         !std::holds_alternative<ConditionObserved>(command);
}

}  // namespace

void CommandQueue::add_command(const Command& command, TimePoint now) {
  commands_.push_back(command);
  submit_time_ = std::min(submit_time_, is_urgent(command) ? now : now + batch_period_);
}

std::vector<Command> CommandQueue::take_commands(std::size_t max_count) {
  std::size_t end_index = taken_command_count_ + std::min(max_count, commands_.size());
  for (; !groups_.empty() && groups_.front().first < end_index; groups_.pop_front()) {
    end_index = std::max(end_index, groups_.front().second);
  }
  check_invariant(end_index <= get_end_index(), "a group has only queued commands");
  const auto end =
      commands_.begin() + static_cast<std::ptrdiff_t>(end_index - taken_command_count_);
  taken_command_count_ = end_index;
  std::vector<Command> commands(std::move_iterator(commands_.begin()), std::move_iterator(end));
  commands_.erase(commands_.begin(), end);
  if (commands_.empty()) submit_time_ = kNever;
  has_retry_command_ &= !commands_.empty();
  return commands;
}

}  // namespace tfb
