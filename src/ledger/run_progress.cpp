#include "ledger/run_progress.h"

#include "base/overloaded.h"

namespace tfb {
namespace {

void add_frame(FrameTotals& totals, FrameId frame_id, std::uint64_t payload_bytes) {
  add_frames(totals.frames, {frame_id, frame_id});
  totals.payload_bytes += payload_bytes;
}

template <typename Key>
void merge_totals(std::map<Key, FrameTotals>& totals, const std::map<Key, FrameTotals>& other) {
  for (const auto& [key, addition] : other) {
    FrameTotals& sum = totals[key];
    for (const FrameRange& range : addition.frames) add_frames(sum.frames, range);
    sum.payload_bytes += addition.payload_bytes;
  }
}

}  // namespace

void add_record(RunProgress& progress, const LedgerRecord& record) {
  std::visit(Overloaded{[&](const FrameSaved& saved) {
                          if (saved.is_copy) return;
                          add_frame(progress.outcomes[Outcome::kSaved], saved.key.frame_id,
                                    saved.payload_bytes);
                        },
                        [&](const FramesDropped& dropped) {
                          add_frames(progress.outcomes[dropped.reason].frames, dropped.range);
                        },
                        [&](const FrameReleased& released) {
                          if (released.is_late) return;
                          add_frame(progress.releases[released.result], released.key.frame_id,
                                    released.payload_bytes);
                        },
                        [&](const FrameRecordsLost& loss) {
                          if (loss.outcome == Outcome::kSaved) {
                            add_frames(progress.outcomes[Outcome::kSaved].frames, loss.range);
                          }
                          add_frames(progress.releases[loss.result].frames, loss.range);
                        },
                        [](const auto&) {}},
             record.event);
}

void merge_progress(RunProgress& progress, const RunProgress& other) {
  merge_totals(progress.outcomes, other.outcomes);
  merge_totals(progress.releases, other.releases);
}

}  // namespace tfb
