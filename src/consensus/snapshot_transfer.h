// Sends a snapshot of any size to a follower, with a bounded number of chunks in flight.
#pragma once

#include <map>

#include "consensus/raft_transport.h"

namespace tfb {

class SnapshotSender {
 public:
  static constexpr std::size_t kWindowBytes = 4 * kMaxConsensusPayloadBytes;

  SnapshotSender(const RaftLog& log, RaftTransport& transport) : log_(log), transport_(transport) {}

  // The library asks again after each timeout. A transfer that has progressed meanwhile continues,
  // and any other resumes after the bytes that the follower has.
  void start_transfer(RaftId destination);
  void record_progress(RaftId source, const SnapshotProgress& progress);

 private:
  struct Transfer {
    RaftId destination{};
    EntryId last_entry;
    std::uint64_t received_bytes = 0;
    std::uint64_t sent_bytes = 0;
    bool is_last_chunk_sent = false;
    bool has_progressed = false;  // Since start_transfer.
  };

  void send_chunks(Transfer& transfer);

  const RaftLog& log_;
  RaftTransport& transport_;
  std::map<ReplicaIndex, Transfer> transfers_;
};

// Joins the consecutive chunks of one snapshot.
class SnapshotAssembler {
 public:
  // Tells `source` how many bytes it has. Returns the snapshot after its last chunk, unless the
  // result is malformed.
  std::optional<Snapshot> add_chunk(RaftId source, const SnapshotChunk& chunk,
                                    std::uint32_t replica_count, RaftTransport& transport);

 private:
  RaftId source_{};
  EntryId last_entry_;
  Bytes bytes_;
};

}  // namespace tfb
