// Prints the sum of each frame's bytes and the end of each run, until a signal ends it.
#include <tfb/frame_consumer.h>

#include <iostream>
#include <numeric>

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("expected DATA_DIRECTORY");
  tfb::FrameConsumer consumer(arguments[1]);
  while (auto event = consumer.acquire_event(std::chrono::nanoseconds::max())) {
    if (const auto* run_end = std::get_if<tfb::RunEnd>(&*event)) {
      // No further frame of the run can follow: close its output file here.
      std::cerr << "run " << run_end->run_id << " has ended\n";
      continue;
    }
    auto& frame = std::get<tfb::AcquiredFrame>(*event);
    const tfb::FrameView view = frame.get_view();
    std::uint64_t sum = 0;
    for (const tfb::PieceView& piece : view.pieces) {
      sum = std::accumulate(piece.payload.begin(), piece.payload.end(), sum);
    }
    // Store the result before the release, which lets the system discard the frame.
    std::cout << "run " << view.run_id << " frame " << view.frame_id << " sum " << sum << std::endl;
    if (!std::cout) throw std::runtime_error("cannot write the result");
    consumer.release_frame(std::move(frame));
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 2;
}
