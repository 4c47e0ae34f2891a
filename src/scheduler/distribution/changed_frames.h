#pragma once

#include <span>

#include "scheduler/state/command.h"

namespace tfb {

// The frames whose entries in the views an applied `command` can have changed. `events` are its
// own. Returns nullopt if it can have changed any entry of its changed receivers.
std::optional<std::vector<FrameKey>> list_changed_frames(const Command& command,
                                                         std::span<const LedgerEvent> events);

}  // namespace tfb
