#include "preflight/kernel_settings.h"

#include <gmock/gmock.h>

#include "support/cluster_file.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The full shape with one host for each node, on a kernel with Debian 12's defaults.
class KernelSettingsTest : public testing::Test {
 protected:
  KernelSettingsTest() {
    file_.replace_text("[08-11]\"\nhosts = \"127.0.0.1\"", "[1-240]\"");
    file_.replace_text("[1-10]\"\nhosts = \"127.0.0.1\"", "[1-1400]\"");
    for (const std::string family : {"ipv4", "ipv6"}) {
      write_setting("net." + family + ".neigh.default.gc_thresh2", "512");
      write_setting("net." + family + ".neigh.default.gc_thresh3", "1024");
    }
    write_setting("net.core.somaxconn", "4096");
    write_setting("net.ipv4.ip_local_port_range", "32768\t60999");
  }

  void write_setting(std::string name, const std::string& value) {
    std::ranges::replace(name, '.', '/');
    const std::filesystem::path path = file_.get_directory() / name;
    create_directories(path.parent_path());
    std::ofstream(path) << value << '\n';
  }

  std::vector<std::string> list_errors(NodeRole role) const {
    const ClusterConfig config = file_.load_config();
    Findings findings;
    check_kernel_settings(config, {get_node(config, role, 0)}, findings, file_.get_directory());
    std::vector<std::string> errors;
    for (const CheckFinding& finding : findings) {
      if (finding.severity == Severity::kError) errors.push_back(finding.message);
    }
    return errors;
  }

  ClusterFile file_;
};

TEST_F(KernelSettingsTest, DefaultNeighbourTableServesOnlyReceivers) {
  EXPECT_THAT(list_errors(NodeRole::kSender),
              ElementsAre(HasSubstr("ipv4.neigh.default.gc_thresh3 = 1024; it needs 1528"),
                          HasSubstr("ipv4.neigh.default.gc_thresh2 = 512")));
  EXPECT_THAT(list_errors(NodeRole::kScheduler), testing::Contains(HasSubstr("it needs 1768")));
  EXPECT_THAT(list_errors(NodeRole::kReceiver), IsEmpty());
  file_.text += "data_addresses = \"fd00::[1-1400]\"";
  EXPECT_THAT(list_errors(NodeRole::kSender), ElementsAre(HasSubstr("ipv6"), HasSubstr("ipv6")));
}

TEST_F(KernelSettingsTest, JobsCountAsPeers) {
  write_setting("net.core.somaxconn", "128");
  write_setting("net.netfilter.nf_conntrack_max", "2048");
  const std::vector<std::string> expected = list_errors(NodeRole::kSender);
  file_.replace_text("names = \"proc-[1-1400]\"", "job_names = 'job-*'\njob_count = 1400");
  EXPECT_EQ(list_errors(NodeRole::kSender), expected);
  EXPECT_EQ(expected.size(), 4);
}

TEST_F(KernelSettingsTest, PackagedSettingsServeEveryRole) {
  write_setting("net.core.somaxconn", "128");
  write_setting("net.netfilter.nf_conntrack_max", "2048");
  EXPECT_EQ(list_errors(NodeRole::kSender).size(), 4);
  std::ifstream packaged(TFB_PROJECT_DIRECTORY "/packaging/sysctl.conf");
  for (std::string line; std::getline(packaged, line);) {
    if (line.empty() || line.starts_with('#')) continue;
    line.erase(0, line.find_first_not_of('-'));
    write_setting(line.substr(0, line.find(' ')), line.substr(line.rfind(' ')));
  }
  for (const NodeRole role : kNodeRoles) EXPECT_THAT(list_errors(role), IsEmpty());
}

TEST_F(KernelSettingsTest, EphemeralPortMustBeReserved) {
  file_.text += "metrics_port = 40005";
  EXPECT_THAT(list_errors(NodeRole::kReceiver), ElementsAre(HasSubstr("port 40005")));
  write_setting("net.ipv4.ip_local_reserved_ports", "33000,40000-40010");
  EXPECT_THAT(list_errors(NodeRole::kReceiver), IsEmpty());
}

TEST_F(KernelSettingsTest, FirewallMustOutlastTheKeepalivePeriod) {
  write_setting("net.netfilter.nf_conntrack_tcp_timeout_established", "10");
  EXPECT_THAT(list_errors(NodeRole::kReceiver), ElementsAre(HasSubstr("keepalive period")));
}

}  // namespace
}  // namespace tfb
