#pragma once

#include <set>

#include "process.h"
#include "protocol/run_table.h"

namespace tfb::simulation {

// What one long-lived worker of a receiver concludes from the RunTable.
class RunEndChecker {
 public:
  void record_table(const RunTable& table) {
    table_ = table;
    std::erase_if(open_run_ids_, [&](RunId run_id) {
      if (!table.is_complete || table.find_run(run_id) != nullptr) return false;
      ended_run_ids_.insert(run_id);
      return true;
    });
  }
  // Returns false if the worker has been told that the run has ended.
  [[nodiscard]] bool record_delivery(const Host& host, FrameKey key) {
    require_property(table_.find_run(key.run_id) != nullptr,
                     "run end: {} delivers {}, whose run it has not published", host.get_name(),
                     key);
    open_run_ids_.insert(key.run_id);
    return ended_run_ids_.erase(key.run_id) == 0;
  }
  bool has_open_run() const { return !open_run_ids_.empty(); }
  const RunTable& get_table() const { return table_; }

 private:
  RunTable table_;
  std::set<RunId> open_run_ids_;
  std::set<RunId> ended_run_ids_;
};

}  // namespace tfb::simulation
