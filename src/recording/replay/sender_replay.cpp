#include <fmt/format.h>

#include <random>
#include <thread>

#include "recording/replay/payload_copy.h"
#include "recording/replay/replay.h"
#include "shm/buffer_file.h"
#include "tfb/piece_producer.h"

namespace tfb {

namespace {

void check_senders_are_recorded(const LoadedRecording& recording,
                                const std::vector<ReplaySender>& senders) {
  for (const FrameView& frame : recording.get_frames()) {
    for (const ReplaySender& sender : senders) {
      if (frame.find_piece(sender.sender_id) != nullptr) continue;
      throw std::runtime_error(fmt::format("recorded frame_id={} has no piece of sender_id={}",
                                           frame.frame_id, sender.sender_id));
    }
  }
}

// The readout of one sender.
class ReplayReadout {
 public:
  ReplayReadout(const ReplaySender& sender, Duration timeout, SenderReplayResult& result)
      : sender_(sender), producer_(sender.data_directory, timeout), result_(&result) {}

  RunAnnouncement wait_for_run(TimePoint deadline) {
    while (true) {
      const RunAnnouncement run = producer_.get_run();
      if (run.is_active && run.end_frame_id != run.first_frame_id) return run;
      if (!wait_for_events(deadline)) {
        throw std::system_error(
            std::make_error_code(std::errc::timed_out),
            fmt::format("sender_id={} is in no active run: start one with `tfb run start`",
                        sender_.sender_id));
      }
    }
  }

  // Returns what has to be copied before publish_piece, which is nothing if the buffer is full.
  PayloadCopy loan_buffer(const FrameView& frame) {
    count_outcomes();
    const auto payload = frame.find_piece(sender_.sender_id)->payload;
    loan_ = producer_.loan_buffer(payload.size());
    return loan_ ? PayloadCopy{payload, loan_->get_payload().data()} : PayloadCopy{};
  }

  void publish_piece(const FrameView& frame, std::uint64_t frame_id) {
    const PieceId id{result_->run_id, frame_id, tag_};
    const std::uint64_t checksum = frame.find_piece(sender_.sender_id)->checksum;
    const PublishResult result = loan_ ? producer_.publish_loan(id, std::move(*loan_), checksum)
                                       : producer_.report_overflow(id);
    if (result == PublishResult::kQueued) {
      ++pending_count_;
    } else {
      count_outcome(Outcome::kSenderOverflow);
    }
  }

  void wait_for_outcomes(TimePoint deadline) {
    while (pending_count_ > 0 && wait_for_events(deadline)) {
    }
  }

 private:
  // Returns false after the deadline.
  bool wait_for_events(TimePoint deadline) {
    const bool has_events = producer_.wait_for_events(deadline - std::chrono::steady_clock::now());
    count_outcomes();
    return has_events;
  }

  void count_outcomes() {
    while (const auto event = producer_.poll_event()) {
      if (event->kind != PieceEvent::Kind::kOutcome || event->id.tag != tag_) continue;
      --pending_count_;
      count_outcome(event->outcome);
    }
  }

  void count_outcome(Outcome outcome) {
    ++result_->outcome_counts[static_cast<std::size_t>(outcome)];
  }

  ReplaySender sender_;
  PieceProducer producer_;
  std::optional<PieceLoan> loan_;
  SenderReplayResult* result_;
  // Tells this replay's pieces from inherited ones.
  std::uint64_t tag_ = std::mt19937_64(std::random_device()())();
  std::uint64_t pending_count_ = 0;
};

// A sender that is behind may still announce the previous run.
RunAnnouncement wait_for_common_run(std::vector<ReplayReadout>& readouts, TimePoint deadline) {
  for (;; std::this_thread::sleep_for(10ms)) {
    const RunAnnouncement run = readouts.at(0).wait_for_run(deadline);
    const auto agrees = [&](ReplayReadout& readout) {
      return readout.wait_for_run(deadline).run_id == run.run_id;
    };
    if (std::ranges::all_of(readouts, agrees)) return run;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::system_error(std::make_error_code(std::errc::timed_out),
                              fmt::format("not every sender announces run_id={}", run.run_id));
    }
  }
}

}  // namespace

SenderReplayResult replay_through_senders(const LoadedRecording& recording,
                                          const ReplayOptions& options,
                                          const std::vector<ReplaySender>& senders,
                                          std::optional<std::uint64_t> first_frame_id) {
  check_senders_are_recorded(recording, senders);
  SenderReplayResult result;
  std::vector<ReplayReadout> readouts;
  for (const ReplaySender& sender : senders) readouts.emplace_back(sender, options.timeout, result);
  const RunAnnouncement run = wait_for_common_run(readouts, get_deadline_after(options.timeout));
  result.run_id = run.run_id;
  result.first_frame_id = first_frame_id.value_or(run.first_frame_id);

  TimePoint due_time = std::chrono::steady_clock::now();
  for (std::uint64_t index = 0; index < options.frame_count; ++index) {
    std::this_thread::sleep_until(due_time);
    due_time += options.frame_period;
    const FrameView& frame = recording.get_frame(index);
    std::vector<PayloadCopy> copies;
    copies.reserve(readouts.size());
    for (ReplayReadout& readout : readouts) copies.push_back(readout.loan_buffer(frame));
    copy_payloads(copies);
    for (ReplayReadout& readout : readouts) {
      readout.publish_piece(frame, result.first_frame_id + index);
    }
  }
  const TimePoint outcome_deadline = get_deadline_after(options.timeout);
  for (ReplayReadout& readout : readouts) readout.wait_for_outcomes(outcome_deadline);
  return result;
}

}  // namespace tfb
