#pragma once

#include <set>

#include "protocol/ledger_record.h"
#include "protocol/tuning.h"

namespace tfb {

// Recognizes the decisions about frames that have lost an attempt. Those are the slowest frames, so
// their decisions wait for no round. See journal/revocation.md.
class RetryTracker {
 public:
  // Returns true for a revocation, and for the save of its frame.
  bool record_event(const LedgerEvent& event) {
    if (const auto* revocation = std::get_if<AttemptRevoked>(&event)) {
      if (revocation->cause == RevocationCause::kFrameDropped) return false;
      if (keys_.size() >= static_cast<std::size_t>(kRetryBurstCount)) keys_.erase(keys_.begin());
      keys_.insert(revocation->key);
      return true;
    }
    const auto* save = std::get_if<FrameSaved>(&event);
    return save != nullptr && keys_.erase(save->key) > 0;
  }

 private:
  std::set<FrameKey> keys_;  // Those of dropped frames stay until newer ones displace them.
};

}  // namespace tfb
