#pragma once

#include <functional>
#include <set>

#include "protocol/release_lookup.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Answers the receivers' CopyClaims, for one term. docs/internals/consensus.md has the table of
// verdicts. Invariant: an unreleased copy gets kDelete only if the log has the release of that
// content, or has dropped its frame.
class ClaimArbiter {
 public:
  using ProposeCommand = std::function<bool(const Command&, TimePoint)>;

  // `state` is the leader's, before its BeginTerm.
  ClaimArbiter(const ClusterState& state, const FarmMonitor& farm, ProposeCommand propose_command,
               TimePoint now);

  void handle_report(const ReceiverReport& report, TimePoint now);
  void record_release(FrameKey key) { requested_claimants_.erase(key); }
  // Returns a query for the ledger. There is no other before its complete_lookup.
  std::optional<ReleaseLookup> take_lookup(LogPosition committed_position);
  void complete_lookup(const ReleaseLookup& lookup, TimePoint now);
  // True just after a restoration, while a running receiver may not have claimed its copies yet.
  bool awaits_claims(TimePoint now) const;

 private:
  using Claimants = std::map<FrameKey, std::set<ReceiverId>>;

  void decide_claims(const ReceiverReport& report, const ReleaseLookup& lookup, TimePoint now);
  // These return nullopt if a view will list the copy, or if the claim must wait.
  std::optional<CopyAction> decide_claim(const ReceiverReport& report, const CopyClaim& claim,
                                         const ReleaseLookup& lookup, TimePoint now);
  bool may_be_released(const CopyClaim& claim) const;
  std::optional<CopyAction> decide_by_ledger(const CopyClaim& claim,
                                             const ReleaseLookup& lookup) const;
  bool must_keep_owner(const AttachCopy& copy, TimePoint now) const;
  bool awaits_untried_receiver(const AttachCopy& copy, TimePoint now) const;
  bool blocks_move(const AttachCopy& copy, TimePoint now) const;
  void disown_unplaced_frames(const ReceiverReport& report, TimePoint now);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  ProposeCommand propose_command_;
  std::optional<TimePoint> restoration_time_;   // Set if the term follows one.
  Claimants waiting_claimants_;                 // For the next lookup.
  Claimants requested_claimants_;               // Of the open lookup, unless a release outdates it.
  LogPosition lookup_position_ = 0;             // Of the open lookup, or 0.
  std::optional<ReleaseLookup> unsent_lookup_;  // It waits for the commit of its position.
};

}  // namespace tfb
