// Reads the record of a receiver's journal of format version 2 or 3.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "protocol/buffer_content.h"
#include "protocol/receiver_journal.h"

namespace tfb {

// Such a record has no digests, so it applies to each of `stored_slots` whose key it lists.
std::optional<ReceiverJournalRecord> read_version3_receiver_journal(
    ByteView bytes, const std::vector<StoredSlot>& stored_slots);

}  // namespace tfb
