// Prints the CPU time per piece of a sender without its sockets, and of its producer, for the
// decision batches of 11,200 Hz. Usage: sender_benchmark NEW_DIRECTORY
#include <ctime>
#include <deque>
#include <iostream>

#include "base/check.h"
#include "base/codec.h"
#include "protocol/messages.h"
#include "sender/buffer_monitor.h"
#include "sender/sender.h"
#include "shm/piece_store.h"
#include "tfb/piece_producer.h"

namespace tfb {
namespace {

// They take turns on one thread, so each batch finds its data outside the core's caches.
constexpr std::size_t kSenderCount = 64;
constexpr FrameId kBatchFrameCount = 112;
constexpr FrameId kGroupSize = 32;
constexpr std::uint64_t kBatchCount = 500;
// In batches after the publication.
constexpr std::uint64_t kAssignmentDelay = 1;
constexpr std::uint64_t kSaveDelay = 3;
// A worker takes two batches per frame, and its receiver reports several releases at once.
constexpr FrameId kReportedReleaseCount = 5;
constexpr std::uint64_t kReportPeriod = 2 * kReportedReleaseCount;
constexpr std::uint64_t kMaxReleaseDelay = kSaveDelay + 8 * kReportPeriod;
constexpr std::uint64_t kPieceBytes = 100;
constexpr std::uint64_t kRegionBytes = 1 << 20;
constexpr std::uint64_t kProcessToken = 1;

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

std::uint64_t get_release_batch_index(FrameId id) {
  const FrameId group_end_id = id - id % kGroupSize + kGroupSize;
  return group_end_id / kBatchFrameCount + kSaveDelay +
         (id % kGroupSize / kReportedReleaseCount + 1) * kReportPeriod - id / kGroupSize % 7;
}

Bytes encode_batch(std::uint64_t batch_index) {
  Decisions decisions{.position = batch_index + 2};
  const auto append_events = [&](std::uint64_t delay, auto create_event) {
    if (batch_index < delay) return;
    const FrameId first_id = (batch_index - delay) * kBatchFrameCount;
    for (FrameId id = first_id; id < first_id + kBatchFrameCount; ++id) {
      decisions.append_event(create_event(FrameKey{1, id}, AttemptId{id + 1},
                                          static_cast<ReceiverId>(id / kGroupSize % 256)));
    }
  };
  append_events(kAssignmentDelay, [](FrameKey key, AttemptId attempt, ReceiverId receiver_id) {
    return FrameAssigned{key,    attempt, receiver_id, Incarnation{500}, 1000, 1048, 40'000,
                         32'000, false,   15ms};
  });
  append_events(kSaveDelay, [](FrameKey key, AttemptId attempt, ReceiverId receiver_id) {
    return FrameSaved{key, attempt, receiver_id, 32'000, false, 35ms, FrameDigest{~key.frame_id}};
  });
  const FrameId oldest_id =
      (batch_index - std::min(batch_index, kMaxReleaseDelay)) * kBatchFrameCount;
  for (FrameId id = oldest_id; id < batch_index * kBatchFrameCount; ++id) {
    if (get_release_batch_index(id) == batch_index) decisions.append_event(FrameReleased{{1, id}});
  }
  return encode(
      SenderMessage{DecisionBatch{1, batch_index + 1, batch_index + 2, encode(decisions)}});
}

// The calls of the sender node, without those of the transport.
class SenderProcess final : SenderOutput {
 public:
  explicit SenderProcess(const std::filesystem::path& directory)
      : store_({directory, kRegionBytes}), producer_(directory, 1s) {
    sender_.set_replica_connected(0, true);
    sender_.advance_time(std::chrono::steady_clock::now());
    RunInfo run{.run_id = 1, .state = RunState::kRunning};
    for (std::uint16_t id = 0; id < 256; ++id) run.senders.push_back(SenderId{id});
    receive_message(encode(SenderMessage{SenderSnapshot{1, Incarnation{1}, kProcessToken, run}}));
  }

  void publish_pieces(FrameId first_id) {
    while (const auto event = producer_.poll_event()) {
      check_invariant(event->outcome == Outcome::kSaved, "every frame is saved");
      release_count += event->kind == PieceEvent::Kind::kReleased;
    }
    const std::array segments{Segment{0, kPieceBytes / 2}, Segment{kPieceBytes, kPieceBytes / 2}};
    for (FrameId id = first_id; id < first_id + kBatchFrameCount; ++id) {
      check_invariant(producer_.publish_piece({1, id}, segments) == PublishResult::kQueued,
                      "the buffer has a free descriptor");
    }
  }

  void receive_message(ByteView message) {
    const TimePoint now = std::chrono::steady_clock::now();
    check_invariant(sender_.receive_message(0, message, now), "the message is well-formed");
    while (const auto piece = store_.poll_piece(now)) {
      buffer_monitor_.add_piece(*piece);
      sender_.add_piece(*piece, now);
    }
    sender_.advance_time(now);
  }

  std::uint64_t release_count = 0;
  std::uint64_t status_bytes = 0;

 private:
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    status_bytes += message.size();
  }
  void start_transfer(const Transfer& transfer) override {
    store_.record_run_id(transfer.piece, transfer.key.run_id);
    store_.get_checksum_record(transfer.piece)
        .record_checksum(store_.get_segments(transfer.piece).size());
  }
  void end_transfer(AttemptId /*attempt*/) override {}
  void prefetch_piece(PieceHandle piece) const override {
    buffer_monitor_.prefetch_piece(piece);
    store_.prefetch_piece(piece);
  }
  void report_outcome(PieceHandle piece, Outcome outcome) override {
    store_.report_outcome(piece, outcome);
  }
  void release_piece(PieceHandle piece) override {
    buffer_monitor_.remove_piece(piece);
    store_.release_piece(piece);
  }
  void announce_run(const RunInfo& run) override { store_.announce_run(run, SenderId{0}); }
  void store_state(ByteView state) override { store_.store_state(state); }

  PieceStore store_;
  PieceProducer producer_;
  BufferMonitor buffer_monitor_{{}};
  Bytes journal_memory_ = Bytes(get_sender_journal_bytes(256 * 64));
  Bytes outcome_journal_memory_ = Bytes(kOutcomeJournalBytes);
  Sender sender_{{.process_token = kProcessToken,
                  .journal_memory = journal_memory_,
                  .outcome_journal_memory = outcome_journal_memory_},
                 *this};
};

void run_benchmark(const std::filesystem::path& directory) {
  std::deque<SenderProcess> senders;
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    create_directory(directory / std::to_string(index));
    senders.emplace_back(directory / std::to_string(index));
  }
  Duration producer_time{};
  Duration sender_time{};
  std::uint64_t batch_bytes = 0;
  for (std::uint64_t batch_index = 0; batch_index < kBatchCount; ++batch_index) {
    const Bytes batch = encode_batch(batch_index);
    batch_bytes += batch.size();
    const Duration start_time = get_cpu_time();
    for (SenderProcess& sender : senders) sender.publish_pieces(batch_index * kBatchFrameCount);
    const Duration publication_end_time = get_cpu_time();
    for (SenderProcess& sender : senders) sender.receive_message(batch);
    producer_time += publication_end_time - start_time;
    sender_time += get_cpu_time() - publication_end_time;
  }
  check_invariant(
      senders.front().release_count >= (kBatchCount - kMaxReleaseDelay) * kBatchFrameCount,
      "the producer has seen the releases");
  constexpr double kFrameCount = kBatchCount * kBatchFrameCount;
  std::cout << "sender_ns_per_piece=" << to_seconds(sender_time) * 1e9 / kFrameCount / kSenderCount
            << " producer_ns_per_piece="
            << to_seconds(producer_time) * 1e9 / kFrameCount / kSenderCount
            << " batch_bytes_per_frame=" << static_cast<double>(batch_bytes) / kFrameCount
            << " status_bytes_per_piece="
            << static_cast<double>(senders.front().status_bytes) / kFrameCount << '\n';
}

}  // namespace
}  // namespace tfb

int main(int argument_count, char** arguments) {
  std::error_code error;
  if (argument_count != 2 || !std::filesystem::create_directory(arguments[1], error)) {
    std::cerr << "usage: sender_benchmark NEW_DIRECTORY\n";
    return 2;
  }
  tfb::run_benchmark(arguments[1]);
  std::filesystem::remove_all(arguments[1]);
}
