// A range command applies the transitions of its frames one by one. Each frame has its own position
// and ledger record, and one that a rule forbids does not affect the others.
#pragma once

#include "scheduler/state/command.h"

namespace tfb {

// Replaces the adjacent commands of a frame group by a range command with the same effect.
std::vector<Command> pack_ranges(std::vector<Command> commands);
// Returns no command unless `command` is a range command.
std::vector<Command> expand_range(const Command& command);

}  // namespace tfb
