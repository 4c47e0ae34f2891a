#pragma once

#include "base/codec.h"
#include "scheduler/distribution/leader_link.h"

namespace tfb {

struct RecordedOutput : ReplicaOutput {
  void send_to_node(ConnectionId /*connection*/, ByteView message) override {
    messages.push_back(decode<SenderMessage>(message).value());
  }
  void send_to_replica(ReplicaIndex /*peer*/, ByteView message) override {
    replica_messages.push_back(decode<ReplicaMessage>(message).value());
  }
  void write_storage(std::uint64_t /*sequence*/, StorageWrite /*write*/) override {}
  void append_to_ledger(std::uint64_t /*first_record_index*/,
                        std::span<const LedgerRecord> /*records*/) override {}
  void complete_command(std::uint64_t /*request_id*/, const CommandResult& /*result*/) override {}

  std::vector<SenderMessage> messages;
  std::vector<ReplicaMessage> replica_messages;
};

}  // namespace tfb
