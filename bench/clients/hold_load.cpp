// The readouts and the workers of one run, for tests/cluster/unreleased_frames.py. The workers hold
// each frame for a fixed time, and the first readout skips one frame in SKIP_PERIOD (0: none).
//
// Each line of the standard input is a command, and is answered with the counts as a line of JSON:
// report; stall; resume; lose (the first receiver's worker exits); end (the readouts end, and the
// workers release at once).
#include <array>
#include <atomic>
#include <cstring>
#include <deque>
#include <iostream>
#include <list>
#include <thread>

#include "tfb/frame_consumer.h"
#include "tfb/piece_producer.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMaxFrameCount = 1 << 25;

struct Options {
  std::uint64_t run_id = 0;
  double rate_hz = 0;
  Seconds hold_time{};
  std::uint64_t skip_period = 0;
  std::vector<std::string> sender_directories;
  std::vector<std::string> receiver_directories;
};

class HoldLoad {
 public:
  explicit HoldLoad(Options options) : options_(std::move(options)) {
    for (const std::string& directory : options_.receiver_directories) {
      const bool is_first = threads_.empty();
      threads_.emplace_back(
          [this, &directory, is_first] { run_worker(tfb::FrameConsumer(directory), is_first); });
    }
    threads_.emplace_back([this] { run_readouts(); });
  }

  void execute_command(const std::string& command) {
    if (command == "stall" || command == "resume") is_stalled_ = command == "stall";
    if (command == "lose") is_first_worker_lost_ = true;
    if (command == "end") has_ended_ = true;
    const std::uint64_t published_count = published_count_;
    std::uint64_t unreconstructed_count = 0;
    for (std::uint64_t id = 0; id < published_count; ++id)
      unreconstructed_count += frames_[id].is_saved && !frames_[id].is_reconstructed ? 1 : 0;
    std::cout << R"({"published": )" << published_count << R"(, "saved": )" << saved_count_
              << R"(, "dropped": )" << dropped_count_ << R"(, "unreleased": )"
              << unreconstructed_count << R"(, "held_pieces": )" << held_piece_count_
              << R"(, "wrong": )" << wrong_count_ << R"(, "max_latency_ms": )"
              << max_latency_ms_.exchange(0) << "}" << std::endl;
  }

 private:
  struct Frame {
    std::atomic<bool> is_saved;
    std::atomic<bool> is_delivered;
    std::atomic<bool> is_reconstructed;
  };

  bool is_skipped(std::uint64_t frame_id) const {
    return options_.skip_period != 0 && frame_id % options_.skip_period == options_.skip_period - 1;
  }

  std::array<std::uint64_t, 2> get_payload(std::uint64_t frame_id) const {
    return {options_.run_id, frame_id};
  }

  void publish_piece(tfb::PieceProducer& producer, std::uint64_t frame_id, bool is_first) {
    const auto time_ms = static_cast<std::uint64_t>(Clock::now().time_since_epoch() / 1ms);
    const tfb::PieceId id{options_.run_id, frame_id, time_ms};
    const auto payload = get_payload(frame_id);
    auto result = tfb::PublishResult::kOverflow;
    if (is_first && is_skipped(frame_id)) {
      result = producer.skip_frame(id);
    } else if (auto loan = producer.loan_buffer(sizeof(payload))) {
      std::memcpy(loan->get_payload().data(), payload.data(), sizeof(payload));
      result = producer.publish_loan(id, std::move(*loan));
    } else {
      result = producer.report_overflow(id);
    }
    held_piece_count_ += result == tfb::PublishResult::kQueued ? 1 : 0;
  }

  void record_event(const tfb::PieceEvent& event, bool is_first) {
    if (event.kind == tfb::PieceEvent::Kind::kReleased) {
      --held_piece_count_;
      return;
    }
    const auto time_ms = static_cast<std::uint64_t>(Clock::now().time_since_epoch() / 1ms);
    max_latency_ms_ = std::max(max_latency_ms_.load(), time_ms - event.id.tag);
    const bool is_saved = event.outcome == tfb::Outcome::kSaved;
    if (is_saved) frames_[event.id.frame_id].is_saved = true;
    if (is_first && !is_skipped(event.id.frame_id)) ++(is_saved ? saved_count_ : dropped_count_);
  }

  [[noreturn]] void run_readouts() {
    std::vector<tfb::PieceProducer> producers(options_.sender_directories.begin(),
                                              options_.sender_directories.end());
    for (const auto start_time = Clock::now();; std::this_thread::sleep_for(1ms)) {
      const auto due_count = std::min(
          static_cast<std::size_t>(Seconds(Clock::now() - start_time).count() * options_.rate_hz),
          kMaxFrameCount);
      for (; published_count_ < due_count && !has_ended_; ++published_count_) {
        for (tfb::PieceProducer& producer : producers)
          publish_piece(producer, published_count_, &producer == producers.data());
      }
      for (tfb::PieceProducer& producer : producers) {
        while (const auto event = producer.poll_event())
          record_event(*event, &producer == producers.data());
      }
    }
  }

  void check_frame(const tfb::AcquiredFrame& frame) {
    const tfb::FrameView view = frame.get_view();
    const auto expected = get_payload(view.frame_id);
    bool is_right =
        view.pieces.size() == options_.sender_directories.size() && !is_skipped(view.frame_id) &&
        (!frames_.at(view.frame_id).is_delivered.exchange(true) || frame.is_possible_redelivery());
    for (const tfb::PieceView& piece : view.pieces) {
      is_right = is_right && piece.payload.size() == sizeof(expected) &&
                 std::memcmp(piece.payload.data(), expected.data(), sizeof(expected)) == 0;
    }
    wrong_count_ += is_right ? 0 : 1;
  }

  void run_worker(tfb::FrameConsumer consumer, bool is_first) {
    std::deque<std::pair<Clock::time_point, tfb::AcquiredFrame>> held_frames;
    while (!(is_first && is_first_worker_lost_)) {
      if (is_stalled_) {
        std::this_thread::sleep_for(50ms);
        continue;
      }
      while (!held_frames.empty() &&
             (has_ended_ || Clock::now() - held_frames.front().first >= options_.hold_time)) {
        frames_[held_frames.front().second.get_view().frame_id].is_reconstructed = true;
        consumer.release_frame(std::move(held_frames.front().second));
        held_frames.pop_front();
      }
      if (auto frame = consumer.acquire_frame(100ms)) {
        check_frame(*frame);
        held_frames.emplace_back(Clock::now(), std::move(*frame));
      }
    }
  }

  const Options options_;
  std::vector<Frame> frames_ = std::vector<Frame>(kMaxFrameCount);
  std::atomic<bool> is_stalled_ = false;
  std::atomic<bool> is_first_worker_lost_ = false;
  std::atomic<bool> has_ended_ = false;
  std::atomic<std::uint64_t> published_count_ = 0;
  std::atomic<std::uint64_t> saved_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;  // Without the skipped frames.
  std::atomic<std::int64_t> held_piece_count_ = 0;
  std::atomic<std::uint64_t> wrong_count_ = 0;
  std::atomic<std::uint64_t> max_latency_ms_ = 0;  // Since the previous command.
  std::list<std::thread> threads_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  const std::vector<std::string> words(arguments + 1, arguments + argument_count);
  const auto separator = std::find(words.begin(), words.end(), "--");
  if (separator == words.end() || separator - words.begin() < 5) {
    std::cerr << "usage: tfb-hold-load RUN_ID RATE_HZ HOLD_TIME_S SKIP_PERIOD SENDER_DIRECTORY... "
                 "-- RECEIVER_DIRECTORY...\n";
    return 2;
  }
  HoldLoad load({std::stoull(words[0]),
                 std::stod(words[1]),
                 Seconds(std::stod(words[2])),
                 std::stoull(words[3]),
                 {words.begin() + 4, separator},
                 {separator + 1, words.end()}});
  for (std::string command; std::getline(std::cin, command);) load.execute_command(command);
  std::_Exit(EXIT_SUCCESS);
}
