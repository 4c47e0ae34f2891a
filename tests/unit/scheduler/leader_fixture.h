#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "cluster_fixture.h"
#include "scheduler/leader/command_proposer.h"

namespace tfb {

inline constexpr std::size_t kSenderCount = 3;
inline const QueueReport kOverloadedLink{
    .link_busy_percent = 100, .published_bytes_per_s = 10'000, .link_bytes_per_s = 5'000};

// Drives a CommandProposer in steps of 1 ms. Commands commit at once, and receivers answer in one
// step.
class LeaderTest : public testing::Test {
 protected:
  void start_leader(const std::vector<double>& capacities_hz) {
    proposer_.emplace(make_running_cluster(kSenderCount, capacities_hz), BeginTerm{1}, farm_,
                      timing_, now_, now_);
    for (std::uint32_t index = 0; index < capacities_hz.size(); ++index) {
      send_report(ReceiverId{index});
    }
  }

  void publish_frame(FrameId frame_id, std::size_t sender_count = kSenderCount) {
    for (std::size_t index = 0; index < sender_count; ++index)
      send_status(index, {{frame_id, 100}});
  }

  // Publishes one frame per `period`, then lets `period` pass.
  void publish_frames(std::size_t count, Duration period) {
    for (; count > 0; --count) {
      publish_frame(next_frame_id_++);
      advance_by(period);
    }
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (std::size_t index = 0; index < up_sender_count_; ++index) send_status(index, {});
      proposer_->advance_time(now_);
      if (!blocked_position_) proposer_->record_commit(proposer_->get_state().position, now_);
      for (const Command& command : proposer_->take_commands(SIZE_MAX)) {
        commands_.push_back(command);
        if (const auto* probe = std::get_if<ProbeReceiver>(&command)) {
          farm_.record_probe(probe->receiver_id, now_);
        }
      }
      for (const auto& entry : proposer_->get_state().receiver_ids) {
        if (!silent_receivers_.contains(entry.second)) send_report(entry.second);
      }
    }
  }

  void state_sender_queues(std::map<SenderId, QueueReport> reports) {
    edit_status_ = [reports = std::move(reports)](SenderStatus& status) {
      if (reports.contains(status.sender_id)) status.queues = reports.at(status.sender_id);
    };
  }

  template <typename Alternative>
  std::vector<Alternative> list_commands() const {
    std::vector<Alternative> found;
    for (const Command& command : commands_) {
      if (const auto* match = std::get_if<Alternative>(&command)) found.push_back(*match);
    }
    return found;
  }

  std::uint64_t count_outcomes(Outcome outcome) const {
    return proposer_->get_state().partitions[0].counters.outcome_counts.at(to_integer(outcome));
  }

  std::uint64_t count_assignments(std::uint32_t receiver_index) const {
    return proposer_->get_state().receivers.at(receiver_index).assignment_count;
  }

  const Timing timing_{};
  TimePoint now_{1h};
  FarmMonitor farm_{timing_};
  std::optional<CommandProposer> proposer_;
  std::set<ReceiverId> silent_receivers_;
  std::set<ReceiverId> receivers_missing_a_piece_;
  std::map<ReceiverId, std::uint64_t> link_rates_;
  // If set, no attempt completes, and a receiver with one has measured this wire time.
  std::optional<Duration> measured_wire_time_;
  std::function<void(ReceiverReport&)> edit_report_;  // If set, it changes each report.
  std::function<void(SenderStatus&)> edit_status_;
  bool is_reconstruction_stalled_ = false;
  std::optional<LogPosition> blocked_position_;  // If set, nothing commits beyond it.
  FrameId next_frame_id_ = 0;
  std::size_t up_sender_count_ = kSenderCount;

  void send_status(std::size_t sender_index, std::vector<PieceRange> pieces) {
    SenderStatus status{static_cast<SenderId>(sender_index), {}, kRunId, std::move(pieces)};
    status.position = proposer_->get_state().position;
    if (edit_status_) edit_status_(status);
    farm_.record_status(status, now_);
    proposer_->handle_sender_status(status, now_);
  }

 private:
  void send_report(ReceiverId receiver_id) {
    const ClusterState& state = proposer_->get_state();
    const ReceiverRecord& receiver = state.get_receiver(receiver_id);
    ReceiverReport report{receiver_id, receiver.incarnation, ++sequence_,
                          receiver.assignment_count + kSlotCount - receiver.frames.size()};
    for (const FrameKey key : receiver.frames) {
      const FrameRecord& frame = state.frames.at(key);
      if (blocked_position_ && !frame.is_saved && to_integer(frame.attempt) > blocked_position_)
        continue;
      if (frame.is_saved) {
        if (!is_reconstruction_stalled_) report.slots.push_back({key, {}, SlotStatus::kReleased});
      } else if (receivers_missing_a_piece_.contains(receiver_id)) {
        report.slots.push_back({key,
                                frame.attempt,
                                SlotStatus::kBuilding,
                                380,
                                {SenderId{1}},
                                ProgressForecast{true, 160ms}});
      } else if (measured_wire_time_) {
        report.slots.push_back(
            {key,
             frame.attempt,
             SlotStatus::kBuilding,
             1,
             {SenderId{1}},
             ProgressForecast{false, 100ms, to_microseconds(*measured_wire_time_)}});
        report.peak_bytes_per_s = static_cast<std::uint64_t>(
            static_cast<double>(frame.frame_bytes) / to_seconds(*measured_wire_time_));
      } else {
        report.slots.push_back({key, frame.attempt, SlotStatus::kComplete});
      }
    }
    report.link_bytes_per_s = link_rates_[receiver_id];
    if (edit_report_) edit_report_(report);
    farm_.record_report(report, true, now_);
    proposer_->handle_receiver_change(receiver_id, now_);
  }

  std::vector<Command> commands_;
  std::uint64_t sequence_ = 0;
};

}  // namespace tfb
