// Decides when a follower gives up on its leader and campaigns. It affects liveness only.
#pragma once

#include <optional>

#include "consensus/active_clock.h"
#include "consensus/consensus.h"
#include "consensus/messages.h"

namespace tfb {

class ElectionTimer {
 public:
  ElectionTimer(const ConsensusOptions& options, const ActiveClock& clock)
      : options_(options), clock_(clock) {}

  // The other replica that leads `own_term` or a later term, and is in two-way contact.
  std::optional<ReplicaIndex> get_leader_index(std::uint64_t own_term) const;
  // True from well before this replica would campaign, so that it supports the first that does.
  bool is_leader_suspect(std::uint64_t own_term) const;
  // True in the first election timeout of campaigning.
  bool is_first_campaign() const;
  Duration get_campaign_time() const { return campaign_time_; }

  void record_message(const MessageHeader& header, std::uint64_t own_term);
  void record_disconnection(ReplicaIndex peer);
  void schedule_retry();
  // Leaves the election of a new term time to finish: twice as much after each that failed.
  void record_election_started();
  void record_election_won() { failed_election_count_ = 0; }
  // Leaves the other replicas `delay` to produce a leader.
  void postpone_campaign(Duration delay);

 private:
  Duration get_stagger_step() const { return options_.timing.heartbeat_period / 2; }
  Duration get_stagger_delay() const { return get_stagger_step() * get_rank(); }
  std::uint32_t get_rank() const;
  Duration get_leader_silence(std::uint64_t own_term) const;
  void set_campaign_time(Duration time);

  const ConsensusOptions& options_;
  const ActiveClock& clock_;
  RaftId leader_id_{};
  std::uint64_t leader_term_ = 0;
  Duration contact_time_ = kDistantPast;  // Includes the time that the leader said it is busy.
  int failed_election_count_ = 0;
  Duration campaign_time_{};
  Duration first_campaign_time_{};
};

}  // namespace tfb
