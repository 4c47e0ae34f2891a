#include "network.h"

namespace tfb::simulation {

namespace {

constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kMinRedialDelay = 5ms;
constexpr Duration kMaxRedialDelay = 60ms;
constexpr Duration kMaxRetransmissionTimeout = 400ms;
// In a one-way partition, TCP sends new data for this long without an acknowledgement.
constexpr Duration kMaxUnacknowledgedTime = 200ms;
// Of a packet at a full queue. TCP's congestion control keeps it this low.
constexpr double kOverflowLossProbability = 0.02;

}  // namespace

void Socket::send_message(ByteView message) {
  if (!is_open_) return;
  queue_segment(
      Bytes(message.begin(), message.end()),
      network_.transmit_message(process_.get_host(), peer_->process_.get_host(), message.size()));
}

std::uint64_t Socket::Payload::get_remaining_bytes() const {
  return static_cast<std::uint64_t>((1 - flow->get_transferred_fraction()) *
                                    static_cast<double>(size_bytes));
}

void Socket::send_payload(std::uint64_t size_bytes, Bytes message) {
  if (!is_open_ || is_aborted_) return;
  const HostLinks& source = process_.get_host().links;
  const HostLinks& destination = get_remote_host().links;
  payloads_.push_back(
      {size_bytes, std::move(message),
       std::make_unique<Flow>(source, destination, size_bytes, [this] { finish_payload(); })});
  update_flow();
}

// Of a payload that has crossed the links, only the message is outstanding.
SocketBacklog Socket::read_backlog() const {
  std::uint64_t byte_count = 0;
  for (const Segment& segment : segments_)
    byte_count += segment.message ? segment.message->size() : 0;
  for (const Payload& payload : payloads_) {
    byte_count += payload.message.size() + payload.get_remaining_bytes();
  }
  if (payloads_.empty()) return {byte_count};
  const Flow& flow = *payloads_.front().flow;
  return {byte_count,
          byte_count > kInitialWindowBytes ? flow.find_remote_queue_delay() : std::nullopt,
          flow.is_in_host_queue()};
}

const Socket::Payload* Socket::get_incoming_payload() const {
  return peer_->payloads_.empty() ? nullptr : &peer_->payloads_.front();
}

bool Socket::is_stalled() const {
  return peer_->is_aborted_ || peer_->blocked_duration_ > 0s ||
         !network_.is_reachable(process_.get_host(), get_remote_host());
}

void Socket::update_flows() {
  update_flow();
  peer_->update_flow();
}

void Socket::update_flow() {
  if (payloads_.empty() || is_flow_retry_scheduled_) return;
  Flow& flow = *payloads_.front().flow;
  if (flow.is_finished()) {
    finish_payload();
  } else if (!network_.is_reachable(process_.get_host(), get_remote_host())) {
    flow.suspend_transfer();
    is_flow_retry_scheduled_ = true;
    schedule_retransmission([this] {
      is_flow_retry_scheduled_ = false;
      update_flow();
    });
  } else if (peer_->is_aborted_ || !peer_->is_open_) {
    abort_connection();
  } else if (process_.is_paused() || peer_->process_.is_paused()) {
    flow.suspend_transfer();
  } else {
    flow.resume_transfer();
  }
}

void Socket::finish_payload() {
  Payload payload = std::move(payloads_.front());
  payloads_.erase(payloads_.begin());
  const bool has_loss =
      network_.environment_.get_random().draw_bool(payload.flow->get_loss_probability());
  peer_->has_incoming_loss_ |= has_loss;
  // The packets of a following payload trigger a fast retransmission.
  const bool has_timeout = has_loss && payloads_.empty();
  queue_segment(std::move(payload.message),
                has_timeout ? network_.options_.min_retransmission_timeout : 0s);
  if (payloads_.size() == 1) {
    process_.post_input([this] {
      if (is_open_) handle_writable();
    });
  }
  update_flow();
}

void Socket::close_connection() {
  if (!std::exchange(is_open_, false)) return;
  if (process_.get_host().is_powered()) {
    payloads_.clear();
    queue_segment(std::nullopt);
    peer_->update_flow();
  } else {
    abort_connection();
  }
}

void Socket::reset_connection() {
  abort_connection();
  peer_->abort_connection();
}

// The peer learns of it from the reset that answers its next segment, or from its keepalive.
void Socket::abort_connection() {
  if (std::exchange(is_aborted_, true)) return;
  segments_.clear();
  payloads_.clear();
  peer_->update_flow();
  receive_segment({});
  network_.environment_.schedule_after(network_.options_.connection_timeout,
                                       [this] { peer_->abort_connection(); });
}

void Socket::queue_segment(std::optional<Bytes> message, Duration link_delay) {
  if (is_aborted_) return;
  Environment& environment = network_.environment_;
  const Duration latency = link_delay + network_.draw_latency(network_.get_condition(
                                            process_.get_host(), get_remote_host()));
  segments_.push_back({environment.get_time() + latency, std::move(message)});
  if (!std::exchange(is_delivery_scheduled_, true)) {
    environment.schedule_after(latency, [this] { deliver_segments(); });
  }
}

void Socket::deliver_segments() {
  Environment& environment = network_.environment_;
  if (is_aborted_) return;
  const Host& host = process_.get_host();
  const bool is_reply_lost = network_.get_condition(get_remote_host(), host).is_blocked;
  unacknowledged_time_ =
      is_reply_lost ? std::min(unacknowledged_time_, environment.get_time()) : Duration::max();
  if (network_.get_condition(host, get_remote_host()).is_blocked ||
      environment.get_time() - unacknowledged_time_ > kMaxUnacknowledgedTime) {
    return retransmit_segments();
  }
  if (peer_->is_aborted_ || !peer_->is_open_) {
    return is_reply_lost ? retransmit_segments() : abort_connection();
  }
  blocked_duration_ = {};
  auto segment = segments_.begin();
  for (; segment != segments_.end() && segment->arrival_time <= environment.get_time(); ++segment) {
    peer_->receive_segment(std::move(*segment));
  }
  segments_.erase(segments_.begin(), segment);
  is_delivery_scheduled_ = !segments_.empty();
  if (is_delivery_scheduled_) {
    environment.schedule_after(segments_.front().arrival_time - environment.get_time(),
                               [this] { deliver_segments(); });
  }
}

void Socket::retransmit_segments() {
  schedule_retransmission([this] { deliver_segments(); });
}

void Socket::schedule_retransmission(Callback retransmit) {
  const NetworkOptions& options = network_.options_;
  if (blocked_duration_ >= options.connection_timeout) return abort_connection();
  const Duration backoff =
      std::min(blocked_duration_ + options.min_retransmission_timeout, kMaxRetransmissionTimeout);
  blocked_duration_ += backoff;
  network_.environment_.schedule_after(backoff, std::move(retransmit));
}

void Socket::receive_segment(Segment segment) {
  process_.post_input([this, message = std::move(segment.message)] {
    if (!is_open_) return;
    if (!message) {
      is_open_ = false;
      if (handle_close) handle_close();
    } else if (handle_message) {
      handle_message(*message);
    } else {
      send_message({});
      process_.accept_connection(*this, *message);
    }
  });
}

Network::RuleHandle Network::add_rule(PathRule rule) {
  const auto handle = rules_.insert(rules_.end(), std::move(rule));
  for (Socket& socket : sockets_) socket.update_flow();
  return handle;
}

Callback Network::limit_payload_rate(Host& host, double bytes_per_s) {
  Link& link = payload_limits_.emplace_back(
      environment_, LinkShape{.bytes_per_s = bytes_per_s, .has_back_pressure = true});
  host.links.payload_ingress.push_back(&link);
  return [&host, &link] {
    std::erase(host.links.payload_ingress, &link);
    link.set_bytes_per_s(kUnlimitedBytesPerSecond);
  };
}

bool Network::is_reachable(const Host& first, const Host& second) const {
  return !get_condition(first, second).is_blocked && !get_condition(second, first).is_blocked;
}

Socket& Network::open_connection(Process& client, Process& server) {
  Socket& client_socket = sockets_.emplace_back(*this, client);
  Socket& server_socket = sockets_.emplace_back(*this, server);
  client_socket.peer_ = &server_socket;
  server_socket.peer_ = &client_socket;
  client.add_socket(client_socket);
  server.add_socket(server_socket);
  return client_socket;
}

PathCondition Network::get_condition(const Host& source, const Host& destination) const {
  PathCondition sum{.is_blocked = !source.is_powered() || !destination.is_powered()};
  for (const PathRule& rule : rules_) {
    if (!rule.sources.empty() && !rule.sources.contains(&source)) continue;
    if (!rule.destinations.empty() && !rule.destinations.contains(&destination)) continue;
    sum.is_blocked |= rule.condition.is_blocked;
    sum.delay += rule.condition.delay;
    sum.loss_probability = std::max(sum.loss_probability, rule.condition.loss_probability);
  }
  return sum;
}

Duration Network::draw_latency(const PathCondition& condition) {
  Random& random = environment_.get_random();
  Duration latency =
      condition.delay + random.draw_duration(options_.min_latency, options_.max_latency);
  for (Duration timeout = options_.min_retransmission_timeout;
       timeout <= kMaxRetransmissionTimeout && random.draw_bool(condition.loss_probability);
       timeout *= 2) {
    latency += timeout;
  }
  return latency;
}

Duration Network::transmit_message(Host& source, Host& destination, std::size_t size_bytes) {
  ++source.message_count;
  ++destination.message_count;
  Duration delay{};
  for (const auto* links : {&source.links.egress, &destination.links.ingress}) {
    for (Link* link : *links) {
      delay += link->transmit_message(size_bytes);
      if (link->get_overflow_fraction() > 0 &&
          environment_.get_random().draw_bool(kOverflowLossProbability)) {
        delay += options_.min_retransmission_timeout;
      }
    }
  }
  return delay;
}

Dialer::Dialer(Network& network, Process& process, const Host& server, Bytes hello,
               Handlers handlers)
    : network_(network),
      process_(process),
      server_(server),
      hello_(std::move(hello)),
      handlers_(std::move(handlers)) {
  schedule_dial();
}

void Dialer::send_message(ByteView message) {
  if (is_connected_) socket_->send_message(message);
}

void Dialer::replace_connection() {
  if (!is_connected_) return;
  socket_->close_connection();
  process_.post_input([this, socket = socket_] {
    if (socket == socket_) schedule_dial();
  });
}

void Dialer::dial_server() {
  Process* server_process = server_.get_process();
  if (server_process == nullptr) return schedule_dial();
  socket_ = &network_.open_connection(process_, *server_process);
  socket_->handle_close = [this] { schedule_dial(); };
  socket_->handle_message = [this](ByteView message) {
    if (std::exchange(is_connected_, true)) return handlers_.handle_message(message);
    handlers_.set_connected(true);
  };
  socket_->send_message(hello_);
  process_.post_input_after(kConnectTimeout, [this, socket = socket_] {
    if (socket != socket_ || is_connected_) return;
    socket_->close_connection();
    schedule_dial();
  });
}

void Dialer::schedule_dial() {
  socket_ = nullptr;
  if (std::exchange(is_connected_, false)) handlers_.set_connected(false);
  Random& random = server_.get_environment().get_random();
  process_.post_input_after(random.draw_duration(kMinRedialDelay, kMaxRedialDelay),
                            [this] { dial_server(); });
}

}  // namespace tfb::simulation
