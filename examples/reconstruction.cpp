// Prints the sum of each frame's bytes, until a signal ends it.
#include <tfb/frame_consumer.h>

#include <iostream>
#include <numeric>

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("expected DATA_DIRECTORY");
  tfb::FrameConsumer consumer(arguments[1]);
  while (auto frame = consumer.acquire_frame(std::chrono::nanoseconds::max())) {
    const tfb::FrameView view = frame->get_view();
    std::uint64_t sum = 0;
    for (const tfb::PieceView& piece : view.pieces) {
      sum = std::accumulate(piece.payload.begin(), piece.payload.end(), sum);
    }
    // Store the result before the release, which lets the system discard the frame.
    std::cout << "run " << view.run_id << " frame " << view.frame_id << " sum " << sum << std::endl;
    if (!std::cout) throw std::runtime_error("cannot write the result");
    consumer.release_frame(std::move(*frame));
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 2;
}
