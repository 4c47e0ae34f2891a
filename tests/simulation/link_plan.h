// The capacities of a scenario's network.
#pragma once

#include "link.h"

namespace tfb::simulation {

enum class BottleneckKind : std::uint8_t {
  kSenderLink,      // The egress of one sender.
  kSenderUplink,    // Of one rack of senders.
  kReceiverUplink,  // Of one rack of receivers.
  kPacketRate,      // Of one sender's host, both directions together.
  kReceiverLinks,   // The ingress of every receiver.
};

// One resource whose capacity is limited for a time.
struct Bottleneck {
  BottleneckKind kind{};
  std::uint32_t index = 0;    // Of the sender or the rack.
  double capacity_ratio = 1;  // The capacity divided by what the pieces need.
  Duration start_time = 3s;   // From the first frame.
  Duration duration = 10s;
};

// Rates apply to each direction.
struct LinkPlan {
  double sender_bytes_per_s = 0;
  std::uint32_t machines_per_sender = 1;  // The real senders that a simulated one stands for.
  // Consecutive receiver links take these rates in rotation.
  std::vector<double> receiver_bytes_per_s;
  std::uint32_t receivers_per_link = 1;
  // Each receiver of a link has its own host address, so the leader cannot see that they share it.
  bool has_separate_hosts = false;
  // The rate in a node's configuration divided by its link's real rate. 0 means undeclared.
  double declared_ratio = 1;
  double queue_bytes = 0;
  std::uint32_t senders_per_rack = 1;
  std::uint32_t receivers_per_rack = 1;
  // The capacity of every rack uplink divided by what the pieces need. 0 means unlimited.
  double uplink_ratio = 0;
  std::optional<Bottleneck> bottleneck;

  // At a ratio of 1, nothing is left for the control messages.
  bool is_overloaded() const { return bottleneck && bottleneck->capacity_ratio <= 1; }
  double get_receiver_bytes_per_s(std::size_t receiver_index) const {
    return receiver_bytes_per_s[receiver_index / receivers_per_link % receiver_bytes_per_s.size()];
  }
  double get_declared_bytes_per_s(std::size_t receiver_index) const {
    return declared_ratio * get_receiver_bytes_per_s(receiver_index);
  }
};

}  // namespace tfb::simulation
