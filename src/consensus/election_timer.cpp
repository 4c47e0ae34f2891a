#include "consensus/election_timer.h"

namespace tfb {

std::optional<ReplicaIndex> ElectionTimer::get_leader_index(std::uint64_t own_term) const {
  if (get_leader_silence(own_term) >= options_.timing.election_timeout) return std::nullopt;
  return get_replica_index(leader_id_);
}

bool ElectionTimer::is_leader_suspect(std::uint64_t own_term) const {
  return get_leader_silence(own_term) >= options_.timing.election_timeout / 2;
}

bool ElectionTimer::is_first_campaign() const {
  return clock_.get_time() - first_campaign_time_ < options_.timing.election_timeout;
}

void ElectionTimer::record_message(const MessageHeader& header, std::uint64_t own_term) {
  if (header.is_leader) {
    if (header.term < std::max(own_term, leader_term_) || !header.is_receiving) return;
    record_election_won();
    if (header.term != leader_term_) contact_time_ = kDistantPast;
    leader_id_ = header.source;
    leader_term_ = header.term;
    contact_time_ =
        std::max(contact_time_, clock_.get_time() + std::max(header.busy_time, header.stall_time));
    set_campaign_time(contact_time_ + options_.timing.election_timeout + get_stagger_delay());
  } else if (header.source != leader_id_ || header.term >= leader_term_) {
    // If this is the leader's replica, it has restarted or stepped down.
    record_disconnection(get_replica_index(header.source));
  }
}

void ElectionTimer::record_disconnection(ReplicaIndex peer) {
  if (peer != get_replica_index(leader_id_) || contact_time_ == kDistantPast) return;
  contact_time_ = kDistantPast;
  set_campaign_time(clock_.get_time() + get_stagger_delay());
}

void ElectionTimer::schedule_retry() { campaign_time_ = clock_.get_time() + get_stagger_step(); }

void ElectionTimer::record_election_started() {
  constexpr int kMaxDoublingCount = 3;
  const Duration timeout = options_.timing.election_timeout * (1 << failed_election_count_);
  // Repeated failures suggest a round trip that is longer than the usual stagger.
  const Duration stagger = failed_election_count_ > 0 ? timeout / 2 * get_rank() : Duration{};
  postpone_campaign(timeout + stagger);
  failed_election_count_ = std::min(failed_election_count_ + 1, kMaxDoublingCount);
}

void ElectionTimer::postpone_campaign(Duration delay) {
  contact_time_ = kDistantPast;
  set_campaign_time(clock_.get_time() + delay + get_stagger_delay());
}

// The replica after the last leader goes first.
std::uint32_t ElectionTimer::get_rank() const {
  const std::uint32_t count = options_.replica_count;
  return (options_.replica_index + count - 1 - get_replica_index(leader_id_)) % count;
}

Duration ElectionTimer::get_leader_silence(std::uint64_t own_term) const {
  return clock_.get_time() - (leader_term_ < own_term ? kDistantPast : contact_time_);
}

void ElectionTimer::set_campaign_time(Duration time) {
  campaign_time_ = first_campaign_time_ = time;
}

}  // namespace tfb
