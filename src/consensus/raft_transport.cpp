#include "consensus/raft_transport.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/snapshot_transfer.h"

namespace tfb {
namespace {

void send_entries(RaftId destination, const raft_append_entries& source, const RaftLog& log,
                  RaftTransport& transport) {
  AppendRequest request{{source.prev_log_term, source.prev_log_index}, source.leader_commit};
  std::size_t payload_bytes = 0;
  for (std::uint64_t offset = 0; offset < source.n_entries; ++offset) {
    const std::uint64_t previous_index = source.prev_log_index + offset;
    const LogEntry& entry = log.get_entry(previous_index + 1);
    payload_bytes += entry.data.size();
    // The library gives a received membership the index of the first entry of its message.
    if (offset > 0 &&
        (entry.type == EntryType::kMembership || payload_bytes > kMaxConsensusPayloadBytes)) {
      transport.send_body(destination, std::move(request));
      request = {log.get_entry_id(previous_index), source.leader_commit};
      payload_bytes = entry.data.size();
    }
    request.entries.push_back(entry);
  }
  transport.send_body(destination, std::move(request));
}

}  // namespace

void send_raft_message(const raft_message& message, const RaftLog& log, RaftTransport& transport,
                       SnapshotSender& snapshots) {
  const RaftId destination{message.server_id};
  switch (message.type) {
    case RAFT_APPEND_ENTRIES:
      if (transport.is_id_reachable(destination)) {
        send_entries(destination, message.append_entries, log, transport);
      }
      break;
    case RAFT_INSTALL_SNAPSHOT:
      if (transport.is_id_reachable(destination)) snapshots.start_transfer(destination);
      break;
    case RAFT_APPEND_ENTRIES_RESULT: {
      const raft_append_entries_result& result = message.append_entries_result;
      transport.send_body(destination, AppendResult{result.rejected, result.last_log_index});
      break;
    }
    case RAFT_REQUEST_VOTE: {
      const raft_request_vote& request = message.request_vote;
      transport.send_body(destination, VoteRequest{{request.last_log_term, request.last_log_index},
                                                   request.pre_vote});
      break;
    }
    case RAFT_REQUEST_VOTE_RESULT: {
      const raft_request_vote_result& result = message.request_vote_result;
      transport.send_body(destination,
                          VoteResult{result.term, result.pre_vote, result.vote_granted});
      break;
    }
    case RAFT_TIMEOUT_NOW:
      check_invariant(false, "the library's leadership transfer is not used");
  }
}

}  // namespace tfb
