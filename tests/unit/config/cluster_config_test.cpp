#include <regex>

#include "support/cluster_file.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

constexpr const char* kKeys = "cluster_key_file = \"a.key\"\noperator_key_file = \"b.key\"\n";

TEST(ClusterConfigTest, ReadsTheExampleOfTheManual) {
  const ClusterConfig config = ClusterFile().read_example(TFB_DOCS_DIRECTORY).load_config();
  EXPECT_EQ(count_nodes(config, NodeRole::kSender), 240);
  const NodeConfig receiver = find_node(config, NodeRole::kReceiver, "proc-1400");
  EXPECT_EQ(receiver.index, 1399);
  EXPECT_EQ(receiver.data_directory, "/dev/shm/tfb/proc-1400");
  EXPECT_EQ(make_receiver_profile(receiver).slot_bytes, 3'000'000'000);
  EXPECT_EQ(make_receiver_profile(receiver).labels,
            (Labels{{"model", "gpu-a"}, {"uplink", "hall-1"}}));
  const NodeConfig replica = get_node(config, NodeRole::kScheduler, 1);
  EXPECT_EQ(replica.endpoint, (Endpoint{"sched-2", 7400}));
  EXPECT_EQ(replica.listen_endpoint, (Endpoint{"0.0.0.0", 7400}));
  EXPECT_EQ(replica.control_source_address, "");
}

TEST(ClusterConfigTest, SpreadsNodesOverHostsInBlocksWithConsecutivePorts) {
  ClusterFile file;
  file.replace_text("[08-11]\"\nhosts = \"127.0.0.1\"", "[0-4]\"\nhosts = \"h[0-1]\"");
  std::vector<std::string> endpoints;
  for (const NodeConfig& node : list_nodes(file.load_config(), NodeRole::kSender)) {
    endpoints.push_back(format_endpoint(node.endpoint));
  }
  EXPECT_THAT(endpoints,
              testing::ElementsAre("h0:7500", "h0:7501", "h0:7502", "h1:7500", "h1:7501"));
}

TEST(ClusterConfigTest, SeparatesControlAndDataInterfaces) {
  ClusterFile file;
  file.replace_text("piece_bytes", R"(addresses = "10.0.[0-1].[1-3]"
data_addresses = "fd00::[1-2]"
metrics_port = 9000
piece_bytes)");
  const NodeConfig node = find_node(file.load_config(), NodeRole::kSender, "readout-11");
  EXPECT_EQ(node.control_source_address, "10.0.1.1");
  EXPECT_EQ(node.metrics_listen_endpoint, (Endpoint{"10.0.1.1", 9000}));
  EXPECT_EQ(node.listen_endpoint, (Endpoint{"fd00::2", 7501}));
  EXPECT_EQ(node.data_directory, file.get_directory() / "pieces/readout-11");
}

TEST(ClusterConfigTest, NumbersNodesAcrossGroups) {
  ClusterFile file;
  file.text +=
      "[[sender_group]]\nnames = [\"x\", \"y\"]\ndata_directory = \"/d\"\nbuffer_bytes = 9e9";
  const ClusterConfig config = file.load_config();
  const NodeConfig node = find_node(config, NodeRole::kSender, "y");
  EXPECT_EQ(node.index, 5);
  EXPECT_EQ(node.settings.buffer_bytes, 9'000'000'000);
  EXPECT_THAT([&] { find_node(config, NodeRole::kReceiver, "y"); },
              throws_message("no receiver named \"y\""));
}

TEST(ClusterConfigTest, OverridesOnlyTheGivenTimings) {
  ClusterFile file;
  file.text = "release_on = \"saved\"\n" + file.text + "[timing]\nbatch_period_ms = 2.5\n";
  const ClusterConfig config = file.load_config();
  EXPECT_TRUE(config.release_on_saved);
  EXPECT_EQ(config.timing.batch_period, 2500us);
  EXPECT_EQ(config.timing.frame_deadline, Timing{}.frame_deadline);
}

TEST(ClusterConfigTest, ReadsAFileSavedOnWindows) {
  ClusterFile file;
  file.text = "\xEF\xBB\xBF\r\n" + std::regex_replace(file.text, std::regex("\n"), " \r\n");
  EXPECT_EQ(count_nodes(file.load_config(), NodeRole::kReceiver), 10);
}

TEST(ClusterConfigTest, ErrorsNameFileLineKeyAndValue) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"slot_bytes", "slot_byte", ":16: slot_byte = 8192: unknown key; expected one of addresses,"},
      {"slot_bytes = 8192", "",
       ":12: slot_bytes is missing: expected either slot_bytes or buffer_bytes"},
      {"8192", "8192\nslot_count = true", ":17: slot_count = true: expected an integer"},
      {"8192", "\"8 KiB\"", ":16: slot_bytes = \"8 KiB\": expected an integer"},
      {"8192", "8192.5", ":16: slot_bytes = 8192.5: expected an integer"},
      {"slot_bytes = 8192", "buffer_bytes = 4095",
       ":16: buffer_bytes = 4095: expected an integer from 4096"},
      {"= 40", "= 40\nbuffer_bytes = 8192",
       ":18: buffer_bytes = 8192: expected either slot_bytes or buffer_bytes"},
      {"= 40", "= 40\nslot_count = 4097",
       ":18: slot_count = 4097: expected an integer from 1 to 4096"},
      {"= 40", "= -0.1", ":17: capacity_hz = -0.1: expected a number from 0.001 to"},
      {"= 40", "= nan", ":17: capacity_hz = nan: expected a number"},
      {"= 40", "= 4,0", ":17: invalid TOML"},
      {"= 40", "= 40\nlabels = { rack = 7 }", ":18: rack = 7: expected a non-empty string"},
      {"= 40", "= 40\nlabels = { \"a b\" = \"c\" }",
       ":18: a b = \"c\": expected at most 16 labels"},
      {"= 40", "= 40\nuplink = \"a b\"", ":18: uplink = \"a b\": expected 1 to 64 letters"},
      {"= 40", "= 40\nuplink = \"a\"\nlabels = { uplink = \"b\" }",
       ":18: uplink = \"a\": expected the same name as in labels.uplink"},
      {"= 40", "= 40\npiece_bytes = 1", ":18: piece_bytes = 1: unknown key"},
      {"= 40", "= 40\nmetrics_port = 7495",
       ":18: metrics_port = 7495: node proc-6 repeats address"},
      {"= 40", "= 40\nmetrics_port = 65530",
       ":18: metrics_port = 65530: node proc-7 gets port 65536"},
      {"= 40", "= 40\n[timing]\nelection_timeout_ms = 1", ":19: election_timeout_ms = 1: expected"},
      {"= 40", "= 40\n[timing]\nheartbeat_period_ms = 25",
       ":19: heartbeat_period_ms = 25: expected heartbeat_period_ms (25) to be at most half of"},
      {"proc-[1-10]", "readout-09", ":13: names = \"readout-09\": node readout-09 repeats"},
      {"proc-[1-10]", "../x", ":13: names = \"../x\": \"../x\" is invalid"},
      {"proc-[1-10]", "p[1-70000]", ":13: names = \"p[1-70000]\": expected at most 65536 entries"},
      {"sched-[0-2]", "sched-[0-1]", ":2: scheduler_group: expected 1, 3 or 5 schedulers, found 2"},
      {"[1-3]", "[254-256]", ":4: hosts = \"127.0.0.[254-256]\": \"127.0.0.256\" is invalid"},
      {"127.0.0.[1-3]", "h:7400", ":4: hosts = \"h:7400\": \"h:7400\" is invalid"},
      {"frames/{name}", "frames", ":15: data_directory = \"frames\": node proc-2 repeats"},
      {"frames/{name}", "{host}", ":15: data_directory = \"{host}\": expected a path whose only"},
      {"[[sender_group]]", "[sender_group]", ":6: sender_group: expected tables headed"},
      {"\"test\"", "\"t\"\nrelease_on = \"ack\"",
       ":2: release_on = \"ack\": expected \"released\""},
      {"\"test\"", "\"t\"\ncluster_key_file = \"k\"", ":1: operator_key_file is missing"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT(
        [&] { ClusterFile().replace_text(entry[0], entry[1]).load_config(); },
        testing::ThrowsMessage<ConfigError>(testing::HasSubstr("/cluster.toml" + entry[2])));
  }
}

TEST(ClusterConfigTest, MalformedTomlIsNamedWithItsLine) {
  for (const std::string line :
       {"[[[a]]]", "[.a]", "[[", "[a.]", "a = [1,}", "a = {b = }", "a = [,]", "a = 1979-05-27Tx",
        "a = 1 µ", "é = 1", "a = “b”", "```toml"}) {
    ClusterFile file;
    file.text.insert(0, "# comment\n" + line + "\n");
    EXPECT_THAT([&] { file.load_config(); }, throws_message("/cluster.toml:2: invalid TOML"))
        << line;
  }
}

TEST(ClusterConfigTest, DeeplyDottedKeyIsRefusedBeforeItIsParsed) {
  for (const std::string component : {"a", " 'a=' ", R"("\"#,")"}) {
    std::string key = component;
    for (int count = 0; count < 200'000; ++count) key += "." + component;
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", R"(a = {b = """"c"""", )" + key + " = 1}"}) {
      ClusterFile file;
      file.text.insert(0, "# it's a comment\n" + line + "\n");
      EXPECT_THAT([&] { file.load_config(); }, throws_message("/cluster.toml:2: invalid key"));
    }
  }
}

TEST(ClusterConfigTest, DotsInCommentsAndStringsAreNoComponents) {
  const std::string dots(100, '.');
  ClusterFile file;
  file.text.insert(0, "# " + dots + "\na = ['" + dots + "', '''\n" + dots + "''']\n");
  EXPECT_THAT([&] { file.load_config(); }, throws_message("unknown key"));
}

TEST(ClusterConfigTest, UnreadableFileIsNamedWithItsCause) {
  const TemporaryDirectory directory;
  EXPECT_THAT([&] { load_cluster_config(directory.get_path() / "absent"); },
              throws_message("/absent: No such file"));
  EXPECT_THAT([&] { load_cluster_config(directory.get_path()); }, throws_message("Is a directory"));
}

ClusterConfig load_job_config(const std::string& keys) {
  return ClusterFile().replace_text("names = \"proc-[1-10]\"", keys).load_config();
}

TEST(ClusterConfigTest, JobGroupAcceptsTheNamesOfItsPattern) {
  const ClusterConfig config =
      load_job_config("job_names = 'job-*'\njob_count = 30\nretire_after_s = 7.5");
  EXPECT_EQ(count_nodes(config, NodeRole::kReceiver), 0);
  EXPECT_EQ(count_expected_nodes(config, NodeRole::kReceiver), 30);
  EXPECT_EQ(count_farm_slots(config), 180);
  const NodeConfig job = find_node(config, NodeRole::kReceiver, "job-17");
  EXPECT_EQ(job.data_directory.filename(), "job-17");
  EXPECT_TRUE(make_receiver_profile(job).is_job);
  EXPECT_EQ(make_receiver_profile(job).retire_after, 7500ms);
  for (const std::string name : {"proc-1", "job-/../x"}) {
    EXPECT_THAT([&] { find_node(config, NodeRole::kReceiver, name); },
                throws_message("matches job_names = \"job-*\""));
  }
}

TEST(ClusterConfigTest, InvalidJobKeysAreNamed) {
  for (const auto& example : std::vector<std::pair<std::string, std::string>>{
           {"job_names = 'job-*'", "job_count"},
           {"job_names = 'job-1'\njob_count = 1", "wildcard"},
           {"job_names = 'job-*'\njob_count = 1\nnames = 'a'", "either names or job_names"},
           {"job_names = 'job-*'\njob_count = 1\nretire_after_s = 1", "retire_after_s"},
           {"job_names = 'job-*'\njob_count = 2\naddresses = '10.0.0.[1-2]'", "at most one entry"},
           {"names = 'a'\nretire_after_s = 10", "only in a group with job_names"}}) {
    EXPECT_THAT([&] { load_job_config(example.first); }, throws_message(example.second));
  }
}

TEST(CredentialsTest, EachRoleReadsOnlyItsKeysAndTheKeysMustDiffer) {
  ClusterFile file;
  file.text.insert(0, kKeys);
  const ClusterConfig config = file.load_config();
  create_key_file(config.cluster_key_file);
  EXPECT_EQ(load_credentials(config, PeerRole::kSender, "n").cluster_key,
            read_key_file(config.cluster_key_file));
  EXPECT_THROW(load_credentials(config, PeerRole::kOperator, "n"), ConfigError);
  copy_file(config.cluster_key_file, config.operator_key_file);
  EXPECT_THAT([&] { load_credentials(config, PeerRole::kScheduler, "n"); },
              throws_message("hold the same key"));
}

}  // namespace
}  // namespace tfb
