// The names of enumerators in the output of operator commands.
#pragma once

#include <string>

#include "protocol/ledger_record.h"

namespace tfb {

// kSaved and the drop reasons.
std::vector<Outcome> list_frame_outcomes();

// Empty for Attribution::kNone.
std::string get_name(Attribution attribution);
std::string get_name(RunState state);
std::string get_name(RevocationCause cause);
std::string get_name(BackupDiscardCause cause);
std::string get_name(ReturnCause cause);
std::string get_name(ReleaseResult result);
std::string get_name(NodeCondition condition);
// The `type` of an exported record.
std::string get_type_name(const LedgerEvent& event);

}  // namespace tfb
