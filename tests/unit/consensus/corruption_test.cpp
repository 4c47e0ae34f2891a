// Seeded corruption of the two encodings. Memory errors show in the sanitizer build.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"
#include "consensus/log_format.h"
#include "consensus/messages.h"
#include "simulated_cluster.h"

namespace tfb {
namespace {

Bytes corrupt_bytes(Bytes bytes, std::size_t first_offset, std::mt19937_64& random) {
  const std::size_t offset = first_offset + random() % (bytes.size() - first_offset);
  const auto value = static_cast<std::uint8_t>(random());
  switch (random() % 4) {
    case 0:
      bytes.resize(offset);
      break;
    case 1:
      bytes.insert(bytes.begin() + static_cast<std::ptrdiff_t>(offset), 9, value | 0x80U);
      break;
    default:
      bytes[offset] = value;
  }
  return bytes;
}

TEST(CorruptionTest, DamagedLogDecodesToAnEarlierState) {
  const Snapshot snapshot{{2, 9}, {{make_raft_id(0, 5), true}}, Bytes(20, 7)};
  std::vector<StoredConsensusState> states = {{}, make_bootstrap_state()};
  Bytes file = encode_log_checkpoint(states.back());
  for (const StorageWrite& write : std::initializer_list<StorageWrite>{
           ConsensusMetadata{.term = 3}, AppendWrite{2, {{2, EntryType::kCommand, {1, 2, 3}}}},
           InstallationWrite{snapshot}, AppendWrite{10, {{2}, {2}}}, AppendWrite{11, {{3}}}}) {
    append_log_record(write, file);
    states.push_back(states.back());
    apply_storage_write(states.back(), write);
  }
  file.resize(file.size() + 32);
  ASSERT_EQ(decode_log(file).state, states.back());
  constexpr std::size_t kFileHeaderBytes = 16;
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp)
  for (int trial = 0; trial < 20'000; ++trial) {
    const Bytes damaged_file = corrupt_bytes(file, kFileHeaderBytes, random);
    const DecodedLog log = decode_log(damaged_file);
    ASSERT_NE(std::ranges::find(states, log.state), states.end());
    if (log.state != states.back() && damaged_file.size() >= file.size()) {
      ASSERT_TRUE(log.damage_offset.has_value());
    }
  }
}

TEST(CorruptionTest, RecordThatDoesNotFitTheLogIsDamage) {
  Bytes file = encode_log_checkpoint(make_bootstrap_state());
  const std::size_t offset = file.size();
  append_log_record(AppendWrite{3, {{1}}}, file);
  EXPECT_EQ(decode_log(file).damage_offset, offset);
}

TEST(CorruptionTest, DamagedMessagesAreRefusedOrHandled) {
  std::uint64_t refusal_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SimulatedCluster cluster({.seed = seed, .snapshot_interval_entries = 8});
    // Grouped by type, so that rare types are tried as often as heartbeats.
    std::array<std::vector<Bytes>, std::variant_size_v<MessageBody>> messages;
    cluster.message_observer = [&](ReplicaIndex, ByteView bytes) {
      messages.at(decode<ConsensusMessage>(bytes).value().body.index())
          .emplace_back(bytes.begin(), bytes.end());
    };
    ASSERT_TRUE(cluster.run_until_healthy());
    cluster.run_for(30ms);
    SimulatedReplica& restarted = cluster.get_replica(2);
    restarted.stop_process();
    restarted.disk = {};
    restarted.start_process();
    ASSERT_TRUE(cluster.run_until_healthy());
    cluster.get_replica(0).consensus->transfer_leadership(cluster.now);
    cluster.run_for(cluster.draw_delay(5ms));
    cluster.message_observer = nullptr;
    cluster.is_checking_application = false;
    try {
      for (int trial = 0; trial < 200; ++trial) {
        const auto& group = messages.at(cluster.random() % messages.size());
        ASSERT_FALSE(group.empty());
        const Bytes& bytes =
            group[group.size() - 1 - cluster.random() % std::min(group.size(), 6UL)];
        const ReplicaIndex source =
            get_replica_index(decode<ConsensusMessage>(bytes)->header.source);
        Consensus& consensus = *cluster.get_replica((source + 1 + trial % 2) % 3).consensus;
        if (!consensus.receive_message(source, corrupt_bytes(bytes, 0, cluster.random),
                                       cluster.now)) {
          ++refusal_count;
        }
      }
    } catch (const std::runtime_error&) {
      // A well-formed message that contradicts a committed entry is a fatal error, not a crash.
    }
  }
  EXPECT_GT(refusal_count, 10'000U);
}

TEST(CorruptionTest, InconsistentMessagesAreRefused) {
  const RaftId source = make_raft_id(1, 5);
  const auto is_accepted = [&](std::uint64_t term, MessageBody body, ReplicaIndex peer = 1) {
    const ConsensusMessage message{{.source = source, .term = term}, std::move(body)};
    return decode_consensus_message(encode(message), peer, 3).has_value();
  };
  const auto make_membership_entry = [](const Membership& membership) {
    return LogEntry{2, EntryType::kMembership, encode<Encoding::kPositional>(membership)};
  };
  const LogEntry valid_entry = make_membership_entry({{source, true}});
  EXPECT_TRUE(is_accepted(2, AppendRequest{{1, 1}, 1, {valid_entry}}));
  EXPECT_FALSE(is_accepted(2, AppendRequest{{1, 1}, 1, {valid_entry}}, 2));
  EXPECT_FALSE(is_accepted(1, AppendRequest{{1, 1}, 1, {valid_entry}}));
  EXPECT_FALSE(is_accepted(2, AppendRequest{{1, 1}, 1, {{2}, valid_entry}}));
  EXPECT_FALSE(is_accepted(kTermLimit, PeerStatus{}));
  for (const Membership& membership :
       {Membership{{source, false}}, Membership{{source, true}, {source, true}},
        Membership{{make_raft_id(3, 5), true}}}) {
    EXPECT_FALSE(is_accepted(2, AppendRequest{{1, 1}, 1, {make_membership_entry(membership)}}));
  }
}

}  // namespace
}  // namespace tfb
