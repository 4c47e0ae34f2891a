// Writes the ledger of one long run at the full shape, for timing queries: see
// docs/reference/ledger.md.
#include <fmt/format.h>

#include <random>

#include "ledger/ledger.h"
#include "ledger/store.h"

namespace tfb {
namespace {

constexpr std::uint32_t kReceiverCount = 1400;
constexpr std::uint64_t kFrameBytes = 2'160'000'000;
constexpr std::uint64_t kFramesPerBlock = 18;  // One write period at 357 frames/s.
constexpr std::uint64_t kFramesPerDrop = 10'000;

class RunGenerator {
 public:
  explicit RunGenerator(const std::filesystem::path& data_directory)
      : store_(get_ledger_directory(data_directory), LedgerOptions().segment_record_count) {}

  void write_run(FrameId frame_count) {
    add_event(LeaderElected{1, 0});
    for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
      add_event(
          ReceiverRegistered{ReceiverId{index},
                             Incarnation{index + 1},
                             {fmt::format("proc-{:04}", index + 1), {}, 6, kFrameBytes, 0.29}});
    }
    add_event(RunChanged{{1, RunState::kRunning}});
    for (FrameId id = 0; id < frame_count || !releases_.empty(); ++id, time_ += 2800us) {
      if (id < frame_count) add_frame(id);
      while (!releases_.empty() && releases_.begin()->first <= id) {
        add_event(releases_.extract(releases_.begin()).mapped());
      }
      if (id % kFramesPerBlock == 0) write_block();
    }
    add_event(RunChanged{{1, RunState::kStopped, 0, frame_count}});
    write_block();
  }

 private:
  void add_event(LedgerEvent event) { block_.push_back({time_, std::move(event)}); }

  void add_frame(FrameId id) {
    if (random_() % kFramesPerDrop == 0) {
      add_event(FramesDropped{1, {id, id}, Outcome::kMissingPiece, {SenderId{17}}});
      return;
    }
    const ReceiverId receiver{static_cast<std::uint32_t>(id % kReceiverCount)};
    const std::uint64_t number = id / kReceiverCount + 1;
    add_event(FrameAssigned{{1, id},
                            AttemptId{4 * id},
                            receiver,
                            Incarnation{to_integer(receiver) + 1},
                            number,
                            number + 5,
                            kFrameBytes,
                            kFrameBytes,
                            false,
                            5ms});
    const FrameDigest digest{random_()};
    add_event(FrameSaved{{1, id}, AttemptId{4 * id}, receiver, kFrameBytes, false, 190ms, digest});
    releases_.emplace(
        id + 900 + random_() % 700,
        FrameReleased{{1, id}, receiver, ReleaseResult::kReconstructed, kFrameBytes, digest});
  }

  void write_block() {
    store_.write_records(store_.get_reader().get_end_index(), block_);
    block_.clear();
    store_.sync_segments();
    store_.seal_segments();
  }

  LedgerStore store_;
  std::mt19937_64 random_{1};
  std::chrono::microseconds time_ = 1'767'225'600s;  // 2026-01-01T00:00:00Z
  std::vector<LedgerRecord> block_;
  std::multimap<FrameId, FrameReleased> releases_;  // By the frame during which they happen.
};

}  // namespace
}  // namespace tfb

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: ledger_generator NEW_DIRECTORY_ON_TMPFS FRAME_COUNT\n");
    return 2;
  }
  tfb::RunGenerator(arguments[1]).write_run(std::stoull(arguments[2]));
}
