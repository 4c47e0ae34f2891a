#pragma once

#include <gmock/gmock.h>

#include <set>

#include "base/codec.h"
#include "cluster_fixture.h"
#include "scheduler/leader/operator_requests.h"
#include "scheduler/leader/run_controller.h"
#include "sender/omission_meter.h"
#include "sender/readout_history.h"

namespace tfb {

// A leader with its run control, in steps of one frame. Commands commit at once, and an attempt
// succeeds in one step unless a sender's paths are cut.
class RunTest : public testing::Test {
 protected:
  static constexpr Duration kFramePeriod = 10ms;
  static constexpr FrameId kFarFrameId = 1'000'000'000'000;

  // A readout and its sender.
  struct Source {
    bool is_up = true;
    bool is_publishing = true;
    bool has_cut_paths = false;
    FrameId id_offset = 0;
    FrameId skip_period = 0;      // It skips the multiples of this.
    FrameId omission_period = 0;  // It publishes nothing for the multiples of this.
    bool is_overflowing = false;  // Every piece overflows.

    std::map<FrameId, TimePoint> pieces;
    std::set<FrameId> unreported_ids;
    OutcomeRanges unavailable;
    std::optional<std::pair<FrameId, TimePoint>> latest_piece;
    ReadoutHistory history;
    TimePoint data_time = kLongAgo;
    OmissionMeter omissions{Timing{}.get_drop_age() / 2};
  };

  void start_run(std::size_t sender_count, bool is_start_open = false,
                 std::size_t receiver_count = 100) {
    ClusterState state = make_running_cluster(sender_count, std::vector(receiver_count, 10.0));
    sources_.resize(sender_count);
    for (std::size_t index = 0; index < sender_count; ++index) {
      options_.senders.push_back(state.senders[index].profile = {std::to_string(index)});
    }
    begin_term(std::move(state));
    if (is_start_open) proposer_->propose_command(SetRunStart{kRunId}, now_);
  }

  void enable_auto_exclusion(Duration delay = 3s) {
    for (const SenderProfile& sender : options_.senders) {
      options_.auto_exclusion_delays[sender.name] = delay;
    }
  }

  void begin_term(ClusterState state) {
    farm_->restart_timers(now_, now_);
    farm_->begin_term(now_);
    farm_->record_position(state.position, now_ - 1min);
    committed_state_ = state;
    proposer_.emplace(std::move(state), BeginTerm{++term_}, *farm_, get_timing(), now_, now_);
    run_controller_.emplace(*proposer_, *farm_, options_, now_);
    reported_set_ = {};
  }

  // The next leader has only a snapshot, as after a restart of every replica.
  void restart_replicas() {
    farm_.emplace(get_timing());
    begin_term(decode<ClusterState>(encode(get_state())).value());
  }

  void elect_leader() { begin_term(get_state()); }

  void publish_piece(std::size_t index, FrameId frame_id) {
    Source& source = sources_.at(index);
    if (source.omission_period != 0 && frame_id % source.omission_period == 0) return;
    source.history.record_piece({stamped_run_id_, frame_id}, now_);
    source.latest_piece = {frame_id, now_};
    const bool is_skipped = source.skip_period != 0 && frame_id % source.skip_period == 0;
    if (!is_skipped) source.data_time = now_;
    if (is_skipped || source.is_overflowing) {
      source.unavailable.fill_range(stamped_run_id_, {frame_id, frame_id},
                                    is_skipped ? Outcome::kMissingPiece : Outcome::kSenderOverflow);
    } else {
      source.pieces[frame_id] = now_;
      source.unreported_ids.insert(frame_id);
    }
  }

  // The first `sender_count` readouts publish `frame_id`.
  void publish_stray(FrameId frame_id, std::size_t sender_count) {
    for (std::size_t index = 0; index < sender_count; ++index) publish_piece(index, frame_id);
    pause_detector(kFramePeriod);
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      for (std::size_t count = 0; count < frames_per_step_; ++count, next_frame_id_ += id_step_) {
        for (std::size_t index = 0; index < sources_.size(); ++index) {
          const Source& source = sources_[index];
          if (source.is_publishing) publish_piece(index, next_frame_id_ + source.id_offset);
        }
      }
      run_step();
    }
  }

  void pause_detector(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) run_step();
  }

  // Returns kNotLeader if the command is deferred.
  CommandResult submit_command(const OperatorCommand& command) {
    if (run_controller_->must_defer_command(command, now_)) return {CommandStatus::kNotLeader};
    if (get_state().partitions[0].provisional_runs.empty()) stop_time_ = now_;
    return execute_operator_command(command, {*proposer_, *farm_, options_, 0, now_});
  }

  // Repeats a deferred request while the detector pauses, as the operator's client does.
  template <typename Request>
  CommandResult execute_request(const Request& request) {
    for (const TimePoint end_time = now_ + 5s;; run_step()) {
      CommandResult result = submit_command({"test", request});
      if (result.status != CommandStatus::kNotLeader || now_ >= end_time) return result;
    }
  }

  CommandResult exclude_sender(std::size_t index) {
    return execute_request(ContinueRunRequest{.previous_run_id = kRunId,
                                              .excluded_patterns = {std::to_string(index)}});
  }

  // Publishes for `duration`, and expects every one of these frames to be saved.
  void expect_building(Duration duration = 1s) {
    const FrameId first_frame_id = next_frame_id_;
    advance_by(duration);
    pause_detector(200ms);
    std::size_t unsaved_count = 0;
    for (FrameId id = first_frame_id; id < next_frame_id_; id += id_step_) {
      unsaved_count += !saved_ids_.contains(id);
    }
    EXPECT_EQ(unsaved_count, 0) << "of the frames from " << first_frame_id;
  }

  const ClusterState& get_state() const { return proposer_->get_state(); }
  const RunInfo& get_run() const { return get_state().partitions[0].run; }
  const Timing& get_timing() const { return options_.consensus.timing; }
  std::uint64_t count_outcomes(Outcome outcome) const {
    return get_state().partitions[0].counters.outcome_counts.at(to_integer(outcome));
  }

  ReplicaOptions options_;
  TimePoint now_{1h};
  std::optional<FarmMonitor> farm_{options_.consensus.timing};
  std::optional<CommandProposer> proposer_;
  std::vector<Source> sources_;
  std::set<ReceiverId> silent_receivers_;
  // Applies to each receiver's report.
  std::function<void(ReceiverReport&)> change_report_ = [](ReceiverReport&) {};
  bool is_reconstruction_stalled_ = false;
  bool is_stop_report_delayed_ = false;
  RunId stamped_run_id_ = kRunId;
  FrameId next_frame_id_ = 0;
  FrameId id_step_ = 1;
  std::size_t frames_per_step_ = 1;
  std::set<FrameId> saved_ids_;
  std::vector<DropFrames> drops_;
  std::set<SenderId> named_senders_;  // By drops.

 private:
  void run_step() {
    for (const auto& [name, id] : get_state().receiver_ids) {
      if (!silent_receivers_.contains(id)) send_report(id);
    }
    const std::pair set(get_run().run_id, get_run().sender_set_index);
    const bool is_full_status = std::exchange(reported_set_, set) != set;
    for (std::size_t index = 0; index < sources_.size(); ++index)
      send_status(index, is_full_status);
    run_controller_->advance_time(now_);
    proposer_->advance_time(now_);
    for (const auto& [key, frame] : FrameTable(get_state().frames)) {
      if (list_cut_senders(key).empty() &&
          proposer_->propose_command(SaveFrame{key, frame.attempt}, now_)) {
        saved_ids_.insert(key.frame_id);
        record_omissions(key);
      }
      if (is_reconstruction_stalled_ || !frame.receiver_id) continue;
      proposer_->propose_command(
          ReleaseFrame{key, get_state().get_receiver(*frame.receiver_id).incarnation}, now_);
    }
    for (const Command& command : proposer_->take_commands(SIZE_MAX)) {
      if (const auto* drop = std::get_if<DropFrames>(&command)) {
        drops_.push_back(*drop);
      }
      Effects effects;
      apply_command(committed_state_, command, effects);
      for (const LedgerEvent& event : effects.events) {
        if (const auto* drop = std::get_if<FramesDropped>(&event)) {
          named_senders_.insert(drop->senders.begin(), drop->senders.end());
        }
        if (const auto* discard = std::get_if<PiecesDiscarded>(&event)) {
          auto& pieces = sources_.at(to_integer(discard->sender_id)).pieces;
          const FrameRange range = discard->get_range();
          pieces.erase(pieces.lower_bound(range.first), pieces.upper_bound(range.last));
        }
      }
      if (const auto* probe = std::get_if<ProbeReceiver>(&command)) {
        farm_->record_probe(probe->receiver_id, now_);
      }
    }
    proposer_->record_commit(get_state().position, now_);
    now_ += kFramePeriod;
  }

  void record_omissions(FrameKey key) {
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      if (get_run().contains_sender(static_cast<SenderId>(index))) continue;
      Source& source = sources_[index];
      const auto piece = source.pieces.find(key.frame_id);
      source.omissions.record_save(key.frame_id,
                                   piece == source.pieces.end() ? kLongAgo : piece->second, now_);
    }
  }

  std::vector<SenderId> list_cut_senders(FrameKey key) const {
    std::vector<SenderId> senders = get_state().get_senders(key);
    std::erase_if(senders, [&](SenderId id) { return !sources_[to_integer(id)].has_cut_paths; });
    return senders;
  }

  void send_report(ReceiverId id) {
    const ReceiverRecord& receiver = get_state().get_receiver(id);
    ReceiverReport report{id, receiver.incarnation, ++sequence_,
                          receiver.assignment_count + kSlotCount - receiver.frames.size()};
    for (const FrameKey key : receiver.frames) {
      if (list_cut_senders(key).empty()) continue;
      report.slots.push_back({key, get_state().frames.at(key).attempt, SlotStatus::kBuilding, 100,
                              list_cut_senders(key), ProgressForecast{.is_stalled = true}});
    }
    change_report_(report);
    farm_->record_report(report, true, now_);
    proposer_->handle_receiver_change(id, now_);
  }

  void send_status(std::size_t index, bool is_full_status) {
    Source& source = sources_[index];
    std::erase_if(source.pieces, [&](const auto& piece) {
      const FrameKey key = get_state().get_frame_key(get_state().partitions[0], piece.first);
      if (get_state().history.find_outcome(key)) return true;
      if (is_full_status) source.unreported_ids.insert(piece.first);
      if (now_ - piece.second < get_timing().get_expiry_age()) return false;
      source.unavailable.fill_range(stamped_run_id_, {key.frame_id, key.frame_id},
                                    Outcome::kMissingPiece);
      return true;
    });
    if (!source.is_up) return;
    SenderStatus status{static_cast<SenderId>(index), {}, stamped_run_id_};
    status.omissions = source.omissions.count_due_frames(now_);
    status.unavailable = std::exchange(source.unavailable, {});
    for (const FrameId id : std::exchange(source.unreported_ids, {})) {
      if (!source.pieces.contains(id)) continue;
      status.pieces.push_back({id, 100, to_microseconds(now_ - source.pieces.at(id))});
    }
    if (source.latest_piece) {
      const auto [frame_id, time] = *source.latest_piece;
      status.latest_piece = {frame_id, 0, to_microseconds(now_ - time)};
      status.skip_duration = to_microseconds(time - source.data_time);
    }
    if (!get_state().partitions[0].provisional_runs.empty() && !is_stop_report_delayed_) {
      status.run_id = get_run().run_id;
      status.stop_report = {
          source.history.find_range(get_state().run_catalog, status.run_id, stop_time_),
          source.history.find_timed_end(get_state().run_catalog, status.run_id, stop_time_)};
    }
    farm_->record_status(status, now_);
    proposer_->handle_sender_status(status, now_);
  }

  std::optional<RunController> run_controller_;
  ClusterState committed_state_;
  TimePoint stop_time_;  // Valid while an end is provisional.
  std::pair<RunId, std::uint64_t> reported_set_;
  std::uint64_t sequence_ = 0;
  std::uint64_t term_ = 0;
};

}  // namespace tfb
