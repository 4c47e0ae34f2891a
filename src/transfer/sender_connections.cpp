#include "transfer/sender_connections.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "transfer/data_socket.h"

namespace tfb {

namespace {

// Every receiver dials a host at the same time, and a slow host completes no handshake if they all
// time out in its queue. So a receiver begins with this many dials per host, and each answer starts
// the next. See journal/dial-window.md.
constexpr std::size_t kInitialDialCount = 2;
// A quicker answer starts two dials. That doubles the host's queue, which then times none out.
constexpr Duration kMaxPromptDialTime = kSynTimeout / kBackoffDivisor;

}  // namespace

void SenderConnections::connect_to_senders(const Credentials& credentials,
                                           const PieceReceiverOptions& options,
                                           DataGreeting greeting, std::function<void()> on_event) {
  on_event_ = std::move(on_event);
  entries_.resize(options.senders.size());
  const auto lookup_budget =
      std::make_shared<LookupBudget>(options.idle_redial_delay / kIdleDialGap);
  std::map<std::string_view, std::size_t> host_sender_counts;
  for (std::size_t count = 0; count < entries_.size(); ++count) {
    // Each receiver begins with another sender.
    const std::size_t index = (count + to_integer(greeting.receiver_id)) % entries_.size();
    entries_[index].host = options.senders[index].endpoint.host;
    const auto sender_id = static_cast<SenderId>(index);
    if (entries_[index].connection) close_connection(sender_id);
    mark_unreachable(sender_id);
    entries_[index].has_timed_out = false;
    entries_[index].is_suspended = ++host_sender_counts[entries_[index].host] > kInitialDialCount;
    greeting.sender_id = sender_id;
    const auto create_greeting = [this, greeting]() mutable {
      entries_[to_integer(greeting.sender_id)].dial_time = context_.loop.get_time();
      greeting.partial_piece = context_.grants.find_partial_piece(greeting.sender_id);
      return encode(greeting);
    };
    // A restarted sender serves the receivers that have frames before it greets all the others.
    const auto get_min_delay = [this, sender_id, idle_delay = options.idle_redial_delay] {
      const bool is_idle =
          !entries_[to_integer(sender_id)].is_unreachable && !is_piece_missing(sender_id);
      return is_idle ? idle_delay : 0ns;
    };
    const auto handle_failure = [this, sender_id](bool is_timeout) {
      if (!is_timeout) return resume_dialers(to_integer(sender_id));
      mark_unreachable(sender_id);
      suspend_dialer(to_integer(sender_id));
    };
    entries_[index].dialer = std::make_unique<Dialer>(
        context_.loop, credentials,
        DialOptions{.endpoint = options.senders[index].endpoint,
                    .peer_name = options.senders[index].name,
                    .source_address = options.source_address,
                    .create_greeting = create_greeting,
                    .tune_socket = std::bind_front(tune_receiving_socket, options.keepalive_period),
                    // The kernel repeats the SYN once. More would keep a slow host saturated.
                    .connect_timeout = kSynTimeout + kMaxBackoff,
                    .get_min_delay = get_min_delay,
                    .on_failure = handle_failure,
                    .lookup_budget = lookup_budget},
        std::bind_front(&SenderConnections::add_connection, this, sender_id));
    if (!entries_[index].is_suspended) entries_[index].dialer->start_dialing();
  }
}

IncomingConnection* SenderConnections::find_connection(SenderId sender_id) const {
  const std::size_t index = to_integer(sender_id);
  return index < entries_.size() ? entries_[index].connection.get() : nullptr;
}

std::vector<IncomingConnection*> SenderConnections::list_missing_connections(
    const FrameAssembly& frame) const {
  std::vector<IncomingConnection*> connections;
  if (frame.get_missing_count() == 0) return connections;
  for (const SenderId sender_id : frame.get_missing_senders()) {
    if (auto* connection = find_connection(sender_id)) connections.push_back(connection);
  }
  return connections;
}

void SenderConnections::request_connection(SenderId sender_id) {
  if (to_integer(sender_id) >= entries_.size()) return;
  Entry& entry = entries_[to_integer(sender_id)];
  // The dials ahead of an untried one may be those of frozen processes on a healthy host.
  if (entry.connection || (entry.is_suspended && entry.has_timed_out)) return;
  entry.is_suspended = false;
  entry.dialer->restart_dialing();
}

// A path that has only become longer must keep its connection, which has pieces in flight.
void SenderConnections::dial_replacement(SenderId sender_id) {
  const TimePoint start_time = context_.loop.get_time();
  entries_[to_integer(sender_id)].dialer->dial_once([this, sender_id, start_time] {
    const IncomingConnection* const connection = find_connection(sender_id);
    return connection != nullptr && connection->has_answered(context_.loop.get_time() - start_time);
  });
}

void SenderConnections::replace_connection(SenderId sender_id) {
  if (to_integer(sender_id) >= entries_.size()) return;
  if (find_connection(sender_id) != nullptr) close_connection(sender_id);
  mark_unreachable(sender_id);
  request_connection(sender_id);
}

void SenderConnections::set_grant_mode(bool requires_grants) {
  if (std::exchange(requires_grants_, requires_grants) == requires_grants) return;
  for (const Entry& entry : entries_) {
    if (!entry.connection) continue;
    entry.connection->send_feedback({FeedbackKind::kGrantMode, {}, requires_grants});
  }
}

void SenderConnections::repeat_grant_mode(SenderId sender_id) {
  if (IncomingConnection* const connection = find_connection(sender_id)) {
    connection->send_feedback({FeedbackKind::kGrantMode, {}, requires_grants_});
  }
}

void SenderConnections::schedule_input(SenderId sender_id) {
  Entry& entry = entries_[to_integer(sender_id)];
  if (!std::exchange(entry.is_scheduled, true)) scheduled_.push_back(sender_id);
}

void SenderConnections::schedule_early_input() {
  for (const SenderId sender_id : std::exchange(early_senders_, {})) {
    entries_[to_integer(sender_id)].has_early_piece = false;
    schedule_input(sender_id);
  }
}

void SenderConnections::process_input() {
  for (const SenderId sender_id : scheduled_) {
    if (const IncomingConnection* const connection = find_connection(sender_id))
      connection->prefetch_state();
  }
  for (const SenderId sender_id : std::exchange(scheduled_, {})) {
    Entry& entry = entries_[to_integer(sender_id)];
    entry.is_scheduled = false;
    if (!entry.connection) continue;
    const InputState state = entry.connection->process_input();
    if (state == InputState::kMoreInput) schedule_input(sender_id);
    if (state == InputState::kEarlyPiece && !std::exchange(entry.has_early_piece, true)) {
      early_senders_.push_back(sender_id);
    }
    if (state == InputState::kFailed) {
      close_connection(sender_id);
      entry.dialer->start_dialing();
    }
  }
}

// A host that does not answer gets the SYNs of one dialer per receiver, not one per sender.
void SenderConnections::suspend_dialer(std::size_t index) {
  Entry& failed = entries_[index];
  Entry* successor = nullptr;
  for (std::size_t offset = 1; offset < entries_.size(); ++offset) {
    Entry& other = entries_[(index + offset) % entries_.size()];
    if (other.connection || other.host != failed.host) continue;
    if (successor == nullptr || !other.is_suspended) successor = &other;
  }
  if (successor == nullptr) return;
  failed.dialer->stop_dialing();
  failed.is_suspended = failed.has_timed_out = true;
  mark_unreachable(static_cast<SenderId>(successor - entries_.data()));
  if (std::exchange(successor->is_suspended, false)) {
    successor->dialer->start_dialing();
  } else {
    successor->dialer->reschedule_dialing();
  }
}

// The host of the sender at `index` has answered.
void SenderConnections::resume_dialers(std::size_t index) {
  const bool is_prompt = context_.loop.get_time() - entries_[index].dial_time < kMaxPromptDialTime;
  int dial_count = is_prompt ? 2 : 1;
  for (std::size_t offset = 1; offset < entries_.size() && dial_count > 0; ++offset) {
    Entry& entry = entries_[(index + offset) % entries_.size()];
    if (!entry.is_suspended || entry.host != entries_[index].host) continue;
    --dial_count;
    entry.is_suspended = false;
    entry.dialer->restart_dialing();
  }
}

void SenderConnections::add_connection(SenderId sender_id, FileDescriptor socket) {
  resume_dialers(to_integer(sender_id));
  auto& connection = entries_[to_integer(sender_id)].connection;
  if (connection) {  // It has lost the race of dial_replacement, or its sender has moved.
    close_connection(sender_id);
    mark_unreachable(sender_id);
  }
  context_.grants.record_round_trip(sender_id, get_min_round_trip(socket.get()));
  connection = std::make_unique<IncomingConnection>(context_, sender_id, std::move(socket));
  if (requires_grants_) connection->send_feedback({FeedbackKind::kGrantMode, {}, 1});
  entries_[to_integer(sender_id)].is_unreachable = false;
  ++context_.counters.connected_sender_count;
  add_event(sender_id, ConnectionEvent::kConnected);
}

void SenderConnections::close_connection(SenderId sender_id) {
  ++context_.counters.closed_connection_count;
  Entry& entry = entries_[to_integer(sender_id)];
  entry.connection.reset();
  if (std::exchange(entry.has_early_piece, false)) std::erase(early_senders_, sender_id);
  --context_.counters.connected_sender_count;
  add_event(sender_id, ConnectionEvent::kClosed);
}

void SenderConnections::mark_unreachable(SenderId sender_id) {
  if (std::exchange(entries_[to_integer(sender_id)].is_unreachable, true)) return;
  add_event(sender_id, ConnectionEvent::kUnreachable);
}

void SenderConnections::add_event(SenderId sender_id, ConnectionEvent event) {
  events_.emplace_back(sender_id, event);
  on_event_();
}

bool SenderConnections::is_piece_missing(SenderId sender_id) const {
  return std::ranges::any_of(context_.assemblies, [&](const auto& entry) {
    return entry.second->frame.is_missing(sender_id);
  });
}

}  // namespace tfb
