// The slots whose state the scheduler has to act on.
#pragma once

#include "receiver/slot_table.h"

namespace tfb {

// Without forecasts. `output` gives the progress of the assemblies.
std::vector<SlotReport> create_slot_reports(const SlotTable& table, ReceiverOutput& output);
std::size_t count_slot_reports(const SlotTable& table);

}  // namespace tfb
