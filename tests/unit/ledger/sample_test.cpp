// The sample holds make_sample_records() in format version 1. Later releases must keep reading it.
#include "ledger_fixture.h"

namespace tfb {
namespace {

using namespace std::chrono_literals;

std::vector<LedgerRecord> make_sample_records() {
  const FrameKey key{7, 100};
  const ReceiverId receiver{1};
  const std::vector<SenderId> senders{SenderId{2}};
  const std::vector<LedgerEvent> events{
      LeaderElected{3, 1},
      SenderRegistered{senders[0], Incarnation{4}, {"readout-2", {{"detector", "tpc"}}}},
      ReceiverRegistered{receiver, Incarnation{5}, {"proc-1", {{"rack", "r1"}}, 6, 4096, 0.25}},
      OperatorCommandLogged{"tfb run start"},
      RunChanged{
          {7, RunState::kStopping, 100, 104, senders, {{"proc-*"}, {{"rack", "r1"}}, {"x"}}}},
      FrameAssigned{key, AttemptId{8}, receiver, Incarnation{5}, 1, 6, 128, 99, false, 900us},
      AttemptRevoked{key, AttemptId{8}, receiver, RevocationCause::kMissingSenders, senders},
      FrameSaved{key, AttemptId{9}, receiver, 99, false, 95ms},
      FramesDropped{7, {101, 103}, Outcome::kTransferTimeout, senders, receiver},
      FrameReleased{key, receiver, ReleaseResult::kFailed, 99},
      ReceiverChanged{receiver, true, false, 0.5},
      ConditionObserved{NodeRole::kReceiver, 1, NodeCondition::kBrokenPath, senders}};
  std::vector<LedgerRecord> records;
  for (const LedgerEvent& event : events) records.push_back({1'800'000'000s, event});
  return records;
}

TEST(LedgerSample, Version1IsReadable) {
  const LedgerReader reader(SAMPLE_DIRECTORY);
  EXPECT_THAT(verify_records(reader, make_sample_records()), testing::IsEmpty());
  EXPECT_TRUE(reader.find_segment(0)->is_sealed);
  const auto index = read_segment_index(SAMPLE_DIRECTORY, 0);
  ASSERT_TRUE(index);
  EXPECT_EQ(index->runs.at(7).outcomes.at(Outcome::kTransferTimeout).frames,
            (FrameSet{{101, 103}}));
}

TEST(LedgerSample, Version1ContinuesInNewSegment) {
  const TemporaryDirectory temporary;
  const std::filesystem::path directory = temporary.get_path() / "ledger";
  std::filesystem::copy(SAMPLE_DIRECTORY, directory);
  std::vector<LedgerRecord> records = make_sample_records();
  records.push_back({1'800'000'001s, LeaderElected{4, 2}});
  LedgerStore(directory, 100).write_records(0, records);

  const LedgerReader reader(directory);
  EXPECT_THAT(verify_records(reader, records), testing::IsEmpty());
  const auto read_version = [&](std::uint64_t first_index) {
    constexpr auto kType = LedgerFileType::kSegment;
    return BlockReader(get_ledger_file_path(directory, first_index, kType), kType)
        .get_format_version();
  };
  EXPECT_EQ(read_version(10), 1);
  EXPECT_EQ(read_version(12), 4);
}

}  // namespace
}  // namespace tfb
