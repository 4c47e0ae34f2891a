#pragma once

#include "base/record_journal.h"
#include "protocol/buffer_content.h"
#include "protocol/receiver_journal.h"

namespace tfb {

// Stores the latest ReceiverJournalRecord.
class ViewJournal {
 public:
  // `memory` is empty, or has at least get_receiver_journal_bytes.
  ViewJournal(std::span<std::uint8_t> memory, const std::vector<StoredSlot>& stored_slots);

  void write_record(ReceiverJournalRecord record);
  const ReceiverJournalRecord& get_record() const { return record_; }

 private:
  bool has_memory_;
  RecordJournal records_;
  ReceiverJournalRecord record_;
};

}  // namespace tfb
