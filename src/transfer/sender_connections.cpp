#include "transfer/sender_connections.h"

#include <algorithm>

#include "base/codec.h"
#include "transfer/data_socket.h"

namespace tfb {

namespace {

// The delay between attempts is about a quarter of the outage so far. With the dialer's jitter of
// 50%, a sender that returns is always reached within 1 s.
constexpr int kBackoffGrowthPercent = 25;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 640ms;
// The kernel repeats the SYN after 1 s. Faster attempts by all receivers keep a slow sender host
// saturated (journal/scale.md); a receiver that gets a frame dials at once anyway.
constexpr Duration kConnectTimeout = 2s;
// A killed sender is not back sooner, and all receivers notice its exit at the same time.
constexpr Duration kIdleRedialDelay = 20ms;

}  // namespace

void SenderConnections::connect_to_senders(const Credentials& credentials,
                                           const PieceReceiverOptions& options,
                                           const DataGreeting& greeting,
                                           std::function<void()> on_change) {
  on_change_ = std::move(on_change);
  greeting_burst_limit_bytes_ = burst_limit_bytes_ = greeting.burst_limit_bytes;
  entries_.resize(options.senders.size());
  for (std::size_t count = 0; count < entries_.size(); ++count) {
    // Each receiver begins with another sender.
    const std::size_t index = (count + to_integer(greeting.receiver_id)) % entries_.size();
    entries_[index].host = options.senders[index].endpoint.host;
    const auto handle_failure = [this, index](bool is_timeout) {
      is_timeout ? suspend_dialer(index) : resume_dialers(index);
    };
    entries_[index].dialer =
        std::make_unique<Dialer>(context_.loop, credentials,
                                 DialOptions{.endpoint = options.senders[index].endpoint,
                                             .peer_name = options.senders[index].name,
                                             .source_address = options.source_address,
                                             .greeting = encode(greeting),
                                             .tune_socket = tune_data_socket,
                                             .connect_timeout = kConnectTimeout,
                                             .min_backoff = kMinBackoff,
                                             .max_backoff = kMaxBackoff,
                                             .backoff_growth_percent = kBackoffGrowthPercent,
                                             .on_failure = handle_failure},
                                 [this, index](FileDescriptor socket) {
                                   add_connection(static_cast<SenderId>(index), std::move(socket));
                                 });
    entries_[index].dialer->start_dialing();
  }
}

IncomingConnection* SenderConnections::find_connection(SenderId sender_id) const {
  const std::size_t index = to_integer(sender_id);
  return index < entries_.size() ? entries_[index].connection.get() : nullptr;
}

void SenderConnections::replace_connection(SenderId sender_id) {
  if (to_integer(sender_id) >= entries_.size()) return;
  if (find_connection(sender_id) != nullptr) close_connection(sender_id);
  Entry& entry = entries_[to_integer(sender_id)];
  if (!entry.is_suspended) entry.dialer->restart_dialing();
}

void SenderConnections::repeat_dial(SenderId sender_id) {
  if (to_integer(sender_id) < entries_.size())
    entries_[to_integer(sender_id)].dialer->repeat_attempt();
}

void SenderConnections::set_burst_limit(std::uint64_t burst_limit_bytes) {
  const auto [low, high] = std::minmax(burst_limit_bytes, burst_limit_bytes_);
  const bool is_restored = burst_limit_bytes == greeting_burst_limit_bytes_ && low != high;
  if ((high < 2 * low || low == high) && !is_restored) return;
  burst_limit_bytes_ = burst_limit_bytes;
  for (const Entry& entry : entries_) {
    if (!entry.connection) continue;
    entry.connection->send_feedback({FeedbackKind::kBurstLimit, {}, burst_limit_bytes_});
  }
}

void SenderConnections::schedule_input(SenderId sender_id) {
  Entry& entry = entries_[to_integer(sender_id)];
  if (!std::exchange(entry.is_scheduled, true)) scheduled_.push_back(sender_id);
}

void SenderConnections::schedule_overtaking_input() {
  for (const SenderId sender_id : std::exchange(overtaking_, {})) {
    entries_[to_integer(sender_id)].is_overtaking = false;
    schedule_input(sender_id);
  }
}

void SenderConnections::process_input() {
  for (const SenderId sender_id : std::exchange(scheduled_, {})) {
    Entry& entry = entries_[to_integer(sender_id)];
    entry.is_scheduled = false;
    if (!entry.connection) continue;
    const InputState state = entry.connection->process_input();
    if (state == InputState::kMoreInput) schedule_input(sender_id);
    if (state == InputState::kOvertaking && !std::exchange(entry.is_overtaking, true)) {
      overtaking_.push_back(sender_id);
    }
    if (state == InputState::kFailed) {
      close_connection(sender_id);
      entry.dialer->start_dialing(is_piece_missing(sender_id) ? 0ms : kIdleRedialDelay);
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
  failed.is_suspended = true;
  if (std::exchange(successor->is_suspended, false)) {
    successor->dialer->start_dialing();
  } else {
    ++suspended_count_;
  }
}

// The host of the sender at `index` has answered.
void SenderConnections::resume_dialers(std::size_t index) {
  if (suspended_count_ == 0) return;
  for (Entry& entry : entries_) {
    if (!entry.is_suspended || entry.host != entries_[index].host) continue;
    entry.is_suspended = false;
    --suspended_count_;
    entry.dialer->restart_dialing();
  }
}

void SenderConnections::add_connection(SenderId sender_id, FileDescriptor socket) {
  resume_dialers(to_integer(sender_id));
  auto& connection = entries_[to_integer(sender_id)].connection;
  connection = std::make_unique<IncomingConnection>(context_, sender_id, std::move(socket));
  if (burst_limit_bytes_ != greeting_burst_limit_bytes_) {
    connection->send_feedback({FeedbackKind::kBurstLimit, {}, burst_limit_bytes_});
  }
  changes_.emplace_back(sender_id, true);
  on_change_();
}

void SenderConnections::close_connection(SenderId sender_id) {
  ++context_.counters.closed_connection_count;
  Entry& entry = entries_[to_integer(sender_id)];
  entry.connection.reset();
  if (std::exchange(entry.is_overtaking, false)) std::erase(overtaking_, sender_id);
  changes_.emplace_back(sender_id, false);
}

bool SenderConnections::is_piece_missing(SenderId sender_id) const {
  return std::ranges::any_of(context_.assemblies, [&](const auto& entry) {
    return entry.second->frame.is_missing(sender_id);
  });
}

}  // namespace tfb
