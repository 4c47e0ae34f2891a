#pragma once

#include "base/codec.h"
#include "recovery/forking_cluster.h"

namespace tfb::simulation {

// The hello of a connection to a replica; a sender or receiver has no index.
using PeerIndex = std::optional<ReplicaIndex>;

// Connects a sender or a receiver to every replica.
class NodeMachine : public Process {
 protected:
  explicit NodeMachine(ForkingHost& host) : Process(host) {
    for (ForkingReplica& replica : host.cluster.replicas) {
      const auto handle_message = [this, index = replica.index](ByteView message) {
        require_property(receive_message(index, message), "a message to a node is malformed");
      };
      dialers_.emplace_back(
          host.cluster.network, *this, replica, encode(PeerIndex()),
          Dialer::Handlers{std::bind_front(&NodeMachine::set_connected, this, replica.index),
                           handle_message});
    }
  }

  void send_message(ReplicaIndex replica, ByteView message) {
    dialers_.at(replica).send_message(message);
  }

 private:
  virtual void set_connected(ReplicaIndex replica, bool is_connected) = 0;
  virtual bool receive_message(ReplicaIndex replica, ByteView message) = 0;

  std::deque<Dialer> dialers_;
};

}  // namespace tfb::simulation
