#pragma once

#include <vector>

#include "protocol/ledger_record.h"

namespace tfb {

// One window for all receivers whose attempts keep failing while others succeed. They may share a
// bottleneck that nobody has declared, and each of their attempts may be wasted. A save opens the
// window by one receiver and a failure closes it by one, so it limits them only while most of their
// attempts fail. See journal/path-isolation.md.
class FailureWindow {
 public:
  // Call whenever `has_attempt` may have changed.
  void update_receiver(ReceiverId receiver_id, bool has_attempt);
  // Call these before the update that ends the attempt. One that has cost its frame counts twice.
  void record_failure(ReceiverId receiver_id, bool is_frame_dropped);
  void record_save(ReceiverId receiver_id);
  void record_event(const LedgerEvent& event);

  // True if the receiver is in the window, and that has no room for another.
  bool is_full(ReceiverId receiver_id) const;

 private:
  struct Entry {
    bool is_failing() const;

    int failure_balance = 0;  // Its failures less its saves, within bounds.
    bool has_attempt = false;
    std::uint64_t start_save_count = 0;  // save_count_ when has_attempt became true.
  };

  std::size_t get_max_open_count() const;
  Entry& get_entry(ReceiverId receiver_id);
  void set_entry(Entry& entry, const Entry& value);

  std::vector<Entry> entries_;  // Indexed by ReceiverId.
  std::uint64_t save_count_ = 0;
  std::size_t failing_count_ = 0;
  std::size_t open_count_ = 0;  // Of the failing receivers, those with an attempt.
  std::size_t max_open_count_ = 0;
};

}  // namespace tfb
