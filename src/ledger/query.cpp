#include "ledger/query.h"

namespace tfb {

RecordTypeMask get_type_mask(const LedgerRecord& record) {
  const auto* release = std::get_if<FrameReleased>(&record.event);
  const auto* save = std::get_if<FrameSaved>(&record.event);
  RecordTypeMask mask = 0;
  if (release != nullptr && release->result != ReleaseResult::kReconstructed)
    mask |= kUnreconstructedRelease;
  if ((release != nullptr && release->is_late) || (save != nullptr && save->is_late))
    mask |= kLateFrameRecord;
  return mask != 0 ? mask : RecordTypeMask{1} << record.event.index();
}

std::optional<RunFrames> get_record_frames(const LedgerRecord& record) {
  return std::visit(
      [](const auto& event) -> std::optional<RunFrames> {
        if constexpr (requires { event.key; }) {
          return RunFrames{event.key.run_id, {event.key.frame_id, event.key.frame_id}};
        } else if constexpr (requires { event.range; }) {
          return RunFrames{event.run_id, event.range};
        } else {
          return std::nullopt;
        }
      },
      record.event);
}

bool has_overlap(const RunFrames& left, const RunFrames& right) {
  return left.run_id == right.run_id && left.range.first <= right.range.last &&
         right.range.first <= left.range.last;
}

bool matches_filter(const RecordFilter& filter, const LedgerRecord& record) {
  if ((filter.types & get_type_mask(record)) == 0 || record.unix_time < filter.min_unix_time ||
      record.unix_time > filter.max_unix_time) {
    return false;
  }
  if (!filter.frames) return true;
  const auto frames = get_record_frames(record);
  return frames && has_overlap(*frames, *filter.frames);
}

}  // namespace tfb
