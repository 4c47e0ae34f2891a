#include "operator/reports/late_frames.h"

#include "operator/format/enum_names.h"
#include "operator/format/json_text.h"

namespace tfb {

LateFrames read_late_frames(LedgerSession& ledger, RunId run_id) {
  LateFrames frames;
  ledger.visit_records({kLateFrameRecord, RunFrames{run_id}}, [&](const IndexedRecord& entry) {
    if (const auto* release = std::get_if<FrameReleased>(&entry.record.event)) {
      frames[release->key.frame_id] = release->result;
    } else {
      frames[std::get<FrameSaved>(entry.record.event).key.frame_id].reset();
    }
    return true;
  });
  return frames;
}

Json describe_late_frames(const LateFrames& frames) {
  Json description = Json::array();
  for (const auto& [frame_id, result] : frames) {
    description.push_back(
        {{"frame_id", frame_id}, {"state", result ? get_name(*result) : "pending"}});
  }
  return description;
}

std::string format_late_frames(const Json& description) {
  std::string text;
  for (const Json& frame : description) {
    text += (text.empty() ? "Late frames, not in the total: " : ", ") +
            fill_template("{frame_id} ({state})", frame);
  }
  return text.empty() ? text : text + "\n";
}

}  // namespace tfb
