// The output of `tfb events`: joins, failovers, commands and the leader's observations.
#pragma once

#include "operator/client/ledger_session.h"
#include "operator/format/json.h"

namespace tfb {

// The newest `limit` events between the filter's times, newest first. Equal events of several nodes
// that follow each other within a second are one event.
Json describe_events(LedgerSession& ledger, const NodeDirectory& nodes, RecordFilter filter,
                     std::size_t limit);
std::string format_events(const Json& report);

// The types of the records that are events.
RecordTypeMask get_event_types();
// One event for each of `records`, which are consecutive events, with the exported record.
Json describe_each_event(LedgerSession& ledger, const NodeDirectory& nodes,
                         const std::vector<IndexedRecord>& records);

}  // namespace tfb
