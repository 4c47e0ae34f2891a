#include "link.h"

#include <algorithm>

namespace tfb::simulation {

namespace {

// What one TCP connection keeps in the queue of a link that it shares with others.
constexpr double kWindowBytes = 128 << 10;

double count_packets(double payload_bytes) {
  return std::max(std::ceil(payload_bytes / kPacketPayloadBytes), 1.0);
}

}  // namespace

double get_wire_bytes(double payload_bytes) {
  return payload_bytes + count_packets(payload_bytes) * kPacketHeaderBytes;
}

void Link::set_bytes_per_s(double bytes_per_s) {
  update_served_bytes();
  shape_.bytes_per_s = bytes_per_s;
  schedule_timer();
}

Duration Link::transmit_message(std::size_t size_bytes) {
  update_served_bytes();
  const double cost_bytes = get_cost_bytes(static_cast<double>(size_bytes));
  service_time_ += convert_seconds(cost_bytes / shape_.bytes_per_s);
  return get_queue_delay();
}

Duration Link::get_queue_delay() const {
  const double queued_bytes = std::min(get_queued_flow_bytes(), shape_.queue_bytes);
  return std::max(service_time_ - environment_.get_time(), 0ns) +
         convert_seconds(queued_bytes / shape_.bytes_per_s);
}

double Link::get_overflow_fraction() const {
  if (shape_.has_back_pressure) return 0;
  const double message_bytes =
      std::max(to_seconds(service_time_ - environment_.get_time()), 0.0) * shape_.bytes_per_s;
  const double bytes = get_queued_flow_bytes() + message_bytes;
  return bytes > shape_.queue_bytes ? 1 - shape_.queue_bytes / bytes : 0;
}

double Link::get_cost_bytes(double size_bytes) const {
  return get_wire_bytes(shape_.is_packet_limit ? count_packets(size_bytes) * kPacketPayloadBytes
                                               : size_bytes);
}

// One flow's window is on the wire.
double Link::get_queued_flow_bytes() const {
  return flows_.empty() ? 0 : window_sum_bytes_ * (1 - 1 / static_cast<double>(flows_.size()));
}

double Link::get_served_bytes() const {
  const Duration elapsed = environment_.get_time() - service_time_;
  if (flows_.empty() || elapsed <= 0s) return served_bytes_;
  return served_bytes_ +
         to_seconds(elapsed) * shape_.bytes_per_s / static_cast<double>(flows_.size());
}

void Link::update_served_bytes() {
  served_bytes_ = flows_.empty() ? 0 : get_served_bytes();
  service_time_ = std::max(service_time_, environment_.get_time());
}

Link::FlowQueue::iterator Link::add_flow(Flow& flow, double remaining_bytes) {
  update_served_bytes();
  window_sum_bytes_ += flow.get_window_bytes();
  const auto entry = flows_.emplace(served_bytes_ + remaining_bytes, &flow);
  schedule_timer();
  return entry;
}

void Link::remove_flow(FlowQueue::iterator entry) {
  update_served_bytes();
  window_sum_bytes_ -= entry->second->get_window_bytes();
  flows_.erase(entry);
  schedule_timer();
}

Duration Link::get_next_end_time() const {
  if (flows_.empty()) return Duration::max();
  const double bytes = (flows_.begin()->first - served_bytes_) * static_cast<double>(flows_.size());
  return service_time_ + convert_seconds(bytes / shape_.bytes_per_s);
}

// An event cannot be cancelled, so a timer that expires too early schedules the next.
void Link::schedule_timer() {
  const Duration end_time = std::max(get_next_end_time(), environment_.get_time());
  if (end_time >= timer_time_) return;
  timer_time_ = end_time;
  environment_.schedule_after(end_time - environment_.get_time(), [this] { finish_due_flows(); });
}

void Link::finish_due_flows() {
  const Duration time = environment_.get_time();
  if (time < timer_time_) return;
  while (get_next_end_time() <= time) flows_.begin()->second->finish_hop(*this);
  timer_time_ = Duration::max();
  schedule_timer();
}

Flow::Flow(const HostLinks& source, const HostLinks& destination, std::uint64_t size_bytes,
           Callback handle_end)
    : size_bytes_(static_cast<double>(size_bytes)), handle_end_(std::move(handle_end)) {
  hops_.reserve(source.egress.size() + destination.ingress.size());
  for (const auto* links : {&source.egress, &destination.ingress, &destination.payload_ingress}) {
    for (Link* link : *links) hops_.push_back({link, link->get_cost_bytes(size_bytes_)});
  }
}

void Flow::resume_transfer() {
  for (Hop& hop : hops_) {
    if (hop.entry || hop.remaining_bytes == 0) continue;
    hop.entry = hop.link->add_flow(*this, hop.remaining_bytes);
    loss_probability_ = std::max(loss_probability_, hop.link->get_overflow_fraction());
  }
}

void Flow::suspend_transfer() {
  for (Hop& hop : hops_) {
    if (!hop.entry) continue;
    hop.remaining_bytes = std::max(hop.get_remaining_bytes(), 1.0);  // Only finish_hop ends a hop.
    hop.link->remove_flow(*std::exchange(hop.entry, std::nullopt));
  }
}

bool Flow::is_finished() const {
  return std::ranges::all_of(hops_, [](const Hop& hop) { return hop.remaining_bytes == 0; });
}

double Flow::get_transferred_fraction() const {
  double fraction = 1;
  for (const Hop& hop : hops_) fraction = std::min(fraction, 1 - get_remaining_fraction(hop));
  return std::max(fraction, 0.0);
}

std::optional<Duration> Flow::find_remote_queue_delay() const {
  const auto slowest = std::ranges::max_element(
      hops_, {}, [this](const Hop& hop) { return get_remaining_fraction(hop); });
  if (slowest == hops_.end() ||
      (slowest == hops_.begin() && slowest->link->shape_.has_back_pressure))
    return std::nullopt;
  Duration delay{};
  for (const Hop& hop : hops_) delay += hop.link->get_queue_delay();
  return delay;
}

bool Flow::is_in_host_queue() const {
  return !hops_.empty() && hops_.front().entry && hops_.front().link->shape_.has_back_pressure;
}

double Flow::get_remaining_fraction(const Hop& hop) const {
  return hop.get_remaining_bytes() / hop.link->get_cost_bytes(size_bytes_);
}

double Flow::Hop::get_remaining_bytes() const {
  return entry ? (*entry)->first - link->get_served_bytes() : remaining_bytes;
}

double Flow::get_window_bytes() const { return std::min(size_bytes_, kWindowBytes); }

void Flow::finish_hop(Link& link) {
  Hop& hop = *std::ranges::find(hops_, &link, &Hop::link);
  hop.remaining_bytes = 0;
  link.remove_flow(*std::exchange(hop.entry, std::nullopt));
  if (is_finished()) std::exchange(handle_end_, nullptr)();
}

}  // namespace tfb::simulation
