#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tfb {

// Counts values by the lowest upper bound that they do not exceed.
struct Histogram {
  void add_value(double value) {
    ++counts[std::ranges::lower_bound(upper_bounds, value) - upper_bounds.begin()];
    sum += value;
  }

  std::vector<double> upper_bounds;  // Ascending.
  // One for each bound, and a last one for higher values.
  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(upper_bounds.size() + 1);
  double sum = 0;
};

// Of the frames whose save a replica has applied since it caught up.
struct FrameHistograms {
  Histogram latency_s;
  Histogram size_bytes;
};

}  // namespace tfb
