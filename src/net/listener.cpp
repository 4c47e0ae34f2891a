#include "net/listener.h"

#include <list>

#include "base/log.h"
#include "net/acceptor.h"
#include "net/counters.h"
#include "net/fixed_message.h"
#include "net/handshake.h"

namespace tfb {
namespace {

// Peers without the key must leave descriptors for the others, and for the node's files.
std::size_t limit_handshake_count(std::size_t max_count) {
  return std::min<std::size_t>(max_count, sysconf(_SC_OPEN_MAX) / 4);
}

}  // namespace

class Listener::Implementation {
 public:
  Implementation(EventLoop& loop, const Credentials& credentials, ListenOptions options,
                 PeerCallback on_peer)
      : loop_(loop),
        credentials_(credentials),
        options_(std::move(options)),
        on_peer_(std::move(on_peer)),
        expiry_timer_(loop, [this] { expire_handshakes(); }),
        acceptor_(loop, options_.endpoint, credentials.cluster_key.has_value(),
                  options_.tune_socket, std::bind_front(&Implementation::begin_handshake, this)) {}

  std::uint16_t get_port() const { return acceptor_.get_port(); }

 private:
  struct Handshake {
    FileDescriptor socket;
    SocketAddress address;
    TimePoint deadline;
    PartialMessage<Hello> hello;
    Challenge challenge;
    PartialMessage<Proof> proof;
    std::optional<Watch> watch;
  };
  using Position = std::list<Handshake>::iterator;

  void begin_handshake(FileDescriptor socket, const SocketAddress& address) {
    if (handshakes_.size() >= max_handshake_count_) {
      reject_handshake(handshakes_.begin(), "too many unauthenticated connections");
    }
    const auto handshake = handshakes_.emplace(handshakes_.end());
    handshake->socket = std::move(socket);
    handshake->address = address;
    handshake->deadline = loop_.get_time() + options_.handshake_timeout;
    handshake->watch.emplace(loop_, handshake->socket.get(), EPOLLIN,
                             [this, handshake](std::uint32_t) {
                               if (handshake->hello.is_complete()) return read_proof(handshake);
                               read_hello(handshake);
                             });
    expiry_timer_.set_deadline(handshakes_.front().deadline);
    read_hello(handshake);
  }

  void read_hello(Position handshake) {
    const int socket = handshake->socket.get();
    if (!handshake->hello.receive_bytes(socket)) {
      return reject_handshake(handshake, "the peer closed the connection");
    }
    const Hello& hello = handshake->hello.message;
    if (!handshake->hello.is_complete() &&
        check_hello_prefix(hello) == HandshakeStatus::kAccepted) {
      return;
    }
    handshake->challenge = create_challenge(credentials_, hello);
    // If this fails, so does the next read.
    send_fixed_message(socket, handshake->challenge);
    if (handshake->challenge.status != HandshakeStatus::kAccepted) {
      reject_handshake(handshake, describe_status(handshake->challenge.status));
    }
  }

  void read_proof(Position handshake) {
    if (!handshake->proof.receive_bytes(handshake->socket.get())) {
      return reject_handshake(handshake, "the peer closed the connection without proving the key");
    }
    if (!handshake->proof.is_complete()) return;
    std::optional<Peer> peer = check_proof(credentials_, handshake->hello.message,
                                           handshake->challenge, handshake->proof.message);
    if (!peer) return reject_handshake(handshake, describe_status(HandshakeStatus::kWrongKey));
    FileDescriptor socket = std::move(handshake->socket);
    handshakes_.erase(handshake);
    on_peer_(std::move(socket), std::move(*peer));
  }

  void reject_handshake(Position handshake, std::string_view cause) {
    ++get_network_counters().rejected_handshake_count;
    log_warning(
        "handshake_rejected",
        {{"address", format_endpoint(handshake->address.get_endpoint())}, {"cause", cause}});
    handshakes_.erase(handshake);
  }

  // This process may be the slow end. A dialer that has sent its proof is already connected, and
  // would have to begin again.
  void expire_handshakes() {
    while (!handshakes_.empty() && handshakes_.front().deadline <= loop_.get_time()) {
      const std::size_t count = handshakes_.size();
      if (handshakes_.front().hello.is_complete()) read_proof(handshakes_.begin());
      if (handshakes_.size() == count)
        reject_handshake(handshakes_.begin(), "the handshake timed out");
    }
    if (!handshakes_.empty()) expiry_timer_.set_deadline(handshakes_.front().deadline);
  }

  EventLoop& loop_;
  const Credentials& credentials_;
  ListenOptions options_;
  const std::size_t max_handshake_count_ = limit_handshake_count(options_.max_handshake_count);
  PeerCallback on_peer_;
  std::list<Handshake> handshakes_;  // Oldest first.
  Timer expiry_timer_;
  Acceptor acceptor_;
};

Listener::Listener(EventLoop& loop, const Credentials& credentials, ListenOptions options,
                   PeerCallback on_peer)
    : implementation_(std::make_unique<Implementation>(loop, credentials, std::move(options),
                                                       std::move(on_peer))) {}

Listener::~Listener() = default;

std::uint16_t Listener::get_port() const { return implementation_->get_port(); }

}  // namespace tfb
