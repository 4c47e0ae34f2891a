// The output of `tfb frames`.
#pragma once

#include "operator/client/ledger_session.h"
#include "operator/format/json.h"

namespace tfb {

struct FrameSelection {
  RecordFilter filter;  // Its frames and times are set.
  std::string outcome;  // An outcome's name, "dropped", or empty for all.
  std::size_t limit = 0;
  bool selects_oldest = false;  // Which records the limit keeps.
};

// One entry for each saved frame and for each range of dropped frames, by frame id.
Json describe_outcomes(LedgerSession& ledger, const NodeDirectory& nodes,
                       const FrameSelection& selection);
std::string format_outcomes(const Json& report);

// Every record about one frame. Throws OperatorError if there is none.
Json describe_frame_history(LedgerSession& ledger, const NodeDirectory& nodes, FrameKey key);
std::string format_frame_history(const Json& history);

}  // namespace tfb
