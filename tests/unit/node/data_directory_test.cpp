#include "node/data_directory.h"

#include <thread>

#include "node/stop_signal.h"
#include "support/cluster_file.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

class DataDirectoryTest : public testing::Test {
 protected:
  FileDescriptor lock_directory(const std::string& cluster_id = "test") const {
    return lock_data_directory(cluster_id, node_, 0s);
  }

  ClusterFile file_;
  NodeConfig node_ = get_node(file_.load_config(), NodeRole::kSender, 0);
};

TEST_F(DataDirectoryTest, HasOneOwnerAtATime) {
  FileDescriptor lock = lock_directory();
  EXPECT_THAT([&] { lock_directory(); }, throws_message("is locked by another process"));
  lock = {};
  EXPECT_TRUE(lock_directory().is_open());
}

TEST_F(DataDirectoryTest, OtherAccountsCannotOpenItToTakeTheLock) {
  using std::filesystem::perms;
  create_directories(node_.data_directory);
  for (const auto& [mode, expected_mode] :
       {std::pair(0755, 0751), {02775, 02771}, {01777, 01777}}) {
    permissions(node_.data_directory, static_cast<perms>(mode));
    lock_directory();
    EXPECT_EQ(status(node_.data_directory).permissions(), static_cast<perms>(expected_mode));
  }
}

TEST_F(DataDirectoryTest, IdentityIsNotWrittenThroughALink) {
  create_directories(node_.data_directory);
  create_symlink(node_.data_directory / "target", node_.data_directory / "identity.new");
  lock_directory();
  EXPECT_FALSE(exists(node_.data_directory / "target"));
}

TEST_F(DataDirectoryTest, WaitsForTheExitOfAPredecessor) {
  const std::jthread predecessor([lock = lock_directory()]() mutable {
    std::this_thread::sleep_for(50ms);
    lock = {};
  });
  EXPECT_TRUE(lock_data_directory("test", node_, 60s).is_open());
}

TEST_F(DataDirectoryTest, RefusesTheDataOfAnotherClusterOrNode) {
  lock_directory();
  EXPECT_THAT([&] { lock_directory("other"); }, throws_message("readout-08 of cluster test"));
  node_.name = "readout-09";
  EXPECT_THAT([&] { lock_directory(); }, throws_message("belongs to another node"));
}

TEST_F(DataDirectoryTest, ReadsVersion1OfTheIdentity) {
  create_directories(node_.data_directory);
  std::filesystem::copy(TFB_SAMPLE_DIRECTORY "/node-v1/identity", node_.data_directory);
  EXPECT_THAT([&] { lock_directory("other"); }, throws_message("belongs to another node"));
  EXPECT_TRUE(lock_directory().is_open());
}

TEST_F(DataDirectoryTest, RewritesAnIdentityThatAPowerLossErased) {
  lock_directory();
  replace_small_file(node_.data_directory / "identity", std::string(40, '\0'));
  lock_directory();
  EXPECT_EQ(read_small_file(node_.data_directory / "identity"),
            "tfb-node 1 sender readout-08 of cluster test\n");
}

TEST(StopSignalTest, WakesTheLoopAndEndsAProcessThatHangs) {
  ChildProcess child([] {
    EventLoop loop;
    const StopSignal stop_signal(loop, 1s);
    std::raise(SIGTERM);
    std::raise(SIGINT);
    loop.run_once();
    if (stop_signal.get_signal_count() == 2) sleep(30);
  });
  EXPECT_EQ(child.wait_for_status(), W_EXITCODE(EXIT_FAILURE, 0));
}

}  // namespace
}  // namespace tfb
