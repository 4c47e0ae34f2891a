#include "emulator/readout.h"

#include "shm/piece_store.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using enum RecordedKind;

struct ReadoutTest : testing::Test {
  // Frames 5 to 9 of run 1 from 0 ms, and frames 5 and 6 of run 2 from 100 ms.
  void start_readout(const std::string& events = "") {
    options.plan = parse_plan(R"({"seed": 4, "frame_period_ms": 10,
      "runs": [{"run_id": 1, "first_frame_id": 5, "frame_count": 5},
               {"run_id": 2, "first_frame_id": 5, "frame_count": 2, "start_s": 0.1}],
      "sender_groups": [{"count": 1, "piece_bytes": 300, "piece_size_sigma": 0.3}],
      "events": [)" + events + "]}");
    options.plan.sender_groups[0].ring_bytes = ring_bytes;
    if (ring_bytes > 0) options.plan.sender_groups[0].piece_size_sigma = 0;
    readout.emplace(options);
  }

  std::vector<FrameId> publish_until(Duration time) {
    readout->publish_due_pieces(time);
    std::vector<FrameId> frame_ids;
    while (const auto piece = store.poll_piece(std::chrono::steady_clock::now())) {
      pieces.push_back(*piece);
      frame_ids.push_back(piece->key.frame_id);
    }
    return frame_ids;
  }

  Bytes read_payload(const PublishedPiece& piece) {
    Bytes payload;
    for (const ByteView segment : store.get_segments(piece.handle)) {
      std::ranges::copy(segment, std::back_inserter(payload));
    }
    return payload;
  }

  std::uint32_t count_invalid(FrameKey key, const std::vector<PieceView>& views) const {
    return count_invalid_pieces(options.plan, {key.run_id, key.frame_id, views});
  }

  void release_piece(std::size_t index) {
    store.report_outcome(pieces[index].handle, Outcome::kSaved);
    store.release_piece(pieces[index].handle);
    readout->record_events([] { return 0ms; });
  }

  ReadoutRecord open_record(std::size_t row_count) const {
    return {options.record_file, 0, std::vector<double>(row_count)};
  }

  TemporaryDirectory directory;
  PieceStore store{{directory.get_path(), 2 << 20, 16}};
  EmulatorOptions options{.data_directory = directory.get_path(),
                          .record_file = directory.get_path() / "record"};
  std::uint64_t ring_bytes = 0;  // With a ring, every piece has 300 bytes.
  std::optional<Readout> readout;
  std::vector<PublishedPiece> pieces;
};

TEST_F(ReadoutTest, VerificationAcceptsOnlyThePublishedPiece) {
  start_readout();
  EXPECT_THAT(publish_until(1s), ElementsAre(5, 6, 7, 8, 9, 5, 6));
  for (const auto& piece : pieces)
    EXPECT_EQ(count_invalid(piece.key, {{0, read_payload(piece)}}), 0);
  Bytes payload = read_payload(pieces[0]);
  EXPECT_EQ(count_invalid({1, 6}, {{0, payload}}), 1);
  EXPECT_EQ(count_invalid({2, 5}, {{0, payload}}), 1);
  EXPECT_EQ(count_invalid({3, 5}, {{0, payload}}), 1);
  EXPECT_EQ(count_invalid({1, 5}, {}), 1);
  EXPECT_EQ(count_invalid({1, 5}, {{0, payload}, {1, payload}}), 1);
  EXPECT_EQ(count_invalid({1, 5}, {{0, ByteView(payload).first(payload.size() - 1)}}), 1);
  for (std::uint8_t& byte : payload) {
    ++byte;
    EXPECT_EQ(count_invalid({1, 5}, {{0, payload}}), 1);
    --byte;
  }
}

TEST_F(ReadoutTest, FaultsChangeTheOrderAndAreRecorded) {
  start_readout(R"({"action": "delay_pieces", "at_s": 0, "duration_s": 0.005, "delay_ms": 35},
                   {"action": "omit_pieces", "at_s": 0.005, "duration_s": 0.01},
                   {"action": "duplicate_pieces", "at_s": 0.015, "duration_s": 0.01},
                   {"action": "skip_pieces", "at_s": 0.025, "duration_s": 0.01},
                   {"action": "publish_stray_piece", "at_s": 0.05, "frame_id": 9000})");
  EXPECT_THAT(publish_until(60ms), ElementsAre(7, 7, 8, 5, 9, 9000));
  EXPECT_EQ(readout->get_next_due_time(), 100ms);
  store.report_outcome(pieces[0].handle, Outcome::kSaved);
  store.report_outcome(pieces[1].handle, Outcome::kDuplicatePiece);
  readout->record_events([] { return 70ms; });
  store.release_piece(pieces[0].handle);
  readout->record_events([] { return 80ms; });

  const ReadoutRecord record = open_record(8);
  EXPECT_THAT(std::vector(record.kinds.begin(), record.kinds.end()),
              ElementsAre(kPublished, kOmitted, kPublishedTwice, kSkipped, kPublished,
                          kNotPublished, kNotPublished, kPublished));
  EXPECT_EQ(record.due_times[0], 35000);
  EXPECT_EQ(record.publish_times[1], ReadoutRecord::kNoTime);
  EXPECT_EQ(record.publish_times[2], 60000);
  EXPECT_EQ(record.outcome_times[2], 70000);
  EXPECT_EQ(record.release_times[2], 80000);
  EXPECT_EQ(Outcome{record.outcomes[2]}, Outcome::kSaved);
  EXPECT_EQ(Outcome{record.duplicate_outcomes[2]}, Outcome::kDuplicatePiece);
  EXPECT_EQ(record.header->error_count, 0);
}

TEST_F(ReadoutTest, RestartKeepsHeldPiecesAndTheRecord) {
  start_readout();
  publish_until(10ms);
  store.report_outcome(pieces[0].handle, Outcome::kSaved);
  readout->record_events([] { return 15ms; });
  start_readout();
  readout->skip_to_time(25ms);
  EXPECT_THAT(publish_until(40ms), ElementsAre(8, 9));
  for (const auto& piece : pieces)
    EXPECT_EQ(count_invalid(piece.key, {{0, read_payload(piece)}}), 0);
  readout->record_events([] { return 45ms; });

  const ReadoutRecord record = open_record(7);
  EXPECT_EQ(record.outcome_times[0], 15000);
  EXPECT_EQ(record.kinds[2], kNotPublished);
  EXPECT_EQ(record.header->error_count, 0);
  EXPECT_THAT([&] { open_record(8); }, throws_message("not a record of this readout and plan"));
}

TEST_F(ReadoutTest, OldestHeldPieceBlocksTheRingAcrossARestart) {
  ring_bytes = 904;  // The fourth piece wraps within its unique word.
  start_readout();
  publish_until(20ms);
  release_piece(1);
  start_readout();
  readout->skip_to_time(25ms);
  publish_until(30ms);
  release_piece(0);
  publish_until(1s);

  const ReadoutRecord record = open_record(7);
  EXPECT_THAT(std::vector(record.kinds.begin(), record.kinds.end()),
              ElementsAre(kPublished, kPublished, kPublished, kOverflow, kPublished, kPublished,
                          kOverflow));
  for (const std::size_t index : {2, 4, 5}) {
    EXPECT_EQ(count_invalid(pieces[index].key, {{0, read_payload(pieces[index])}}), 0);
  }
}

TEST_F(ReadoutTest, SmallBufferIsAnErrorWithBothNumbers) {
  EXPECT_THAT([&] { start_readout(R"({"action": "set_luminosity", "at_s": 0, "factor": 1e4})"); },
              throws_message("bytes, and it has 2097152"));
}

}  // namespace
}  // namespace tfb
