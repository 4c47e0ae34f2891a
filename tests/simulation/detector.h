// The open-loop frame generator, the readouts' faults, and the run control around them.
#pragma once

#include <list>

#include "cluster_context.h"
#include "protocol/operator_command.h"

namespace tfb::simulation {

struct ReadoutFault {
  FaultKind kind{};
  std::size_t sender_index = 0;
  double fraction = 1;  // Of the pieces.
  Duration max_delay{};
};

class Detector {
 public:
  // `index` is below Scenario::detector_count.
  Detector(ClusterContext& context, std::uint32_t index);

  // Frames begin once the start is committed.
  void start_run();
  // Requires is_running().
  void stop_run();
  // Stops the run and starts the next, with the same frame ids, `delay` after it has stopped.
  void restart_run(Duration delay);
  bool is_running() const { return state_ == State::kRunning; }
  bool is_stopped() const { return state_ == State::kStopped; }
  FrameKey get_next_frame() const { return next_frame_; }

  void publish_stray_piece(std::size_t sender_index);
  void poison_next_frame() { context_.history.frames[next_frame_].is_poison = true; }
  void skip_frame_ids(std::uint64_t count) { next_frame_.frame_id += count; }

  std::list<ReadoutFault> readout_faults;
  std::uint32_t silence_count = 0;   // No frames are generated while it is positive.
  std::uint32_t overload_count = 0;  // The frame rate is tripled while it is positive.

 private:
  enum class State : std::uint8_t { kStopped, kStarting, kRunning, kStopping };

  void generate_frame(RunId run_id);
  void change_senders(RunId run_id);
  void select_nodes(StartRunRequest& request) const;
  // Takes receivers of other detectors for the run, at random times.
  void take_receivers(RunId run_id);
  void publish_piece(std::size_t sender_index, FrameKey key);
  std::uint64_t get_piece_bytes(std::size_t sender_index, FrameKey key) const;
  void request_stop(const StopRunRequest& request);
  void wait_until_stopped(StopRunRequest request, Duration request_time);

  ClusterContext& context_;
  std::uint32_t index_;
  std::vector<std::size_t> sender_indexes_;
  State state_ = State::kStopped;
  FrameKey next_frame_;
  Duration last_frame_time_{};  // No frame is generated after it.
  std::optional<Duration> restart_delay_;
  std::optional<std::size_t> stray_sender_index_;
};

}  // namespace tfb::simulation
