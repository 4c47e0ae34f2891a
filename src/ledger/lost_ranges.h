// An empty file FIRST-END.lost says that every replica was asked for those records in vain.
#pragma once

#include <filesystem>

#include "ledger/query.h"

namespace tfb {

void mark_ranges_lost(const std::filesystem::path& directory,
                      const std::vector<RecordRange>& ranges);
// True if no start of the replica would fill the gap `range`.
bool is_range_lost(const std::filesystem::path& directory, RecordRange range);

}  // namespace tfb
