#include "detector.h"

#include <algorithm>

#include "ledger_checker.h"
#include "operator_client.h"
#include "sender_host.h"

namespace tfb::simulation {

namespace {

// After it, the operator repeats a planned stop with has_readout_ended.
constexpr Duration kPlannedEndTimeout = 2s;
// Each election can postpone an open start, and so the stop, by the drop age.
constexpr Duration kStopTimeout = 10s;

}  // namespace

Detector::Detector(ClusterContext& context, std::uint32_t index)
    : context_(context), index_(index) {
  const Scenario& scenario = context.scenario;
  for (std::size_t sender = index; sender < scenario.sender_count;
       sender += scenario.detector_count)
    sender_indexes_.push_back(sender);
}

// Another run may have taken every receiver but the first.
void Detector::select_nodes(StartRunRequest& request) const {
  for (const std::size_t index : sender_indexes_)
    request.senders.name_patterns.push_back(context_.senders[index]->get_name());
  for (std::size_t index = index_; index < context_.receivers.size();
       index += context_.scenario.detector_count) {
    if (index == index_ || next_frame_.run_id == 0)
      request.receivers.name_patterns.push_back(make_receiver_name(index));
  }
}

void Detector::take_receivers(RunId run_id) {
  const std::uint32_t detector_count = context_.scenario.detector_count;
  if (context_.receivers.size() == detector_count) return;
  context_.environment.schedule_after(
      context_.get_random().draw_log_duration(100ms, 4s), [=, this] {
        if (!is_running() || run_id != next_frame_.run_id) return;
        // The first start of a detector needs all its receivers.
        for (RunId series_id = 1; series_id <= detector_count; ++series_id) {
          if (!context_.history.runs.contains(series_id)) return take_receivers(run_id);
        }
        Random& random = context_.get_random();
        const std::size_t index = random.draw_integer(
            detector_count, static_cast<std::uint32_t>(context_.receivers.size() - 1));
        const AssignRequest request{
            .run_id = random.draw_bool(0.15) ? 0 : context_.history.runs.at(run_id).info.run_id,
            .receivers = {{make_receiver_name(index)}},
            .is_forced = true};
        execute_command(context_, {"assign", request},
                        [=, this](const CommandResult&) { take_receivers(run_id); });
      });
}

void Detector::start_run() {
  state_ = State::kStarting;
  Random& random = context_.get_random();
  const bool is_restart = next_frame_.run_id != 0;
  const bool is_concurrent = context_.scenario.detector_count > 1;
  const RunId run_id =
      is_restart ? next_frame_.run_id + context_.scenario.detector_count : index_ + 1;
  StartRunRequest request{.run_id = run_id,
                          .first_frame_id = context_.scenario.first_frame_id,
                          .allow_unready_receivers = is_restart};
  if (is_concurrent) select_nodes(request);
  if (is_restart && sender_indexes_.size() > 1 && random.draw_bool(0.3)) {
    request.senders.excluded_name_patterns = {context_.senders[sender_indexes_.back()]->get_name()};
  }
  if (context_.scenario.has_run_series) {
    request.run_id = get_first_run_id(run_id);
    request.first_frame_id = 0;
    request.is_start_open = true;
  }
  repeat_until_done(context_, {fmt::format("start run {}", run_id), request}, [this, run_id] {
    state_ = State::kRunning;
    next_frame_ = {run_id, context_.scenario.first_frame_id};
    last_frame_time_ = Duration::max();
    generate_frame(run_id);
    if (context_.scenario.detector_count > 1) take_receivers(run_id);
    if (context_.scenario.has_run_series && !context_.scenario.has_unreliable_sender)
      change_senders(run_id);
  });
}

void Detector::change_senders(RunId run_id) {
  context_.environment.schedule_after(
      context_.get_random().draw_log_duration(20ms, 4s), [this, run_id] {
        if (!is_running() || run_id != next_frame_.run_id) return;
        ContinueRunRequest request{get_first_run_id(run_id)};
        request.keeps_run_id = context_.get_random().draw_bool(0.7);
        for (const std::size_t index : sender_indexes_) {
          // A stray piece must stay in the minority.
          const bool is_excluded = !stray_sender_index_ && context_.get_random().draw_bool(0.25);
          (is_excluded ? request.excluded_patterns : request.included_patterns)
              .push_back(context_.senders[index]->get_name());
        }
        execute_command(context_, {"change senders", request},
                        [this, run_id](const CommandResult&) { change_senders(run_id); });
      });
}

void Detector::stop_run() {
  state_ = State::kStopping;
  Random& random = context_.get_random();
  StopRunRequest request;
  if (context_.scenario.detector_count > 1)
    request.run_id = context_.history.runs.at(next_frame_.run_id).info.run_id;
  last_frame_time_ = context_.environment.get_time();
  if (next_frame_.frame_id > context_.scenario.first_frame_id && random.draw_bool(0.5)) {
    request.last_frame_id = next_frame_.frame_id - 1;
    // Not a draw, which would change the rest of every seed.
    request.has_readout_ended = next_frame_.frame_id % 2 == 0;
  } else {
    last_frame_time_ += random.draw_duration(0ms, 100ms);  // Frames are in flight at the stop.
  }
  request.accepts_provisional_end = next_frame_.frame_id % 4 < 2;
  request.drop_incomplete_frames = !context_.scenario.is_tolerated() && random.draw_bool(0.3);
  request_stop(request);
}

void Detector::request_stop(const StopRunRequest& request) {
  const bool is_planned = request.last_frame_id && !request.has_readout_ended;
  repeat_until_done(
      context_, {is_planned ? "plan end" : describe_final_stop(next_frame_.run_id), request},
      [this, request] { wait_until_stopped(request, context_.environment.get_time()); });
}

void Detector::restart_run(Duration delay) {
  if (!is_running()) return;
  restart_delay_ = delay;
  stop_run();
}

void Detector::wait_until_stopped(StopRunRequest request, Duration request_time) {
  const RunInfo& run = context_.history.runs.at(next_frame_.run_id).info;
  const Duration time = context_.environment.get_time();
  if (run.state != RunState::kStopped || time <= last_frame_time_) {
    // A planned end is not reached if most readouts have left out its last ids.
    if (request.last_frame_id && !request.has_readout_ended &&
        time - request_time > kPlannedEndTimeout) {
      const FrameKey last_key{next_frame_.run_id, *request.last_frame_id};
      const FrameHistory& last_frame = context_.history.frames[last_key];
      if (!context_.scenario.is_tolerated() || !last_frame.is_generated ||
          last_frame.is_drop_forced) {
        ++context_.history.event_counts["planned_end_forced"];
        request.has_readout_ended = true;
        return request_stop(request);
      }
      require_property(time - request_time < kStopTimeout,
                       "OP5: the readouts have published {}, but the run does not stop", last_key);
    }
    return context_.environment.schedule_after(
        10ms, [=, this] { wait_until_stopped(request, request_time); });
  }
  if (request.last_frame_id && !request.has_readout_ended) {
    ++context_.history.event_counts["planned_end_reached"];
  }
  FrameKey end = next_frame_;
  while (context_.history.frames[end].has_stray_piece) ++end.frame_id;
  require_property(run.end_frame_id <= end.frame_id,
                   "P1: run {} ends at frame id {}, but the detector stopped at {}", run.run_id,
                   *run.end_frame_id, next_frame_.frame_id);
  if (!restart_delay_) {
    state_ = State::kStopped;
    return;
  }
  context_.environment.schedule_after(*restart_delay_, [this] { start_run(); });
  restart_delay_.reset();
}

// A wrong frame id differs from a jump of the detector only if most senders do not have it.
void Detector::publish_stray_piece(std::size_t sender_index) {
  if (!is_running() || context_.history.runs.at(next_frame_.run_id).info.senders.size() < 3) return;
  if (!stray_sender_index_) stray_sender_index_ = sender_index;
  Random& random = context_.get_random();
  FrameKey key = next_frame_;
  const std::uint64_t offset = random.draw_element<std::uint64_t>({1, 5, 50, 1000, 1ULL << 50});
  key.frame_id = random.draw_bool(0.3) ? key.frame_id - offset : key.frame_id + offset;
  key.frame_id = std::min(key.frame_id, kMaxFrameId);
  if (random.draw_bool(0.1)) key.run_id += 1000;
  FrameHistory& frame = context_.history.frames[key];
  frame.has_stray_piece = frame.is_drop_forced = true;
  context_.senders[*stray_sender_index_]->publish_piece(key, PieceKind::kData,
                                                        get_piece_bytes(*stray_sender_index_, key));
}

void Detector::generate_frame(RunId run_id) {
  if (run_id != next_frame_.run_id || context_.environment.get_time() > last_frame_time_) return;
  if (silence_count == 0) {
    context_.history.frames[next_frame_].is_generated = true;
    for (const std::size_t index : sender_indexes_) publish_piece(index, next_frame_);
    ++next_frame_.frame_id;
  }
  context_.environment.schedule_after(context_.scenario.frame_period / (overload_count > 0 ? 3 : 1),
                                      [this, run_id] { generate_frame(run_id); });
}

void Detector::publish_piece(std::size_t sender_index, FrameKey key) {
  Random& random = context_.get_random();
  SenderHost* sender = context_.senders[sender_index];
  Duration delay = random.draw_duration(0s, context_.scenario.publish_jitter);
  const auto publish_after_delay = [&](PieceKind kind, std::uint64_t size_bytes) {
    if (delay == 0s) return sender->publish_piece(key, kind, size_bytes);
    context_.environment.schedule_after(delay,
                                        [=] { sender->publish_piece(key, kind, size_bytes); });
  };
  const std::uint64_t size_bytes = get_piece_bytes(sender_index, key);
  const auto fault = std::ranges::find(readout_faults, sender_index, &ReadoutFault::sender_index);
  if (fault == readout_faults.end() || !random.draw_bool(fault->fraction)) {
    return publish_after_delay(PieceKind::kData, size_bytes);
  }
  if (fault->kind == FaultKind::kDuplicatePieces) publish_after_delay(PieceKind::kData, size_bytes);
  if (fault->kind == FaultKind::kDuplicatePieces || fault->kind == FaultKind::kDelayPieces) {
    delay += random.draw_duration(0s, fault->max_delay);
    return publish_after_delay(PieceKind::kData, size_bytes);
  }
  context_.history.frames[key].is_drop_forced = true;
  if (fault->kind == FaultKind::kSkipPieces) publish_after_delay(PieceKind::kSkipped, 0);
  if (fault->kind == FaultKind::kOverflowPieces) publish_after_delay(PieceKind::kOverflow, 0);
  if (fault->kind == FaultKind::kOverflowRange) sender->publish_overflow_range(key);
  if (fault->kind == FaultKind::kOversizePieces) {
    publish_after_delay(PieceKind::kData, context_.scenario.get_max_frame_bytes() + 1);
  }
}

// A repeated piece has the size of the first.
std::uint64_t Detector::get_piece_bytes(std::size_t sender_index, FrameKey key) const {
  Random random(key.frame_id * kMaxSenderCount + sender_index + (key.run_id << 48));
  const Scenario& scenario = context_.scenario;
  if (random.draw_bool(scenario.empty_piece_probability)) return 0;
  return random.draw_integer(scenario.min_piece_bytes, scenario.max_piece_bytes);
}

}  // namespace tfb::simulation
