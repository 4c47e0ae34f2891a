#pragma once

#include "protocol/ledger_record.h"

namespace tfb::simulation {

// The name of its type, and its fields in declaration order.
std::string describe_event(const LedgerEvent& event);

}  // namespace tfb::simulation
