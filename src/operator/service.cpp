#include "operator/service.h"

#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "net/message_connection.h"
#include "operator/client/requests.h"
#include "operator/format/text.h"

namespace tfb {
namespace {

// Per role, so that observers cannot displace an operator. A new connection replaces the one that
// has been idle longest.
constexpr std::size_t kMaxConnectionCount = 64;
// However many clients ask, the replica computes at most one status per period.
constexpr Duration kStatusPeriod = 10ms;

class LoopThread {
 public:
  ~LoopThread() { stop_thread(); }

  EventLoop& get_loop() { return loop_; }
  void post_task(std::function<void()> task) { loop_.get_task_queue()->post_task(std::move(task)); }

  void stop_thread() {
    if (!thread_.joinable()) return;
    post_task([this] { is_stopped_ = true; });
    thread_.join();
  }

 private:
  void run_loop() {
    // A batch thread never preempts the replica's thread when it wakes up. It also gives up the
    // raised priority that it inherited; on Linux, both calls affect only this thread.
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
    setpriority(PRIO_PROCESS, 0, std::max(0, getpriority(PRIO_PROCESS, 0)));
    while (!is_stopped_) loop_.run_once();
  }

  EventLoop loop_;
  bool is_stopped_ = false;
  std::thread thread_{[this] { run_loop(); }};
};

}  // namespace

// A request passes from the socket thread to the replica's, and a ledger query on to the query
// thread. A client's id is also the id of its one request.
class OperatorService::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  using ClientId = std::uint64_t;

  Implementation(EventLoop& replica_loop, Replica& replica, Ledger& ledger)
      : replica_loop_(replica_loop), replica_(replica), ledger_(ledger) {}

  WaitScanner& get_scanner() { return scanner_; }

  void stop_threads() {
    socket_thread_.stop_thread();
    query_thread_.stop_thread();
  }

  void adopt_connection(FileDescriptor socket, const Peer& peer) {
    socket_thread_.post_task(
        [this, role = peer.role, shared = std::make_shared<FileDescriptor>(std::move(socket))] {
          add_client(std::move(*shared), role);
        });
  }

  void post_reply(ClientId id, OperatorReply reply) {
    socket_thread_.post_task(
        [this, id, reply = std::move(reply)] { send_reply(id, encode(reply)); });
  }

 private:
  struct Client {
    PeerRole role{};
    TimePoint request_time;
    bool has_request = false;
    std::unique_ptr<MessageConnection> connection;  // Null if it closed during a request.
  };

  void add_client(FileDescriptor socket, PeerRole role) {
    if (!reserve_connection(role)) {
      log_warning("operator_connection_refused", {{"connection_count", kMaxConnectionCount}});
      return;
    }
    const ClientId id = next_client_id_++;
    EventLoop& loop = socket_thread_.get_loop();
    clients_[id] = {role, loop.get_time(), false,
                    std::make_unique<MessageConnection>(
                        loop, std::move(socket),
                        MessageLimits{kMaxOperatorRequestBytes, kMaxOperatorReplyBytes},
                        [this, id](ByteView message) { return receive_request(id, message); },
                        [this, id](const std::string&) { close_client(id); })};
  }

  bool reserve_connection(PeerRole role) {
    std::size_t count = 0;
    std::optional<ClientId> oldest;
    for (const auto& [id, client] : clients_) {
      if (client.role != role) continue;
      ++count;
      if (client.has_request) continue;
      if (!oldest || client.request_time < clients_.at(*oldest).request_time) oldest = id;
    }
    return count < kMaxConnectionCount || (oldest && clients_.erase(*oldest) > 0);
  }

  // A client keeps its entry until its request is answered, which bounds the queued requests.
  void close_client(ClientId id) {
    if (clients_.at(id).has_request) {
      clients_.at(id).connection.reset();
    } else {
      clients_.erase(id);
    }
  }

  bool receive_request(ClientId id, ByteView message) {
    Client& client = clients_.at(id);
    const auto request = decode<OperatorRequest>(message);
    if (!request || client.has_request || client.connection->get_queued_bytes() > 0) return false;
    client.has_request = true;
    client.request_time = socket_thread_.get_loop().get_time();
    std::visit(Overloaded{[&](const StatusRequest&) { request_status(id); },
                          [&](const LedgerEndRequest&) { request_ledger_end(id); },
                          [&](const WaitQuery& query) { request_waits(id, query); },
                          [&](const OperatorCommand& command) { submit_command(id, command); },
                          [&](const LedgerRequest& query) { submit_query(id, query); }},
               *request);
    return true;
  }

  void send_reply(ClientId id, ByteView reply) {
    Client& client = clients_.at(id);
    client.has_request = false;
    if (client.connection) {
      client.connection->send_message(reply);
    } else {
      clients_.erase(id);
    }
  }

  // The task is skipped if the service is destroyed first.
  void post_to_replica(std::function<void()> task) {
    replica_loop_.get_task_queue()->post_task([service = weak_from_this(), task = std::move(task)] {
      if (!service.expired()) task();
    });
  }

  void request_status(ClientId id) {
    status_clients_.push_back(id);
    status_timer_.set_deadline(next_status_time_);
  }

  Bytes encode_status(const ClusterStatus& status) const {
    return encode(OperatorReply(ReplicaStatus{status, ledger_.get_state(), get_unix_time()}));
  }

  void fetch_status() {
    next_status_time_ = socket_thread_.get_loop().get_time() + kStatusPeriod;
    post_to_replica([this, ids = std::exchange(status_clients_, {})] {
      socket_thread_.post_task([this, ids, status = replica_.get_status(replica_loop_.get_time())] {
        const Bytes reply = encode_status(status);
        for (const ClientId id : ids) send_reply(id, reply);
      });
    });
  }

  void request_ledger_end(ClientId id) {
    post_to_replica([this, id] {
      const ClusterStatus status{.replica_index = replica_.get_index(),
                                 .is_caught_up = replica_.is_caught_up(),
                                 .leader_index = replica_.get_leader_index(),
                                 .recovery_wait_reason = replica_.get_recovery_wait_reason(),
                                 .term = replica_.get_term(),
                                 .ledger_record_count = replica_.get_record_count()};
      socket_thread_.post_task([this, id, status] { send_reply(id, encode_status(status)); });
    });
  }

  void request_waits(ClientId id, const WaitQuery& query) {
    post_to_replica([this, id, query] {
      scanner_.add_query(query, [this, id](std::shared_ptr<const WaitReport> report) {
        socket_thread_.post_task([this, id, report = std::move(report)] {
          send_reply(id, encode(OperatorReply(*report)));
        });
      });
    });
  }

  void submit_command(ClientId id, const OperatorCommand& command) {
    if (clients_.at(id).role != PeerRole::kOperator) {
      log_warning("operator_command_refused", {{"description", command.description}});
      post_reply(id, CommandResult{CommandStatus::kRefused, "the command needs the operator key"});
      return;
    }
    if (!std::holds_alternative<WaitRequest>(command.request)) {
      log_info("operator_command", {{"description", command.description}});
    }
    post_to_replica(
        [this, id, command] { replica_.submit_command(id, command, replica_loop_.get_time()); });
  }

  void submit_query(ClientId id, const LedgerRequest& request) {
    post_to_replica([this, id, request] {
      query_thread_.post_task([this, id, request, is_caught_up = replica_.is_caught_up()] {
        post_reply(id, answer_query(request, is_caught_up));
      });
    });
  }

  OperatorReply answer_query(const LedgerRequest& request, bool is_caught_up) {
    if (!request.accepts_stale_ledger && (!is_caught_up || ledger_.get_state().is_copying)) {
      return LedgerRefusal{"the replica is still catching up"};
    }
    try {
      return ledger_.read_page(request.query);
    } catch (const std::exception& error) {
      return LedgerRefusal{error.what()};
    }
  }

  EventLoop& replica_loop_;
  Replica& replica_;
  Ledger& ledger_;
  WaitScanner scanner_{replica_loop_, replica_};
  LoopThread query_thread_;
  LoopThread socket_thread_;
  // The rest belongs to the socket thread.
  std::map<ClientId, Client> clients_;
  ClientId next_client_id_ = 0;
  std::vector<ClientId> status_clients_;
  TimePoint next_status_time_;
  Timer status_timer_{socket_thread_.get_loop(), [this] { fetch_status(); }};
};

OperatorService::OperatorService(EventLoop& replica_loop, Replica& replica, Ledger& ledger)
    : implementation_(std::make_shared<Implementation>(replica_loop, replica, ledger)) {}

OperatorService::~OperatorService() { implementation_->stop_threads(); }

void OperatorService::adopt_connection(FileDescriptor socket, const Peer& peer) {
  implementation_->adopt_connection(std::move(socket), peer);
}

WaitScanner& OperatorService::get_scanner() { return implementation_->get_scanner(); }

void OperatorService::complete_command(std::uint64_t request_id, const CommandResult& result) {
  implementation_->post_reply(request_id, result);
}

}  // namespace tfb
