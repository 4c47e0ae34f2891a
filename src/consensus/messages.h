// The messages between the Consensus objects of two replicas.
#pragma once

#include <optional>
#include <variant>

#include "base/time.h"
#include "consensus/sender_service.h"
#include "consensus/storage.h"

namespace tfb {

// Entries and snapshots are split into messages of about this size. A larger entry travels alone.
inline constexpr std::size_t kMaxConsensusPayloadBytes = std::size_t{256} << 10;

inline constexpr Duration kMaxBusyTime = 1s;

struct ProposalId {
  RaftId proposer{};
  std::uint64_t term = 0;
  bool operator==(const ProposalId&) const = default;
};

// How many replicas have continued a forced recovery. It orders two that do not know of each other.
enum class RecoverySupport : std::uint8_t {
  kMinority,
  kFormerMajority,   // A majority has joined its membership.
  kPresentMajority,  // A majority that is in contact has its entries.
  kCount,
};

// Sent to every peer in each heartbeat period.
struct PeerStatus {
  EntryId last_entry;
  ForcedRecovery forced_recovery;
  ProposalId accepted_proposal;  // The proposal for which the source took its id, if any.
  bool is_idle = false;          // The id has taken no part in Raft, so its log has not changed.
  bool is_electable = false;     // It is a voter and connected to a quorum of its membership.
  bool is_caught_up = false;
  bool has_pending_writes = false;
  std::optional<EntryId> acknowledgement_bound;  // See RestartRecord.
  std::vector<ForcedRecovery> earlier_forced_recoveries;
  CommittedLineage lineage;
  Duration send_time{};                       // On the source's ActiveClock.
  std::optional<Duration> echo_time;          // The latest send_time from the destination.
  std::optional<Duration> quorum_round_trip;  // See PeerTable::find_quorum_round_trip.
  RecoverySupport recovery_support{};         // Of forced_recovery.
  bool is_disk_blocked = false;               // See WriteMonitor.
  bool is_term_abandoned = false;  // It leads, but serves no longer: a quorum's disks are blocked.
  SenderService sender_service{};  // In forced_recovery.
};

// Asks an idle replica to take a new id for a recovery in the message's term.
struct RecoveryProposal {};

// Only the first entry may be a membership entry.
struct AppendRequest {
  EntryId previous_entry;
  std::uint64_t commit_index = 0;
  std::vector<LogEntry> entries;
};

struct AppendResult {
  std::uint64_t rejected_index = 0;  // 0 means success.
  std::uint64_t last_index = 0;
};

// Tells a follower of a commit without waiting for the next AppendRequest. It has no reply.
struct CommitNotice {
  EntryId entry;
};

// A pre-vote is for the term after the message's.
struct VoteRequest {
  EntryId last_entry;
  bool is_pre_vote = false;
};

struct VoteResult {
  std::uint64_t election_term = 0;
  bool is_pre_vote = false;
  bool is_granted = false;
};

// A part of Snapshot::data.
struct SnapshotChunk {
  EntryId last_entry;
  std::uint64_t offset = 0;
  Bytes data;
  Bytes description;  // Only in the last chunk: the encoded Snapshot without its data.
};

// Answers each chunk.
struct SnapshotProgress {
  EntryId last_entry;
  std::uint64_t received_bytes = 0;
};

using MessageBody =
    std::variant<PeerStatus, RecoveryProposal, AppendRequest, AppendResult, CommitNotice,
                 VoteRequest, VoteResult, SnapshotChunk, SnapshotProgress>;

struct MessageHeader {
  RaftId source{};
  RaftId destination{};  // Any other id ignores the body. 0 in a PeerStatus.
  std::uint64_t term = 0;
  bool is_leader = false;
  bool is_receiving = false;  // The source recently received a message from this replica.
  Duration busy_time{};       // A leader may be silent for this long beyond the election timeout.
  Duration stall_time{};      // The source's StallMeter estimate. It extends each of its timeouts.
};

struct ConsensusMessage {
  static constexpr bool kIsPositional = true;

  MessageHeader header;
  MessageBody body;
};

// Returns nullopt if `bytes` is malformed or inconsistent, or is not from replica `peer`.
std::optional<ConsensusMessage> decode_consensus_message(ByteView bytes, ReplicaIndex peer,
                                                         std::uint32_t replica_count);

}  // namespace tfb
