#include "node/replica_directory.h"

#include <gmock/gmock.h>

#include "node/data_directory.h"
#include "support/cluster_file.h"
#include "support/loop_utilities.h"

namespace tfb {
namespace {

class ReplicaDirectoryTest : public testing::Test {
 protected:
  ReplicaDirectory load_directory() const { return {file_.load_config(), file_.get_directory()}; }
  std::string load_host() const { return load_directory().get_endpoint(1).host; }

  ClusterFile file_;
};

TEST_F(ReplicaDirectoryTest, KeepsTheNewestValidAddress) {
  ReplicaDirectory directory = load_directory();
  int change_count = 0;
  directory.set_change_callback([&] { ++change_count; });
  directory.merge_addresses({{1, {20, "new:1"}}});
  directory.merge_addresses({{1, {20, "new:1"}}});
  directory.merge_addresses({{1, {10, "old:1"}}});
  directory.merge_addresses({{1, {30, "no-port"}}, {3, {30, "absent:1"}}});
  EXPECT_EQ(change_count, 1);
  EXPECT_EQ(directory.get_endpoint(0), (Endpoint{"127.0.0.1", 7400}));
  EXPECT_EQ(directory.get_endpoint(1), (Endpoint{"new", 1}));
}

TEST_F(ReplicaDirectoryTest, RemembersAnAddressUntilTheClusterFileIsEdited) {
  load_directory().merge_addresses({{1, {20, "new:1"}}});
  EXPECT_EQ(load_host(), "new");
  file_.replace_text("127.0.0.[1-3]", "127.0.1.[1-3]");
  load_directory().merge_addresses({{1, {20, "new:1"}}});
  EXPECT_EQ(load_host(), "127.0.1.2");
}

TEST_F(ReplicaDirectoryTest, AClusterFileWithAnEarlierMoveIsNoEdit) {
  ReplicaDirectory running = load_directory();
  running.merge_addresses({{1, {20, "127.0.0.5:7400"}}});
  running.merge_addresses({{1, {30, "127.0.0.8:7400"}}});
  file_.replace_text("127.0.0.[1-3]", "127.0.0.[4-6]");
  EXPECT_EQ(load_host(), "127.0.0.8");
  file_.replace_text("127.0.0.[4-6]", "127.0.0.[7-9]");
  EXPECT_EQ(load_host(), "127.0.0.8");
  file_.replace_text("127.0.0.[7-9]", "127.0.0.[4-6]");
  EXPECT_EQ(load_host(), "127.0.0.5");
}

TEST_F(ReplicaDirectoryTest, NodeThatMissedAnEarlierMoveLearnsThatItIsNoEdit) {
  const ClusterFile replica_file;
  ReplicaDirectory replica(replica_file.load_config(), replica_file.get_directory());
  replica.merge_addresses({{1, {20, "127.0.0.5:7400"}}});
  replica.merge_addresses({{1, {30, "127.0.0.8:7400"}}});
  ReplicaDirectory node = load_directory();
  EventLoop loop;
  auto [replica_socket, node_socket] = create_socket_pair();
  const auto accept_message = [](ByteView /*message*/) { return true; };
  const auto ignore_close = [](const std::string& /*cause*/) {};
  MessageConnection to_node(loop, std::move(replica_socket), {}, accept_message, ignore_close);
  const MessageConnection to_replica(loop, std::move(node_socket), {},
                                     node.intercept_addresses(accept_message), ignore_close);
  replica.send_addresses(to_node);
  wait_until(loop, [&] { return node.get_endpoint(1).host == "127.0.0.8"; });
  file_.replace_text("127.0.0.[1-3]", "127.0.0.[4-6]");
  EXPECT_EQ(load_host(), "127.0.0.8");
}

TEST_F(ReplicaDirectoryTest, KeepsAnEditWhenReplicasAreAdded) {
  load_directory().merge_addresses({{1, {20, "new:1"}}});
  file_.replace_text("127.0.0.[1-3]", "127.0.1.[1-5]").replace_text("sched-[0-2]", "sched-[0-4]");
  load_directory().merge_addresses({{1, {20, "new:1"}}});
  EXPECT_EQ(load_host(), "127.0.1.2");
}

TEST_F(ReplicaDirectoryTest, ReadsVersion1OfTheFile) {
  std::filesystem::copy(TFB_SAMPLE_DIRECTORY "/node-v1/replica_addresses", file_.get_directory());
  EXPECT_EQ(load_host(), "new");
}

TEST_F(ReplicaDirectoryTest, IgnoresATruncatedFile) {
  load_directory().merge_addresses({{1, {20, "new:1"}}});
  const auto path = file_.get_directory() / "replica_addresses";
  const std::string content = read_small_file(path);
  for (std::size_t size = 0; size < content.size(); ++size) {
    replace_small_file(path, content.substr(0, size));
    EXPECT_EQ(load_host(), "127.0.0.2");
  }
}

TEST_F(ReplicaDirectoryTest, AddressesShareAConnectionWithOtherMessages) {
  const TemporaryDirectory other_directory;
  ReplicaDirectory source(file_.load_config(), other_directory.get_path());
  source.merge_addresses({{1, {20, "new:1"}}});
  ReplicaDirectory destination = load_directory();
  std::vector<std::uint8_t> received;
  EventLoop loop;
  auto sockets = create_socket_pair();
  MessageConnection output(loop, std::move(sockets.first), {}, {}, {});
  const MessageConnection input(loop, std::move(sockets.second), {},
                                destination.intercept_addresses([&](ByteView message) {
                                  received.push_back(message[0]);
                                  return true;
                                }),
                                {});
  output.send_message(Bytes{1});
  source.send_addresses(output);
  output.send_message(Bytes{2});
  wait_until(loop, [&] { return received.size() == 2; });
  EXPECT_THAT(received, testing::ElementsAre(1, 2));
  EXPECT_EQ(destination.get_endpoint(1).host, "new");
}

TEST_F(ReplicaDirectoryTest, MalformedAddressesCloseTheConnection) {
  ReplicaDirectory directory = load_directory();
  const auto callback = directory.intercept_addresses({});
  EXPECT_TRUE(callback({}));
  EXPECT_FALSE(callback(Bytes{0xFF}));
}

}  // namespace
}  // namespace tfb
