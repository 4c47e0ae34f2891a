#include "operator/service.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <deque>

#include "base/codec.h"
#include "operator/client/replica_channel.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

struct TestClient {
  std::unique_ptr<MessageConnection> connection;
  std::optional<OperatorReply> reply;
  bool is_closed = false;
};

// The service of a replica with an empty disk and no peers: it never catches up or leads.
class OperatorServiceTest : public testing::Test, public ReplicaOutput {
 public:
  void send_to_node(ConnectionId, ByteView) override {}
  void send_to_replica(ReplicaIndex, ByteView) override {}
  void write_storage(std::uint64_t, StorageWrite) override {}
  void append_to_ledger(std::uint64_t, std::span<const LedgerRecord>) override {}
  void complete_command(std::uint64_t request_id, const CommandResult& result) override {
    service.complete_command(request_id, result);
  }

  FileDescriptor connect_socket(PeerRole role) {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()),
                      "socketpair");
    service.adopt_connection(FileDescriptor(sockets[0]), {role});
    return FileDescriptor(sockets[1]);
  }

  TestClient& connect_client(PeerRole role) {
    TestClient& client = clients.emplace_back();
    client.connection = std::make_unique<MessageConnection>(
        loop, connect_socket(role), MessageLimits{},
        [&client](ByteView message) {
          return (client.reply = decode<OperatorReply>(message)).has_value();
        },
        [&client](const std::string&) { client.is_closed = true; });
    return client;
  }

  // Returns false if the connection closed instead.
  bool wait_for_reply(const TestClient& client) {
    const TimePoint deadline = get_current_time() + 20s;
    while (!client.reply && !client.is_closed && get_current_time() < deadline)
      loop.run_once(deadline);
    EXPECT_TRUE(client.reply || client.is_closed);
    return client.reply.has_value();
  }

  template <typename Reply>
  Reply exchange_request(TestClient& client, const OperatorRequest& request) {
    client.reply.reset();
    client.connection->send_message(encode(request));
    wait_for_reply(client);
    return std::get<Reply>(client.reply.value());
  }

  TemporaryDirectory directory;
  EventLoop loop;
  Ledger ledger{{directory.get_path()}};
  Replica replica{{}, {}, *this, get_current_time()};
  OperatorService service{loop, replica, ledger};
  std::deque<TestClient> clients;
};

TEST_F(OperatorServiceTest, OnlyAnOperatorsCommandReachesTheReplica) {
  const OperatorCommand command{"stop", StopRunRequest{}};
  EXPECT_EQ(exchange_request<CommandResult>(connect_client(PeerRole::kObserver), command).status,
            CommandStatus::kRefused);
  EXPECT_EQ(exchange_request<CommandResult>(connect_client(PeerRole::kOperator), command).status,
            CommandStatus::kNotLeader);
}

TEST_F(OperatorServiceTest, AReplicaThatIsNotCaughtUpAnswersOnlyStaleQueries) {
  ledger.append_records(0, std::vector<LedgerRecord>(3));
  TestClient& client = connect_client(PeerRole::kObserver);
  const LedgerQuery query{{0, 3}};
  EXPECT_THAT(exchange_request<LedgerRefusal>(client, LedgerRequest{query}).message,
              testing::HasSubstr("catching up"));
  EXPECT_EQ(exchange_request<LedgerPage>(client, LedgerRequest{query, true}).records.size(), 3);
}

TEST_F(OperatorServiceTest, MalformedOrPipelinedRequestsCloseOnlyTheirConnection) {
  TestClient& other = connect_client(PeerRole::kObserver);
  const Bytes status_request = encode(OperatorRequest(StatusRequest{}));
  for (const Bytes& second_request : {Bytes{0xFF}, status_request}) {
    TestClient& client = connect_client(PeerRole::kObserver);
    client.connection->queue_message(status_request);
    client.connection->queue_message(second_request);
    client.connection->flush_messages();
    EXPECT_FALSE(wait_for_reply(client));
  }
  EXPECT_FALSE(exchange_request<ReplicaStatus>(other, StatusRequest{}).cluster.is_caught_up);
}

TEST_F(OperatorServiceTest, IdleObserversDisplaceNeitherNewOnesNorAnOperator) {
  TestClient& operator_client = connect_client(PeerRole::kOperator);
  TestClient& oldest = connect_client(PeerRole::kObserver);
  std::vector<FileDescriptor> idle_sockets;
  while (idle_sockets.size() < 100) idle_sockets.push_back(connect_socket(PeerRole::kObserver));
  EXPECT_FALSE(wait_for_reply(oldest));
  for (TestClient* client : {&operator_client, &connect_client(PeerRole::kObserver)}) {
    EXPECT_FALSE(exchange_request<ReplicaStatus>(*client, StatusRequest{}).cluster.leader_index);
  }
}

}  // namespace
}  // namespace tfb
