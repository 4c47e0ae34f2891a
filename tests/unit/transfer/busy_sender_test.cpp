// One sender whose event loop is never idle, and many receivers.
#include <atomic>
#include <deque>
#include <thread>

#include "transfer_fixture.h"

namespace tfb {
namespace {

// Counts the pieces that are read on another thread than the one that created it.
struct WorkerReadCounter final : ChecksumRecord {
  std::uint64_t record_checksum(std::uint64_t computed_checksum) override {
    read_count += std::this_thread::get_id() != loop_thread_id;
    return computed_checksum;
  }
  std::optional<std::uint64_t> take_supplied_checksum() override { return std::nullopt; }

  const std::thread::id loop_thread_id = std::this_thread::get_id();
  std::atomic<std::size_t> read_count = 0;
};

class BusySenderTest : public TransferTest {
 protected:
  // The sender's workers must end before counter_ does.
  void TearDown() override { senders_.clear(); }

  void start_receivers(std::uint32_t receiver_count) {
    add_senders(1);
    const PieceReceiverOptions options{.senders = {{"sender-0", {"127.0.0.1", senders_[0]->port}}}};
    PieceReceiverCallbacks callbacks;
    callbacks.on_connection_event = [](SenderId, ConnectionEvent) {};
    callbacks.on_assembly_complete = [this](const Assembly& assembly, const auto& locations) {
      frames_.at(assembly.attempt).locations = locations;
    };
    for (std::uint32_t index = 0; index < receiver_count; ++index) {
      receivers_.emplace_back(loop_, receiver_credentials_, options, callbacks)
          .connect_to_senders(ReceiverId{index}, kIncarnation);
    }
    wait_until(
        [&] { return get_sender().get_counters().connected_receiver_count == receiver_count; });
  }

  PieceSender& get_sender() const { return *senders_[0]->transport; }

  // Gives each receiver one more frame.
  void start_transfers(std::uint64_t piece_bytes) {
    for (std::uint32_t index = 0; index < receivers_.size(); ++index) {
      TestFrame& frame = create_frame({piece_bytes}, 2);
      receivers_[index].begin_assembly(frame.assembly, frame.slot);
      receivers_[index].set_log_position(to_integer(frame.assembly.attempt));
      get_sender().start_transfer({.attempt = frame.assembly.attempt,
                                   .key = frame.assembly.key,
                                   .receiver_id = ReceiverId{index},
                                   .receiver_incarnation = kIncarnation,
                                   .frame_bytes = frame.assembly.frame_bytes},
                                  frame.pieces[0], &counter_);
    }
  }

  // The loop never waits, and so uses up its budget.
  void run_busy_loop_until(const std::function<bool()>& condition) {
    const TimePoint deadline = loop_.get_time() + 60s;
    while (!condition()) {
      ASSERT_LT(loop_.get_time(), deadline);
      get_sender().flush_transfers();
      loop_.run_once(loop_.get_time());
    }
  }

  void exhaust_loop_budget() {
    const TimePoint end_time = loop_.get_time() + kOverdueDelay;
    get_sender().flush_transfers();
    run_busy_loop_until([&] { return loop_.get_time() >= end_time; });
  }

  void expect_all_frames_built() {
    for (const auto& entry : frames_) {
      run_busy_loop_until([&] { return entry.second.locations.has_value(); });
      expect_frame_built(entry.second);
    }
  }

  WorkerReadCounter counter_;
  std::deque<PieceReceiver> receivers_;
};

TEST_F(BusySenderTest, WorkersWriteTheSmallPiecesOfManyReceivers) {
  start_receivers(40);
  exhaust_loop_budget();
  for (int round = 0; round < 3; ++round) start_transfers(16'384);
  expect_all_frames_built();
  EXPECT_GT(counter_.read_count, 0);
}

TEST_F(BusySenderTest, WritesTheSmallPiecesOfFewReceiversWithoutAWorker) {
  start_receivers(8);
  exhaust_loop_budget();
  for (int round = 0; round < 3; ++round) start_transfers(16'384);
  expect_all_frames_built();
  EXPECT_EQ(counter_.read_count, 0);
}

TEST_F(BusySenderTest, BuildsLaterFramesAfterTransfersEndDuringTheirJobs) {
  start_receivers(40);
  exhaust_loop_budget();
  for (int round = 0; round < 10; ++round) {
    start_transfers(4000);
    get_sender().flush_transfers();
    std::uint32_t index = 0;
    for (auto entry = std::prev(frames_.end(), 40); entry != frames_.end(); ++entry) {
      get_sender().end_transfer(entry->first);
      receivers_[index++].cancel_assembly(entry->first);
    }
  }
  const AttemptId last_ended_attempt = frames_.rbegin()->first;
  start_transfers(4000);
  for (auto entry = frames_.upper_bound(last_ended_attempt); entry != frames_.end(); ++entry)
    expect_frame_built(entry->second);
  EXPECT_EQ(get_sender().get_counters().closed_connection_count, 0);
}

}  // namespace
}  // namespace tfb
