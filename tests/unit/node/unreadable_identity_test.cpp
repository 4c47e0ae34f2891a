#include "node/data_directory.h"
#include "support/cluster_file.h"
#include "support/disk_faults.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

TEST(UnreadableIdentityTest, AnotherNodeDoesNotTakeTheDirectory) {
  const DiskFaultScope faults;
  const ClusterFile file;
  const NodeConfig node = find_node(file.load_config(), NodeRole::kReceiver, "proc-1");
  std::ignore = lock_data_directory("first", node);
  disk_faults.set_unreadable(node.data_directory / "identity", 0);
  EXPECT_THAT([&] { return lock_data_directory("second", node); },
              throws_message("identity: Input/output error"));
  disk_faults.clear_faults();
  EXPECT_TRUE(lock_data_directory("first", node).is_open());
}

}  // namespace
}  // namespace tfb
