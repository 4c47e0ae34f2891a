// A Listener and a Dialer on loopback.
#include <deque>
#include <thread>

#include "net/counters.h"
#include "net/dialer.h"
#include "net/handshake.h"
#include "net/listener.h"
#include "net/route.h"
#include "support/loop_utilities.h"
#include "support/reserved_port.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

class ConnectionTest : public testing::Test {
 protected:
  std::uint16_t start_listener() {
    listener_.emplace(loop_, listener_credentials_, listen_options_,
                      [this](FileDescriptor socket, Peer peer) {
                        accepted_socket_ = std::move(socket);
                        peers_.push_back(std::move(peer));
                      });
    return dial_options_.endpoint.port = listener_->get_port();
  }

  void start_dialer() {
    dialer_.emplace(loop_, dialer_credentials_, dial_options_, [this](FileDescriptor socket) {
      send(socket.get(), "data", 4, MSG_NOSIGNAL);
      dialed_socket_ = std::move(socket);
    });
    dialer_->start_dialing();
  }

  void wait_for_peers(std::size_t count) {
    wait_until(loop_, [&] { return peers_.size() == count; });
  }

  void expect_dial_error(const std::string& text) {
    wait_until(loop_, [&] { return dialer_->get_last_error().find(text) != std::string::npos; });
    EXPECT_TRUE(peers_.empty());
    EXPECT_FALSE(dialed_socket_.is_open());
  }

  void expect_refusal(const std::string& text) {
    start_listener();
    const std::uint64_t rejected_count = get_network_counters().rejected_handshake_count;
    start_dialer();
    expect_dial_error(text);
    wait_until(loop_,
               [&] { return get_network_counters().rejected_handshake_count > rejected_count; });
  }

  EventLoop loop_;
  Credentials listener_credentials_{"cluster", PeerRole::kSender, "listener", Key{1}};
  Credentials dialer_credentials_{"cluster", PeerRole::kReceiver, "dialer", Key{1}};
  ReservedPort port_;
  ListenOptions listen_options_{port_.get_endpoint()};
  DialOptions dial_options_{{"127.0.0.1"}, "listener"};
  std::optional<Listener> listener_;
  std::optional<Dialer> dialer_;
  std::vector<Peer> peers_;
  FileDescriptor accepted_socket_;
  FileDescriptor dialed_socket_;
};

TEST_F(ConnectionTest, PassesIdentityAndLeavesLaterBytesUnread) {
  start_listener();
  dial_options_.create_greeting = [] { return Bytes{7, 8}; };
  dial_options_.source_address = "127.0.0.9";
  start_dialer();
  wait_for_peers(1);
  EXPECT_EQ(peers_[0].role, PeerRole::kReceiver);
  EXPECT_EQ(peers_[0].name, "dialer");
  EXPECT_EQ(peers_[0].greeting, dial_options_.create_greeting());
  EXPECT_EQ(get_local_address(dialed_socket_.get()).get_endpoint().host, "127.0.0.9");
  EXPECT_EQ(RawPeer(loop_, std::move(accepted_socket_)).read_at_least(4), "data");
}

TEST_F(ConnectionTest, ResolvesHostNames) {
  start_listener();
  dial_options_.endpoint.host = dial_options_.source_address = "localhost";
  start_dialer();
  wait_for_peers(1);
}

TEST_F(ConnectionTest, ConcurrentLookupsOfOneHostKeepTheirPorts) {
  std::vector<std::shared_ptr<RouteCallback>> callbacks;
  std::size_t answer_count = 0;
  for (std::uint16_t port = 1; port <= 600; ++port) {
    callbacks.push_back(std::make_shared<RouteCallback>(
        [&, port](const std::optional<Route>& route, const std::string& error) {
          ++answer_count;
          ASSERT_TRUE(route) << error;
          EXPECT_EQ(route->destination.get_endpoint().port, port);
        }));
    resolve_route(loop_, {"localhost", port}, "", callbacks.back());
  }
  while (answer_count < callbacks.size()) loop_.run_once();
}

TEST_F(ConnectionTest, DialerMayBeDestroyedDuringALookup) {
  start_listener();
  dial_options_.endpoint.host = "localhost";
  start_dialer();
  loop_.run_once();
  start_dialer();
  wait_for_peers(1);
}

TEST_F(ConnectionTest, RetriesUntilTheListenerIsBack) {
  start_listener();
  listener_.reset();
  start_dialer();
  expect_dial_error("Connection refused");
  start_listener();
  wait_for_peers(1);
  EXPECT_EQ(dialer_->get_last_error(), "");
  dialer_->start_dialing();
  wait_for_peers(2);
}

TEST_F(ConnectionTest, WaitsForTheMinimumDelayUntilItIsRescheduled) {
  Duration min_delay = 1h;
  dial_options_.get_min_delay = [&] { return min_delay; };
  start_listener();
  start_dialer();
  const TimePoint end_time = loop_.get_time() + 50ms;
  while (loop_.get_time() < end_time) loop_.run_once(end_time);
  EXPECT_TRUE(peers_.empty());
  min_delay = {};
  dialer_->reschedule_dialing();
  wait_for_peers(1);
}

TEST_F(ConnectionTest, ObsoleteAttemptReplacesNoConnection) {
  start_listener();
  start_dialer();
  wait_for_peers(1);
  bool is_checked = false;
  dialer_->dial_once([&] { return is_checked = true; });
  wait_until(loop_, [&] { return is_checked; });
  EXPECT_FALSE(dialer_->is_dialing());
  EXPECT_EQ(dialer_->get_last_error(), "");
  dial_options_.create_greeting = [] { return Bytes{7}; };
  start_dialer();
  wait_for_peers(2);
  EXPECT_EQ(peers_[1].greeting, Bytes{7});
  dialer_->dial_once([] { return false; });
  wait_for_peers(3);
}

TEST_F(ConnectionTest, BackoffBoundsTheAttemptRate) {
  start_listener();
  listener_.reset();
  const std::uint64_t failed_count = get_network_counters().failed_dial_count;
  const TimePoint start_time = loop_.get_time();
  start_dialer();
  wait_until(loop_, [&] { return get_network_counters().failed_dial_count == failed_count + 6; });
  EXPECT_GE(loop_.get_time() - start_time, (20ms + 25ms + 31ms + 39ms + 48ms) / 2);
}

TEST_F(ConnectionTest, AbandonsAListenerThatNeverAnswersForANewEndpoint) {
  const FileDescriptor silent = create_listening_socket(resolve_address({"127.0.0.1"}), {});
  dial_options_.endpoint = get_local_address(silent.get()).get_endpoint();
  dial_options_.handshake_timeout = 200ms;
  start_dialer();
  expect_dial_error("the handshake timed out");
  dialer_->set_endpoint({"127.0.0.1", start_listener()});
  wait_for_peers(1);
}

TEST_F(ConnectionTest, RestartKeepsAHandshakeInProgress) {
  const FileDescriptor slow = create_listening_socket(resolve_address({"127.0.0.1"}), {});
  dial_options_.endpoint = get_local_address(slow.get()).get_endpoint();
  dial_options_.handshake_timeout = 1h;
  start_dialer();
  FileDescriptor first;
  wait_until(loop_, [&] {
    if (!first.is_open()) first = FileDescriptor(accept(slow.get(), nullptr, nullptr));
    return first.is_open();
  });
  Hello hello;
  wait_until(loop_, [&] { return recv(first.get(), &hello, sizeof hello, MSG_DONTWAIT) > 0; });
  dialer_->restart_dialing();
  EXPECT_EQ(recv(first.get(), &hello, sizeof hello, MSG_DONTWAIT), -1);  // 0 after a close.
  EXPECT_EQ(errno, EAGAIN);
}

TEST_F(ConnectionTest, RestartAddsAnAttemptAndKeepsTheUnansweredOne) {
  // The kernel discards a SYN while the accept queue is full.
  const FileDescriptor full = create_listening_socket(resolve_address({"127.0.0.1"}), {});
  ASSERT_EQ(listen(full.get(), 0), 0);
  const SocketAddress address = get_local_address(full.get());
  const FileDescriptor queued = create_connecting_socket(address, std::nullopt, {});
  dial_options_.endpoint = address.get_endpoint();
  dial_options_.connect_timeout = dial_options_.handshake_timeout = 1h;
  start_dialer();
  loop_.run_once(loop_.get_time());
  ASSERT_EQ(listen(full.get(), 8), 0);
  dialer_->restart_dialing();
  std::vector<FileDescriptor> accepted;
  wait_until(loop_, [&] {
    FileDescriptor socket(accept(full.get(), nullptr, nullptr));
    if (socket.is_open()) accepted.push_back(std::move(socket));
    return accepted.size() == 3;
  });
  dialer_->restart_dialing();
  loop_.run_once(loop_.get_time());
  EXPECT_EQ(accept(full.get(), nullptr, nullptr), -1);
}

TEST_F(ConnectionTest, RefusesAnotherKey) {
  dialer_credentials_.cluster_key = Key{2};
  expect_refusal("another key");
}

TEST_F(ConnectionTest, RefusesAKeylessDialer) {
  dialer_credentials_.cluster_key.reset();
  expect_refusal("another key, or none");
}

TEST_F(ConnectionTest, RefusesAKeylessListener) {
  listener_credentials_.cluster_key.reset();
  expect_refusal("another key, or none");
}

TEST_F(ConnectionTest, RefusesAnotherCluster) {
  dialer_credentials_.cluster_id = "other";
  expect_refusal("another cluster_id");
}

TEST_F(ConnectionTest, RefusesAnotherNode) {
  dial_options_.peer_name = "other";
  expect_refusal("another node listens");
}

TEST_F(ConnectionTest, WithoutAKeyListensOnLoopbackOnly) {
  listener_credentials_.cluster_key.reset();
  listen_options_.endpoint.host = "0.0.0.0";
  EXPECT_THAT([&] { start_listener(); }, throws_message("loopback addresses only"));
}

TEST_F(ConnectionTest, AnswersAnotherVersionAfterItsFirstFourBytes) {
  RawPeer peer(loop_, start_listener());
  peer.send_bytes(Bytes{'T', 'F', 'B', kProtocolVersion + 1});
  EXPECT_EQ(HandshakeStatus(peer.read_until_closed().at(0)), HandshakeStatus::kWrongVersion);
}

TEST_F(ConnectionTest, ClosesAFloodOfGarbageAndAWrongProof) {
  RawPeer flooding(loop_, start_listener());
  flooding.send_bytes(Bytes(8 << 20, 'x'));
  flooding.read_until_closed();
  RawPeer keyless(loop_, listener_->get_port());
  keyless.send_bytes(get_object_bytes(create_hello(dialer_credentials_, "", {})));
  keyless.send_bytes(Proof{});
  keyless.read_until_closed();
  EXPECT_TRUE(peers_.empty());
}

TEST_F(ConnectionTest, AcceptsAHandshakeThatArrivesByteByByte) {
  RawPeer peer(loop_, start_listener());
  const auto send_slowly = [&](ByteView bytes) {
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      peer.send_bytes(bytes.subspan(index, 1));
      loop_.run_once(loop_.get_time());
    }
  };
  const Hello hello = create_hello(dialer_credentials_, "", {});
  send_slowly(get_object_bytes(hello));
  Challenge challenge;
  peer.read_at_least(sizeof challenge).copy(reinterpret_cast<char*>(&challenge), sizeof challenge);
  send_slowly(create_proof(dialer_credentials_, hello, challenge));
  wait_for_peers(1);
}

TEST_F(ConnectionTest, ClosesAStalledHandshake) {
  listen_options_.handshake_timeout = 20ms;
  RawPeer peer(loop_, start_listener());
  peer.send_bytes(Bytes{'T'});
  EXPECT_EQ(peer.read_until_closed(), "");
}

// A listener that is short of CPU has more ready sockets than one round of its loop serves.
TEST_F(ConnectionTest, AProofThatArrivedInTimeOutlastsTheHandshakeTimeout) {
  listen_options_.handshake_timeout = 500ms;
  start_listener();
  EventLoop dialer_loop;
  std::deque<Dialer> dialers;
  std::vector<FileDescriptor> sockets;
  for (int count = 0; count < 4; ++count) {
    dialers
        .emplace_back(dialer_loop, dialer_credentials_, dial_options_,
                      [&](FileDescriptor socket) { sockets.push_back(std::move(socket)); })
        .start_dialing();
  }
  while (sockets.size() < dialers.size()) {
    loop_.run_once(loop_.get_time());
    dialer_loop.run_once(dialer_loop.get_time());
  }
  std::this_thread::sleep_for(listen_options_.handshake_timeout);
  loop_.run_once(kNever, /*max_event_count=*/1);
  EXPECT_EQ(peers_.size(), dialers.size());
}

TEST_F(ConnectionTest, StalledHandshakesAreBoundedAndDoNotExcludeAPeer) {
  listen_options_.max_handshake_count = 4;
  listen_options_.handshake_timeout = 1h;
  start_listener();
  std::deque<RawPeer> stalled;
  for (int index = 0; index < 20; ++index) {
    stalled.emplace_back(loop_, listener_->get_port()).send_bytes(Bytes{'T'});
  }
  wait_until(loop_, [&] {
    return std::count_if(stalled.begin(), stalled.end(), std::mem_fn(&RawPeer::is_closed)) == 16;
  });
  start_dialer();
  wait_for_peers(1);
}

}  // namespace
}  // namespace tfb
