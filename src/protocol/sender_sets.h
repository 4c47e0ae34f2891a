#pragma once

#include <vector>

#include "protocol/ids.h"

namespace tfb {

// Maps each frame id of a run to the senders of which that frame has a piece. An empty list means
// that they are forgotten.
struct SenderSets {
  // It ends before the next span.
  struct Span {
    bool operator==(const Span&) const = default;

    FrameId first_frame_id = 0;
    std::uint32_t list_index = 0;
  };

  struct Part {
    FrameRange range;
    const std::vector<SenderId>* senders = nullptr;  // Valid until the sets change.
  };

  // All frames have `senders`.
  static SenderSets create_uniform(const std::vector<SenderId>& senders);

  bool operator==(const SenderSets&) const = default;
  bool is_empty() const { return spans.empty(); }
  bool is_well_formed() const;

  // These require a span.
  const std::vector<SenderId>& get_senders(FrameId frame_id) const;
  std::vector<Part> split_range(FrameRange range) const;
  // The frames in `ranges`, which are ascending and disjoint, get their senders from `source`.
  void replace_ranges(const std::vector<FrameRange>& ranges, const SenderSets& source);
  // The same for all frames whose senders `source` has not forgotten.
  void replace_known_ranges(const SenderSets& source);

  std::vector<Span> spans;                   // Ascending, from frame id 0.
  std::vector<std::vector<SenderId>> lists;  // Each is ascending, and differs from the others.
};

}  // namespace tfb
