// What senders and receivers remember of the committed log, across their restarts. It shows when
// the replicas' logs have lost decisions, and restores them. Stored format: see base/codec.h.
#pragma once

#include "base/bytes.h"
#include "protocol/history_summary.h"
#include "protocol/ledger_record.h"
#include "protocol/outcome_ranges.h"
#include "protocol/run_catalog.h"

namespace tfb {

inline constexpr std::size_t kSenderJournalBytes = 640 << 10;  // Without the part for the slots.
// A summary may fill a third of the journal, with an unreleased frame and a range of releases for
// each slot of the farm.
constexpr std::size_t get_sender_journal_bytes(std::size_t farm_slot_count) {
  constexpr std::size_t kSummaryBytesPerSlot = 64;
  return kSenderJournalBytes + 3 * kSummaryBytesPerSlot * farm_slot_count;
}

struct NodeKnowledge {
  LogPoint get_point() const { return {epoch_id, position}; }

  LogPosition position = 0;  // The highest that the node has acted on.
  bool is_stored = false;    // It is from the file of an earlier process, which may be old.
  EpochId epoch_id{};        // Of `position`.
};

}  // namespace tfb
