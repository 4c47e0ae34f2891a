// The runs of which a frame can still reach a receiver's workers.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace tfb {

// A run is open while it is active, or has a frame that is not released.
struct OpenRun {
  bool operator==(const OpenRun&) const = default;

  RunId run_id = 0;
  // Indexed by piece id. Without a value, they are those of the receiver's cluster file.
  std::optional<std::vector<std::string>> sender_names;
};

// What a receiver tells its workers. Stored format.
struct RunTable {
  bool operator==(const RunTable&) const = default;
  const OpenRun* find_run(RunId run_id) const {
    const auto run = std::ranges::find(open_runs, run_id, &OpenRun::run_id);
    return run == open_runs.end() ? nullptr : &*run;
  }

  std::vector<OpenRun> open_runs;
  bool is_complete = false;               // Every other run has ended.
  std::vector<std::string> sender_names;  // Of the receiver's cluster file.
};

std::uint64_t compute_names_checksum(const std::vector<std::string>& sender_names);

}  // namespace tfb
