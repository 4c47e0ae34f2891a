// Finite network resources. A payload is a fluid flow, so its cost does not depend on its size.
#pragma once

#include <map>
#include <optional>

#include "environment.h"

namespace tfb::simulation {

inline constexpr double kBytesPerGigabit = 1e9 / 8;
inline constexpr double kUnlimitedBytesPerSecond = 1e14;
// TCP over Ethernet with an MTU of 1,500.
inline constexpr double kPacketPayloadBytes = 1448;
inline constexpr double kPacketHeaderBytes = 90;

double get_wire_bytes(double payload_bytes);

struct LinkShape {
  double bytes_per_s = 0;
  double queue_bytes = 0;
  bool is_packet_limit = false;    // Every packet costs as much as a full one.
  bool has_back_pressure = false;  // A full queue blocks its writers and loses nothing.
};

class Flow;

// One direction of a port or an uplink, or a host's packet processing. Flows share it equally, as
// TCP connections do. A control message waits for the queue, and takes its time from the flows.
class Link {
 public:
  Link(Environment& environment, const LinkShape& shape)
      : environment_(environment), shape_(shape) {}

  double get_bytes_per_s() const { return shape_.bytes_per_s; }
  void set_bytes_per_s(double bytes_per_s);
  // Returns the delay of the control message.
  Duration transmit_message(std::size_t size_bytes);
  // The part of the bytes in flight that the queue cannot hold.
  double get_overflow_fraction() const;

 private:
  friend class Flow;
  // By the value of served_bytes_ at which the flow ends.
  using FlowQueue = std::multimap<double, Flow*>;

  double get_cost_bytes(double size_bytes) const;
  double get_queued_flow_bytes() const;
  Duration get_queue_delay() const;
  double get_served_bytes() const;
  void update_served_bytes();
  FlowQueue::iterator add_flow(Flow& flow, double remaining_bytes);
  void remove_flow(FlowQueue::iterator entry);
  Duration get_next_end_time() const;
  void schedule_timer();
  void finish_due_flows();

  Environment& environment_;
  LinkShape shape_;
  FlowQueue flows_;
  double window_sum_bytes_ = 0;
  double served_bytes_ = 0;  // To each flow, up to service_time_.
  Duration service_time_{};  // In the future while control messages occupy the link.
  Duration timer_time_ = Duration::max();
};

// The links between a host and the core of the network, which is unlimited.
struct HostLinks {
  std::vector<Link*> egress;
  std::vector<Link*> ingress;
  std::vector<Link*> payload_ingress;  // Control messages bypass these.
};

// A payload on its path. Each link serves it independently, and the slowest sets its progress.
class Flow {
 public:
  // The flow is suspended at first. `handle_end` may destroy it. Without a link on its path, it is
  // finished from the start and never calls `handle_end`.
  Flow(const HostLinks& source, const HostLinks& destination, std::uint64_t size_bytes,
       Callback handle_end);
  Flow(const Flow&) = delete;
  ~Flow() { suspend_transfer(); }

  void resume_transfer();
  void suspend_transfer();
  bool is_finished() const;
  double get_transferred_fraction() const;
  // The time in the queues of its path, if a link that does not block its writers is the slowest.
  std::optional<Duration> find_remote_queue_delay() const;
  // True while the source's own link serves it.
  bool is_in_host_queue() const;
  // The highest overflow fraction that the flow met when it entered a link.
  double get_loss_probability() const { return loss_probability_; }

 private:
  friend class Link;

  struct Hop {
    Link* link = nullptr;
    double remaining_bytes = 0;  // Outdated while `entry` is present.
    std::optional<Link::FlowQueue::iterator> entry;

    double get_remaining_bytes() const;
  };

  double get_remaining_fraction(const Hop& hop) const;
  double get_window_bytes() const;
  void finish_hop(Link& link);

  double size_bytes_;
  Callback handle_end_;
  std::vector<Hop> hops_;
  double loss_probability_ = 0;
};

}  // namespace tfb::simulation
