#include "sender/sent_frame_index.h"

namespace tfb {

SentFrameIndex::SentFrameIndex(const HistorySummary& summary) : summary_(summary) {
  const auto& frames = summary.unreleased_frames;
  for (auto frame = frames.begin(); frame != frames.end();
       frame = frames.upper_bound({frame->first.run_id, kMaxFrameId})) {
    run_ids_.emplace(summary.run_catalog.get_series_id(frame->first.run_id), frame->first.run_id);
  }
}

std::optional<FrameKey> SentFrameIndex::find_key(FrameKey stamped_key) const {
  const RunCatalog& catalog = summary_.run_catalog;
  if (const FrameKey key = catalog.resolve_key(stamped_key); contains_frame(key)) return key;
  // An inherited frame keeps the key of its save, and a restored run lacks its boundary.
  const auto [begin, end] = run_ids_.equal_range(catalog.get_series_id(stamped_key.run_id));
  for (auto entry = begin; entry != end; ++entry) {
    if (const FrameKey key{entry->second, stamped_key.frame_id}; contains_frame(key)) return key;
  }
  return std::nullopt;
}

}  // namespace tfb
