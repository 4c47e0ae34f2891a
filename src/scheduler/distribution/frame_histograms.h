#pragma once

#include "protocol/histogram.h"
#include "protocol/ledger_record.h"

namespace tfb {

inline FrameHistograms create_frame_histograms() {
  constexpr std::uint64_t kMinSizeBound = 1 << 10;
  constexpr std::uint64_t kMaxSizeBound = std::uint64_t{1} << 36;
  std::vector<double> size_bounds;
  for (std::uint64_t bound = kMinSizeBound; bound <= kMaxSizeBound; bound *= 2) {
    size_bounds.push_back(static_cast<double>(bound));
  }
  return {{{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2}},
          {std::move(size_bounds)}};
}

inline void add_saved_frame(const FrameSaved& save, FrameHistograms& histograms) {
  histograms.latency_s.add_value(to_seconds(save.age));
  histograms.size_bytes.add_value(static_cast<double>(save.payload_bytes));
}

}  // namespace tfb
