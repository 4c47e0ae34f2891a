#include "receiver/view_journal.h"

#include "base/check.h"
#include "base/codec.h"
#include "upgrade/version3_receiver_journal.h"

namespace tfb {

ViewJournal::ViewJournal(std::span<std::uint8_t> memory,
                         const std::vector<StoredSlot>& stored_slots)
    : has_memory_(!memory.empty()), records_(memory) {
  for (const RecordJournal::Segment& segment : records_.read_segments()) {
    auto record = read_version3_receiver_journal(segment.front(), stored_slots);
    if (!record) record = decode_record<ReceiverJournalRecord>(segment.front());
    if (record) record_ = std::move(*record);
  }
}

void ViewJournal::write_record(ReceiverJournalRecord record) {
  if (record == record_) return;
  record_ = std::move(record);
  check_invariant(!has_memory_ || records_.begin_segment(encode_record(record_)),
                  "the receiver's record fits its journal");
}

}  // namespace tfb
