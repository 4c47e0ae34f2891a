// The saved frames that are not yet released, by what they wait for.
#pragma once

#include "operator/format/json.h"
#include "protocol/waiting_frame.h"

namespace tfb {

Json describe_waiting_frames(const WaitReport& waits);
std::string format_waiting_frames(const Json& report);

// One entry for each cause. A frame that waits for a worker counts only if it is held too long.
Json summarize_waiting_frames(const WaitReport& waits);
std::string format_waiting_summary(const Json& summary);

}  // namespace tfb
