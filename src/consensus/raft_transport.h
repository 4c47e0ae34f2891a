// Turns the Raft library's outgoing messages into ours.
#pragma once

#include "consensus/messages.h"
#include "consensus/raft_library.h"
#include "consensus/raft_log.h"

namespace tfb {

class RaftTransport {
 public:
  virtual ~RaftTransport() = default;
  virtual void send_body(RaftId destination, const MessageBody& body) = 0;
  // False if entries and snapshots for `destination` would only fill a queue.
  virtual bool is_id_reachable(RaftId destination) const = 0;
  // Precedes the write of a higher `term`. A process does not resume an id whose restart record has
  // a lower term than the disk.
  virtual void record_term(std::uint64_t term) = 0;
};

class SnapshotSender;

// Fills in the entries from `log`, and splits them into messages of bounded size.
void send_raft_message(const raft_message& message, const RaftLog& log, RaftTransport& transport,
                       SnapshotSender& snapshots);

}  // namespace tfb
