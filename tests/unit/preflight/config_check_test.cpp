#include "preflight/config_check.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "node/data_directory.h"
#include "preflight/scheduler_load.h"
#include "support/cluster_file.h"

namespace tfb {
namespace {

using enum Severity;

Severity find_worst_severity(const Findings& findings, const std::string& check) {
  Severity worst = kOk;
  for (const CheckFinding& finding : findings) {
    if (finding.check == check) worst = std::max(worst, finding.severity);
  }
  return worst;
}

// The unedited file offers 357.1 frames/s of 4,096 bytes to 10 receivers with 60 slots. A sender
// holds 715 pieces for the deadline, and 9 to 60 more until their release.
TEST(ConfigCheckTest, EachCheckChangesSeverityAtItsLimit) {
  struct Case {
    std::string old_text, new_text, check;
    Severity expected;
  };
  const Case cases[] = {
      {"= 40", "= 37.6", "capacity", kOk},
      {"= 40", "= 37.5", "capacity", kWarning},
      {"= 40", "= 35.7", "capacity", kError},
      {"8192", "5120", "slot_size", kOk},
      {"8192", "4096", "slot_size", kWarning},
      {"8192", "4095", "slot_size", kError},
      {"8_000_000", "793_600", "sender_buffer", kOk},
      {"8_000_000", "741_376", "sender_buffer", kWarning},
      {"8_000_000", "741_375", "sender_buffer", kError},
      {"= 1024", "= 1024\nmax_piece_count = 723", "sender_buffer", kError},
      {"piece_bytes = 1024", "", "sender_buffer", kWarning},
      {"= 1024", "= 1024\nlink_mbit_s = 4.7", "link_load", kOk},
      {"= 1024", "= 1024\nlink_mbit_s = 3.66", "link_load", kWarning},
      {"= 1024", "= 1024\nlink_mbit_s = 3.6", "link_load", kError},
      {"\"127.0.0.1\"", "\"h[1-4]\"\nlink_mbit_s = 7", "link_load", kOk},
      {"\"127.0.0.1\"", "\"h[1-2]\"\nlink_mbit_s = 7", "link_load", kError},
      {"\"127.0.0.1\"", "\"h[1-4]\"", "link_load", kWarning},
      {"= 1024", "= 1024\nlink_mbit_s = 2.9", "link_load", kError},
      {"= 40", "= 40\nlink_mbit_s = 1.1", "link_load", kError},
      {"= 40", "= 40\nslot_count = 4096\nlink_mbit_s = 10", "backup_time", kOk},
      {"= 40", "= 40\nslot_count = 4096\nlink_mbit_s = 2", "backup_time", kWarning},
      {"= 40", "= 40\nslot_count = 4096\nworker_count = 4000\nlink_mbit_s = 2", "backup_time",
       kError},
      {"= 40", "= 40\nlink_mbit_s = 0.05", "deadline", kOk},
      {"= 40", "= 40\nlink_mbit_s = 0.03", "deadline", kError},
      {"= 40", "= 40\nlink_mbit_s = 0.015", "deadline", kError},
      {"= 40", "= 40\nlink_mbit_s = 5", "link_queue", kWarning},
      {"= 40", "= 40\nlink_mbit_s = 5\nlink_queue_kib = 64", "link_queue", kOk},
      {"= 40", "= 40\nlink_mbit_s = 5\nslot_count = 2", "capacity", kOk},
      {"= 40", "= 40\nlink_mbit_s = 5\nslot_count = 1", "capacity", kError},
      {"8_000_000", "5_020_000", "ring_time", kOk},
      {"8_000_000", "5_000_000", "ring_time", kWarning},
      {"= 1024", "= 1024\nring_duration_s = 13.8", "ring_time", kOk},
      {"= 1024", "= 1024\nring_duration_s = 13.6", "ring_time", kWarning},
      {"piece_bytes = 1024", "ring_duration_s = 13.6", "ring_time", kWarning},
      {"= 40", "= 1\nworker_count = 5", "ring_time", kOk},
      {"= 40", "= 1\nworker_count = 6", "ring_time", kWarning},
      {"= 40", "= 1", "ring_time", kWarning},
      {"= 40", "= 40\n[timing]\nelection_timeout_ms = 60", "failover", kWarning},
      {"= 40", "= 40\n[timing]\nelection_timeout_ms = 400", "failover", kError},
      {"\"127.0.0.1\"", "\"h[1-2]\"", "placement", kOk},
      {"\"127.0.0.1\"", "\"h[1-3]\"", "placement", kError},
      {"= 1024", "= 1024\naddresses = '10.0.0.[1-3]'", "placement", kError},
      {"= 1024", "= 1024\naddresses = '127.0.1.[1-5]'", "placement", kOk},
      {"= 40", "= 40\ndata_addresses = '10.0.0.[0-10]'", "placement", kError},
      {"\"127.0.0.1\"", "'h[1-4]'\naddresses = '10.0.0.[1-2]'", "placement", kError},
      {"= 40", "= 40\nuplink = 'rack-1'", "uplink", kOk},
      {"[1-10]\"", "[1-256]\"\nslot_count = 4096", "frame_limit", kOk},
      {"[1-10]\"", "[1-257]\"\nslot_count = 4096", "frame_limit", kWarning},
      {"[1-10]", "[1-1948]", "balance", kOk},
      {"[1-10]", "[1-1949]", "balance", kWarning},
      {"[1-3]", "[1-3]", "replicas", kOk},
      {"[1-3]", "[1-2]", "replicas", kWarning},
      {"\n", "\nrelease_on = \"saved\"\n", "durability", kWarning},
      {"\n", "\n", "keys", kWarning},
  };
  for (const Case& entry : cases) {
    const auto config = ClusterFile().replace_text(entry.old_text, entry.new_text).load_config();
    EXPECT_EQ(find_worst_severity(check_config(config), entry.check), entry.expected)
        << entry.check << " with " << entry.new_text;
  }
}

TEST(ConfigCheckTest, WarnsOfReceiversWithoutAnUplink) {
  const auto check_uplinks = [](const std::string& keys) {
    const std::string second_group =
        "= 40\n[[receiver_group]]\nnames = 'extra-[1-65]'\ndata_directory = '{name}'\n"
        "slot_bytes = 8192\ncapacity_hz = 1\n" +
        keys;
    const auto config = ClusterFile().replace_text("= 40", second_group).load_config();
    return find_worst_severity(check_config(config), "uplink");
  };
  EXPECT_EQ(check_uplinks("hosts = 'h[1-5]'"), Severity::kOk);
  EXPECT_EQ(check_uplinks("hosts = 'h[1-65]'"), Severity::kWarning);
  EXPECT_EQ(check_uplinks("hosts = 'h[1-5]'\nuplink = 'rack-1'"), Severity::kWarning);
}

TEST(ConfigCheckTest, ReportsARateAboveTheSchedulersCapacity) {
  ClusterConfig config = ClusterFile().load_config();
  const double capacity_hz = estimate_scheduler_capacity_hz(config, FarmLoad(config));
  const auto check_share = [&](double share) {
    config.frame_period = convert_seconds(1 / (share * capacity_hz));
    return find_worst_severity(check_config(config), "scheduler_load");
  };
  EXPECT_EQ(check_share(0.6), kOk);
  EXPECT_EQ(check_share(0.9), kWarning);
  EXPECT_EQ(check_share(1.1), kError);
}

TEST(ConfigCheckTest, FrameGroupsRaiseTheSchedulersCapacity) {
  const auto estimate_capacity_hz = [](const std::string& keys) {
    const auto config = ClusterFile().replace_text("= 40", "= 40\n" + keys).load_config();
    return estimate_scheduler_capacity_hz(config, FarmLoad(config));
  };
  const double grouped_hz = estimate_capacity_hz("slot_count = 64");
  EXPECT_GT(grouped_hz, 2 * estimate_capacity_hz("slot_count = 2"));
  // A group must cross this link within its time limit.
  EXPECT_GT(grouped_hz, 2 * estimate_capacity_hz("slot_count = 64\nlink_mbit_s = 0.2"));
}

TEST(ConfigCheckTest, ProgressReportsAndHeldFramesLowerTheSchedulersCapacity) {
  const auto estimate_capacity_hz = [](const NodeSettings& settings) {
    ClusterConfig config = ClusterFile().load_config();
    for (NodeGroup& group : config.groups) {
      if (group.role != NodeRole::kReceiver) continue;
      group.settings.slot_count = settings.slot_count;
      group.settings.buffer_bytes = settings.buffer_bytes;
      group.settings.link_mbit_s = settings.link_mbit_s;
    }
    return estimate_scheduler_capacity_hz(config, FarmLoad(config));
  };
  EXPECT_GT(estimate_capacity_hz({.slot_count = 2}),
            1.5 * estimate_capacity_hz({.link_mbit_s = 0.2, .slot_count = 2}));
  EXPECT_GT(estimate_capacity_hz({.slot_count = 4096}),
            2 * estimate_capacity_hz({.buffer_bytes = 1 << 30, .slot_count = 4096}));
}

TEST(ConfigCheckTest, GroupsOnOneHostShareItsLink) {
  const auto check_link = [](const std::string& host) {
    const std::string second_group = fmt::format(
        "8_000_000\nlink_mbit_s = 5\n[[sender_group]]\nnames = 'extra'\nhosts = '{}'\nport = 7600\n"
        "data_directory = 'extra'\nbuffer_bytes = 8_000_000\npiece_bytes = 1024\nlink_mbit_s = 5",
        host);
    const ClusterConfig config = ClusterFile()
                                     .replace_text("\"127.0.0.1\"", "'h[1-4]'")
                                     .replace_text("8_000_000", second_group)
                                     .load_config();
    return find_worst_severity(check_config(config), "link_load");
  };
  EXPECT_NE(check_link("h5"), kError);
  EXPECT_EQ(check_link("h4"), kError);
}

TEST(ConfigCheckTest, ReplicasWithOneAddressShareAHost) {
  ClusterConfig config = ClusterFile().load_config();
  config.groups.front().hosts = {};
  config.groups.front().addresses = {"10.0.0.1"};
  EXPECT_EQ(find_worst_severity(check_config(config), "replicas"), kWarning);
}

TEST(ConfigCheckTest, FarmOnOneHostNeedsADeclaredRing) {
  ClusterConfig config = ClusterFile().load_config();
  EXPECT_EQ(find_worst_severity(check_config(config), "ring_duration"), kOk);
  config.groups.back().hosts = {"one-host"};
  EXPECT_THAT(check_config(config),
              testing::Contains(testing::Field(
                  &CheckFinding::message, testing::HasSubstr("declare ring_duration_s = 21.9"))));
  config.groups.at(1).settings.ring_duration_s = 21.9;
  EXPECT_EQ(find_worst_severity(check_config(config), "ring_duration"), kOk);
}

TEST(ConfigCheckTest, MoreWorkersThanSlotsAreBadInput) {
  EXPECT_THROW(ClusterFile().replace_text("= 40", "= 40\nworker_count = 7").load_config(),
               ConfigError);
}

TEST(ConfigCheckTest, PieceCountThatNoBufferHoldsIsBadInput) {
  EXPECT_THROW(
      ClusterFile().replace_text("= 1024", "= 1024\nmax_piece_count = 4_194_305").load_config(),
      ConfigError);
}

TEST(ConfigCheckTest, ManualShowsTheSizingOfItsExample) {
  const std::string page = read_small_file(TFB_PROJECT_DIRECTORY "/docs/guide/sizing.md");
  const auto config = ClusterFile().read_example(TFB_PROJECT_DIRECTORY "/docs").load_config();
  for (const CheckFinding& finding : check_config(config)) {
    EXPECT_EQ(finding.severity, kOk) << finding.message;
    EXPECT_NE(page.find(finding.message), std::string::npos) << finding.message;
  }
}

TEST(ConfigCheckTest, JobsGetTheFindingsOfAsManyListedReceivers) {
  const auto list_findings = [](const std::string& nodes, const std::string& keys) {
    ClusterFile file;
    file.replace_text("names = \"proc-[1-10]\"\nhosts = \"127.0.0.1\"", nodes + "\n" + keys);
    std::vector<std::pair<std::string, Severity>> findings;
    for (const CheckFinding& finding : check_config(file.load_config()))
      findings.emplace_back(finding.check, finding.severity);
    return findings;
  };
  for (const std::string keys : {"", "hosts = 'one'", "hosts = 'one'\nlink_mbit_s = 5",
                                 "link_mbit_s = 5", "uplink = 'a'", "hosts = '127.0.0.1'"}) {
    EXPECT_EQ(list_findings("job_names = 'job-*'\njob_count = 100", keys),
              list_findings("names = 'proc-[1-100]'", keys))
        << keys;
  }
}

}  // namespace
}  // namespace tfb
