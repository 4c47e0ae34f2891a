#pragma once

#include <stdexcept>

#include "scheduler/distribution/leader_link.h"
#include "scheduler/state/state_slices.h"

namespace tfb {

// A majority of the replicas agrees on another state than this replica's. The process must exit.
class StateDivergedError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Of this replica's checksums.
struct StateCheckCounters {
  std::uint64_t confirmed_count = 0;  // A majority has the same.
  std::uint64_t mismatch_count = 0;   // A peer has another.
};

// Exchanges checksums of the committed state with the other replicas. The leader's has no more
// weight than a follower's. See journal/state-checksum.md.
class StateComparator {
 public:
  StateComparator(const ClusterState& state, const ConsensusOptions& options, ReplicaOutput& output)
      : state_(state), options_(options), output_(output), peer_checksums_(options.replica_count) {}

  // Call after `entry` has been applied to the state.
  void record_entry(EntryId entry);
  void receive_checksums(ReplicaIndex peer, StateChecksums message);
  void handle_peer_disconnect(ReplicaIndex peer) { receive_checksums(peer, {}); }
  // Call before a snapshot replaces the state.
  void cancel_checksum() { encoder_.reset(); }
  // Throws StateDivergedError.
  void advance_time(TimePoint now);

  // A peer has another state, and no majority has confirmed this one since. The replica must then
  // neither serve nor decide.
  bool is_disputed() const { return disputed_entry_.has_value(); }
  StateCheckCounters get_counters() const { return counters_; }

 private:
  struct OwnChecksum {
    StateChecksum checksum;
    bool is_confirmed = false;
    bool has_mismatch = false;
  };

  // The checksum of a large state takes further slices, one in each heartbeat period.
  void begin_own_checksum();
  void add_slice();
  void compare_checksums();

  const ClusterState& state_;
  const ConsensusOptions& options_;
  ReplicaOutput& output_;
  std::deque<OwnChecksum> own_checksums_;       // The latest ones, oldest first.
  std::vector<StateChecksums> peer_checksums_;  // Indexed by ReplicaIndex.
  std::optional<StateEncoder> encoder_;
  StateChecksum partial_checksum_;  // Of the slices that encoder_ has given.
  TimePoint slice_time_ = kLongAgo;
  EntryId applied_entry_;
  EntryId previous_applied_entry_;  // At the start of this send period.
  TimePoint send_time_ = kLongAgo;
  bool has_unsent_checksum_ = false;
  std::optional<EntryId> disputed_entry_;
  bool is_outvoted_ = false;  // At disputed_entry_.
  StateCheckCounters counters_;
};

}  // namespace tfb
