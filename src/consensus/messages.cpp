#include "consensus/messages.h"

#include <utility>

#include "base/codec.h"
#include "base/overloaded.h"

namespace tfb {
namespace {

// Leaves room to add to any index without overflow.
constexpr std::uint64_t kIndexLimit = std::uint64_t{1} << 62;

bool is_valid_entry_id(EntryId entry, std::uint64_t current_term) {
  return entry.term <= current_term && entry.index < kIndexLimit &&
         (entry.term == 0) == (entry.index == 0);
}

bool is_valid_append(const AppendRequest& request, std::uint64_t current_term,
                     std::uint32_t replica_count) {
  std::uint64_t previous_term = request.previous_entry.term;
  for (const LogEntry& entry : request.entries) {
    if (entry.term == 0 || entry.term < previous_term || entry.term > current_term) return false;
    previous_term = entry.term;
    if (entry.type != EntryType::kMembership) continue;
    const auto membership = decode<Membership>(entry.data, kPositionalVersion);
    if (&entry != request.entries.data() || !membership ||
        !is_valid_membership(*membership, replica_count)) {
      return false;
    }
  }
  return is_valid_entry_id(request.previous_entry, current_term);
}

}  // namespace

std::optional<ConsensusMessage> decode_consensus_message(ByteView bytes, ReplicaIndex peer,
                                                         std::uint32_t replica_count) {
  auto message = decode<ConsensusMessage>(bytes);
  if (!message) return std::nullopt;
  const RaftId source = message->header.source;
  const std::uint64_t term = message->header.term;
  const bool is_body_valid = std::visit(
      Overloaded{
          [&](const PeerStatus& status) {
            return is_valid_entry_id(status.last_entry, term) &&
                   status.forced_recovery.term < kTermLimit;
          },
          [&](const RecoveryProposal&) { return true; },
          [&](const AppendRequest& request) {
            return is_valid_append(request, term, replica_count);
          },
          [&](const AppendResult& result) { return result.last_index < kIndexLimit; },
          [&](const VoteResult& result) { return result.election_term <= kTermLimit; },
          [&](const CommitNotice& notice) { return is_valid_entry_id(notice.entry, term); },
          [&](const VoteRequest& request) { return is_valid_entry_id(request.last_entry, term); },
          [&](const SnapshotChunk& chunk) {
            return is_valid_entry_id(chunk.last_entry, term) && chunk.last_entry.index > 0;
          },
          [&](const SnapshotProgress&) { return true; },
      },
      message->body);
  const auto is_valid_time = [](Duration time) { return time >= 0s && time <= kMaxBusyTime; };
  if (!is_body_valid || !is_valid_time(message->header.busy_time) ||
      !is_valid_time(message->header.stall_time) || term >= kTermLimit || source == RaftId{} ||
      get_replica_index(source) != peer) {
    return std::nullopt;
  }
  return message;
}

}  // namespace tfb
