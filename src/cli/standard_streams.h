// Keeps the exit status and the node's files independent of the state of the standard streams.
#pragma once

#include <string_view>

namespace tfb {

// Occupies the descriptors of closed streams, or a data file would get one, and the log with it.
void reserve_standard_descriptors();
// Writes to standard error. The text is discarded if that is closed, full, or blocked for 1 s.
void print_diagnostic(std::string_view text);

}  // namespace tfb
