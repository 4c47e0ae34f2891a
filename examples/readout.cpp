// Waits for a run, and publishes a 4 KiB piece of each of its first frames, every 2.8 ms.
#include <tfb/piece_producer.h>

#include <algorithm>
#include <iostream>
#include <random>
#include <thread>

using namespace std::chrono_literals;

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) throw std::invalid_argument("expected DATA_DIRECTORY FRAME_COUNT");
  const std::uint64_t frame_count = std::stoull(arguments[2]);
  tfb::PieceProducer producer(arguments[1]);
  tfb::RunAnnouncement run;
  while (!(run = producer.get_run()).is_active) {
    // An inherited event would end every wait at once.
    if (!producer.poll_event()) producer.wait_for_events(1s);
  }

  // The tag tells this program's pieces from those that it inherits from an earlier one.
  const std::uint64_t tag = std::mt19937_64(std::random_device()())();
  std::uint64_t pending_count = 0;
  std::uint64_t saved_count = 0;
  const auto poll_events = [&] {
    while (const auto event = producer.poll_event()) {
      if (event->kind != tfb::PieceEvent::Kind::kOutcome || event->id.tag != tag) continue;
      --pending_count;
      if (event->outcome == tfb::Outcome::kSaved) ++saved_count;
    }
  };

  const auto start_time = std::chrono::steady_clock::now();
  for (std::uint64_t index = 0; index < frame_count; ++index) {
    std::this_thread::sleep_until(start_time + index * 2800us);
    poll_events();
    const tfb::PieceId id{run.run_id, run.first_frame_id + index, tag};
    auto loan = producer.loan_buffer(4096);
    if (loan) std::ranges::fill(loan->get_payload(), id.frame_id % 256);
    const auto result =
        loan ? producer.publish_loan(id, std::move(*loan)) : producer.report_overflow(id);
    if (result == tfb::PublishResult::kQueued) ++pending_count;
  }
  while (pending_count > 0) {
    producer.wait_for_events(1s);
    poll_events();
  }
  std::cout << "saved " << saved_count << " of " << frame_count << " frames\n";
  return saved_count == frame_count ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 2;
}
