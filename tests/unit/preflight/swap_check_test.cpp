#include "preflight/swap_check.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "support/cluster_file.h"

namespace tfb {
namespace {

TEST(SwapCheckTest, WarnsOnlyIfThereIsSwapSpaceAndTheMountMayUseIt) {
  const ClusterFile file;
  const std::filesystem::path& directory = file.get_directory();
  create_directories(directory / "self");
  std::ofstream(directory / "self/mountinfo")
      << "30 24 0:26 / /dev/shm rw,nosuid shared:3 - tmpfs tmpfs rw,inode64\n"
         "31 24 0:27 / /buffers rw shared:4 - tmpfs tmpfs rw,inode64,noswap\n";
  const auto get_severity = [&](unsigned minor_number) {
    return check_swap("/path", makedev(0, minor_number), directory).severity;
  };
  std::ofstream(directory / "swaps") << "Filename Type Size Used Priority\n";
  EXPECT_EQ(get_severity(26), Severity::kOk);
  std::ofstream(directory / "swaps", std::ios::app) << "/dev/sda2 partition 8388604 0 -2\n";
  EXPECT_EQ(get_severity(26), Severity::kWarning);
  EXPECT_EQ(get_severity(27), Severity::kOk);
}

}  // namespace
}  // namespace tfb
