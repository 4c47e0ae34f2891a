// Frozen: reads a sender's journal of format version 2 or 3. No release wrote version 1.
#pragma once

#include "base/record_journal.h"
#include "protocol/history_summary.h"

namespace tfb {

// Returns a summary without epochs, or nullopt if the segment's checkpoint is malformed. `previous`
// is that of the older segment, and `sender_names` are of the cluster file.
std::optional<HistorySummary> read_version3_segment(const RecordJournal::Segment& records,
                                                    const HistorySummary& previous,
                                                    const std::vector<std::string>& sender_names);

}  // namespace tfb
