// The export format of ledger records. docs/reference/ledger.md lists the fields.
#pragma once

#include "ledger/query.h"
#include "operator/format/json.h"
#include "operator/format/node_directory.h"

namespace tfb {

// Everything but the senders.
Json describe_run(const RunInfo& run);
Json describe_record(const IndexedRecord& entry, const NodeDirectory& nodes);
Json describe_gap(RecordRange gap);

// The members that a frame_too_large drop adds.
Json describe_frame_size(const FrameSize& size, const NodeDirectory& nodes);

}  // namespace tfb
