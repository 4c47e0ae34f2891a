#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// The committed saves of the last kBalanceWindow, from which a new leader continues that window. A
// replica that replays the log has them too, because their intervals come from the entries' labels.
class SaveHistory {
 public:
  struct Save {
    TimePoint time;
    ReceiverId receiver_id{};
  };

  // Call before the entry's saves. The labels of different terms are from different clocks.
  void record_entry(std::chrono::microseconds unix_time, bool is_new_term, TimePoint now);
  // The label of the latest entry, or 0.
  std::chrono::duration<double> get_entry_unix_time() const { return unix_time_; }
  void record_save(ReceiverId receiver_id);
  // Call if entries are skipped.
  void clear_saves() { saves_.clear(); }
  // Oldest first. The latest entry counts as committed when this replica applied it.
  std::vector<Save> list_saves() const;

 private:
  std::deque<Save> saves_;  // With times like log_time_.
  // These three are of the latest entry. log_time_ is the sum of the intervals between entries.
  TimePoint log_time_;
  TimePoint apply_time_;
  std::chrono::duration<double> unix_time_{};
};

}  // namespace tfb
