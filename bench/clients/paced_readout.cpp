// A readout of hold_rate.py, through the C++ or the C interface. It prints its saved frames, and
// its wall and CPU seconds. Usage: tfb-paced-readout cpp|c DATA_DIRECTORY RATE_HZ FRAME_COUNT
// PIECE_BYTES
#include <tfb/piece_producer.h>
#include <tfb/tfb.h>
#include <unistd.h>

#include <cstring>
#include <ctime>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

struct OutcomeCounts {
  void add_outcome(tfb::Outcome outcome) {
    ++total_count;
    saved_count += outcome == tfb::Outcome::kSaved;
  }

  std::uint64_t total_count = 0;
  std::uint64_t saved_count = 0;
};

void check_success(bool is_successful) {
  if (!is_successful) throw std::runtime_error("a call of the readout failed or overflowed");
}

class CppReadout {
 public:
  explicit CppReadout(const char* directory) : producer_(directory) {}

  std::uint64_t get_run_id() const { return producer_.get_run().run_id; }
  void publish_piece(std::uint64_t run_id, std::uint64_t frame_id, std::size_t size_bytes) {
    tfb::PieceLoan loan = producer_.loan_buffer(size_bytes).value();
    std::memset(loan.get_payload().data(), 1, size_bytes);
    check_success(producer_.publish_loan({run_id, frame_id}, std::move(loan)) ==
                  tfb::PublishResult::kQueued);
  }
  void poll_outcomes(OutcomeCounts& counts) {
    while (const auto event = producer_.poll_event()) {
      if (event->kind == tfb::PieceEvent::Kind::kOutcome) counts.add_outcome(event->outcome);
    }
  }

 private:
  tfb::PieceProducer producer_;
};

class CReadout {
 public:
  explicit CReadout(const char* directory) {
    check_success(tfb_open_producer(directory, INT64_MAX, &producer_) == TFB_OK);
  }

  std::uint64_t get_run_id() const {
    tfb_run run;
    tfb_get_run(producer_, &run);
    return run.run_id;
  }
  void publish_piece(std::uint64_t run_id, std::uint64_t frame_id, std::size_t size_bytes) {
    std::uint8_t* payload = nullptr;
    check_success(tfb_loan_buffer(producer_, size_bytes, &payload) == TFB_OK);
    std::memset(payload, 1, size_bytes);
    const tfb_piece_id id{run_id, frame_id, 0};
    check_success(tfb_publish_loan(producer_, &id, payload, size_bytes) == TFB_OK);
  }
  void poll_outcomes(OutcomeCounts& counts) {
    for (tfb_piece_event event; tfb_poll_event(producer_, &event) == TFB_OK;) {
      if (event.is_release == 0) counts.add_outcome(static_cast<tfb::Outcome>(event.outcome));
    }
  }

 private:
  tfb_producer* producer_ = nullptr;  // Open until the process ends.
};

template <typename Readout>
void run_readout(Readout readout, double rate_hz, std::uint64_t frame_count,
                 std::size_t piece_bytes) {
  while (readout.get_run_id() == 0) std::this_thread::sleep_for(1ms);
  const std::uint64_t run_id = readout.get_run_id();
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_clock = std::clock();
  OutcomeCounts counts;
  for (std::uint64_t frame_id = 0; counts.total_count < frame_count;) {
    std::this_thread::sleep_for(1ms);
    readout.poll_outcomes(counts);
    const auto due_count = static_cast<std::uint64_t>(
        (std::chrono::steady_clock::now() - start_time) / 1.0s * rate_hz);
    for (; frame_id < std::min(due_count, frame_count); ++frame_id)
      readout.publish_piece(run_id, frame_id, piece_bytes);
  }
  std::cout << counts.saved_count << ' ' << (std::chrono::steady_clock::now() - start_time) / 1.0s
            << ' ' << static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC << std::endl;
  pause();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  const double rate_hz = std::stod(arguments[3]);
  const std::uint64_t frame_count = std::stoull(arguments[4]);
  const std::size_t piece_bytes = std::stoull(arguments[5]);
  if (std::string_view(arguments[1]) == "c") {
    run_readout(CReadout(arguments[2]), rate_hz, frame_count, piece_bytes);
  } else {
    run_readout(CppReadout(arguments[2]), rate_hz, frame_count, piece_bytes);
  }
}
