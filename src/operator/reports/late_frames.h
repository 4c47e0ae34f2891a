// The frames that a log has adopted outside their run, or after an outcome of their ids.
#pragma once

#include "operator/client/ledger_session.h"
#include "operator/format/json.h"

namespace tfb {

using LateFrames = std::map<FrameId, std::optional<ReleaseResult>>;  // Empty until the release.

LateFrames read_late_frames(LedgerSession& ledger, RunId run_id);
Json describe_late_frames(const LateFrames& frames);
// Returns one line, or nothing if `description` is empty.
std::string format_late_frames(const Json& description);

}  // namespace tfb
