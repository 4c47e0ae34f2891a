#pragma once

#include <map>

#include "protocol/ledger_record.h"

namespace tfb {

// What the ledger has about one frame that the state no longer lists.
struct ReleaseEvidence {
  bool has_outcome = false;
  // Of each release as reconstructed or failed; 0 for one without a digest. The other results do
  // not show that a worker has had the frame.
  std::vector<FrameDigest> released_digests;
  std::vector<AttemptId> backup_attempts;
};

// The leader's query of its ledger. The environment passes it the records, and returns it.
struct ReleaseLookup {
  enum class Coverage : std::uint8_t {
    kComplete,
    kArchived,    // The oldest records are absent.
    kDamaged,     // Any record may be absent.
    kUnavailable  // Repeat the lookup later.
  };

  // Ignores an event that is not about `frames`.
  void add_event(const LedgerEvent& event);

  LogPosition position = 0;        // Identifies the lookup.
  std::uint64_t record_count = 0;  // At `position`.
  std::map<FrameKey, ReleaseEvidence> frames;
  Coverage coverage = Coverage::kComplete;
};

}  // namespace tfb
