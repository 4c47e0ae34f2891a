#include "scheduler/distribution/state_comparator.h"

#include <fmt/core.h>

#include <utility>

#include "base/checksum.h"
#include "base/codec.h"

namespace tfb {

namespace {

constexpr Duration kSendPeriod = 500ms;
constexpr std::size_t kMaxChecksumCount = 16;
constexpr std::size_t kMinIntervalEntries = 64;
// The interval grows with the state, so that the mean cost per entry is bounded.
constexpr std::size_t kMaxRecordsPerEntry = 16;

// A power of two, so replicas whose states differ in size still have indexes in common.
std::uint64_t get_interval_entries(const ClusterState& state) {
  const std::size_t record_count = state.frames.size() + state.receivers.size();
  return std::bit_ceil(std::max(record_count / kMaxRecordsPerEntry, kMinIntervalEntries));
}

}  // namespace

void StateComparator::record_entry(EntryId entry) {
  applied_entry_ = entry;
  if (entry.index % get_interval_entries(state_) == 0) begin_own_checksum();
}

void StateComparator::receive_checksums(ReplicaIndex peer, StateChecksums message) {
  peer_checksums_.at(peer) = std::move(message);
  compare_checksums();
}

void StateComparator::advance_time(TimePoint now) {
  if (is_outvoted_) {
    throw StateDivergedError(fmt::format(
        "the state after the log entry with index={} differs from that of a majority of the "
        "replicas: move this replica's data directory away and start it again",
        disputed_entry_.value().index));
  }
  if (encoder_ && now >= slice_time_) {
    slice_time_ = now + options_.timing.heartbeat_period;
    add_slice();
  }
  if (now >= send_time_) {
    send_time_ = now + kSendPeriod;
    // The replicas of an idle cluster all stay at its last entry.
    if (std::exchange(previous_applied_entry_, applied_entry_) == applied_entry_ && !encoder_) {
      begin_own_checksum();
    }
    has_unsent_checksum_ = !own_checksums_.empty();
  }
  if (!std::exchange(has_unsent_checksum_, false)) return;
  StateChecksums message;
  for (const OwnChecksum& own : own_checksums_) message.checksums.push_back(own.checksum);
  const Bytes bytes = encode(ReplicaMessage{std::move(message)});
  for (ReplicaIndex peer = 0; peer < options_.replica_count; ++peer) {
    if (peer != options_.replica_index) output_.send_to_replica(peer, bytes);
  }
}

void StateComparator::begin_own_checksum() {
  if (!state_.has_common_base() ||
      (!own_checksums_.empty() && own_checksums_.back().checksum.entry == applied_entry_)) {
    return;
  }
  encoder_.emplace(state_);
  partial_checksum_ = {applied_entry_};
  add_slice();
}

void StateComparator::add_slice() {
  Bytes slice = encode(partial_checksum_.value);
  const bool is_complete = encoder_.value().append_slice(slice);
  partial_checksum_.value = compute_checksum(slice);
  if (!is_complete) return;
  encoder_.reset();
  own_checksums_.push_back({partial_checksum_});
  if (own_checksums_.size() > kMaxChecksumCount) own_checksums_.pop_front();
  has_unsent_checksum_ = true;
  compare_checksums();
}

// The latest checksum that is confirmed or has a mismatch decides.
void StateComparator::compare_checksums() {
  if (is_outvoted_) return;
  disputed_entry_.reset();
  for (OwnChecksum& own : own_checksums_) {
    std::vector<std::uint64_t> votes{own.checksum.value};
    for (const auto& [checksums] : peer_checksums_) {
      const auto vote = std::ranges::find(checksums, own.checksum.entry, &StateChecksum::entry);
      if (vote != checksums.end()) votes.push_back(vote->value);
    }
    const auto has_majority = [&](std::uint64_t value) {
      return std::ranges::count(votes, value) > options_.replica_count / 2;
    };
    const bool has_mismatch = std::ranges::count(votes, votes.front()) < std::ssize(votes);
    if (has_mismatch && !std::exchange(own.has_mismatch, true)) ++counters_.mismatch_count;
    if (has_majority(votes.front()) && !std::exchange(own.is_confirmed, true)) {
      ++counters_.confirmed_count;
    }
    if (own.is_confirmed) {
      disputed_entry_.reset();
    } else if (has_mismatch) {
      disputed_entry_ = own.checksum.entry;
      is_outvoted_ = std::ranges::any_of(votes, has_majority);
      if (is_outvoted_) return;
    }
  }
}

}  // namespace tfb
