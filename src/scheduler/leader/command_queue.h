#pragma once

#include <deque>

#include "scheduler/state/command.h"

namespace tfb {

// The proposed commands that wait for a log entry.
class CommandQueue {
 public:
  explicit CommandQueue(Duration batch_period) : batch_period_(batch_period) {}

  void add_command(const Command& command, TimePoint now);
  std::size_t get_size() const { return commands_.size(); }
  // The index of the next command, among all commands of the term.
  std::size_t get_end_index() const { return taken_command_count_ + commands_.size(); }
  // The commands from `first_index` up to get_end_index will share one entry.
  void group_commands(std::size_t first_index) {
    groups_.emplace_back(first_index, get_end_index());
  }
  // The latest command belongs to the retry of a frame.
  void mark_retry_command() { has_retry_command_ = true; }
  bool has_retry_command() const { return has_retry_command_; }
  // kNever while the queue is empty.
  TimePoint get_submit_time() const { return submit_time_; }
  // Exceeds `max_count` only to complete a group.
  std::vector<Command> take_commands(std::size_t max_count);

 private:
  Duration batch_period_;
  std::deque<Command> commands_;
  std::size_t taken_command_count_ = 0;
  std::deque<std::pair<std::size_t, std::size_t>> groups_;  // The first and the end index of each.
  bool has_retry_command_ = false;
  TimePoint submit_time_ = kNever;
};

}  // namespace tfb
