#pragma once

#include <gmock/gmock.h>

#include <set>

#include "cluster_fixture.h"
#include "scheduler/copies/backup_planner.h"
#include "scheduler/copies/waiting_frames.h"

namespace tfb {

inline constexpr std::uint32_t kLargeSlotCount = 64;

inline constexpr RunId kOtherRunId = kRunId + 1;
inline constexpr SenderId kOtherSender{1};

// Drives a BackupPlanner in steps. Each running node reports in every step.
class CopyPolicyTest : public testing::Test {
 protected:
  // Consecutive receivers share an address.
  void start_farm(std::size_t host_count, std::size_t receivers_per_host = 1) {
    state_ = make_running_cluster(1, std::vector(host_count * receivers_per_host, 1.0));
    for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
      state_.receivers[index].copy_address =
          "10.0.0." + std::to_string(index / receivers_per_host) + ":" + std::to_string(index + 1);
      state_.receivers[index].profile.slot_count = kLargeSlotCount;
    }
    begin_term();
    advance_by(2s);
  }

  void begin_term() {
    planner_.emplace(state_, farm_, host_links_,
                     [this](const Command& command, TimePoint) { return apply_to_state(command); });
  }

  // It gets a sender of its own, kOtherSender, and the receivers from `first_index` on.
  void start_other_run(std::size_t first_index) {
    ASSERT_TRUE(apply_to_state(RegisterSender{kOtherSender, {"other-sender"}, 1}));
    state_.partitions.push_back({.run = {.run_id = kOtherRunId, .state = RunState::kRunning}});
    state_.partitions[1].run.senders = state_.run_senders[kOtherRunId] = {kOtherSender};
    state_.partitions[1].run.partition_index = 1;
    for (std::size_t index = first_index; index < state_.receivers.size(); ++index)
      state_.receivers[index].partition_index = 1;
  }

  bool apply_to_state(const Command& command) {
    Effects effects;
    const bool is_applied = apply_command(state_, command, effects);
    for (const LedgerEvent& event : effects.events) planner_->record_event(event, now_);
    return is_applied;
  }

  void save_frames(std::size_t count, ReceiverId owner_id = kOwner) {
    const ReceiverRecord& owner = state_.get_receiver(owner_id);
    for (; count > 0; --count) {
      const FrameKey key{state_.get_partition(owner_id).run.run_id, next_frame_id_++};
      ASSERT_TRUE(apply_to_state(AssignFrame{key, owner_id, owner.incarnation,
                                             owner.assignment_count + 1, UINT64_MAX, 4000, 4000}));
      ASSERT_TRUE(apply_to_state(SaveFrame{key, state_.frames.at(key).attempt}));
    }
  }

  // Returns the holders. The owner is down afterwards.
  std::vector<ReceiverId> back_up_frame() {
    save_frames(1);
    silent_ids_.insert(kOwner);
    advance_by(5s);
    EXPECT_TRUE(get_frame().copies.are_pieces_released);
    return list_holders();
  }

  void restart_owner_without_frame() {
    silent_ids_.erase(kOwner);
    ASSERT_TRUE(apply_to_state(RefetchFrame{kKey, state_.get_receiver(kOwner).incarnation}));
    advance_by(50ms);
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step_duration_) {
      farm_.record_position(state_.position, now_);
      SenderStatus status{.queue_delay = sender_queue_delay_,
                          .missing_piece_position = missing_piece_position_,
                          .is_ring_nearly_full = is_ring_nearly_full_};
      status.queues.link_busy_percent = sender_link_busy_percent_;
      farm_.record_status(status, now_);
      farm_.record_status(other_status_, now_);
      for (const auto& [name, id] : state_.receiver_ids) {
        if (!silent_ids_.contains(id)) send_report(id);
      }
      planner_->handle_handover(handover_, now_);
      planner_->advance_time(now_, congested_partitions_);
    }
  }

  const FrameRecord& get_frame(FrameKey key = kKey) const { return state_.frames.at(key); }
  CopyList list_copies(FrameKey key = kKey) const {
    return CopyInventory(state_, farm_, now_).list_copies(key);
  }
  std::vector<ReceiverId> list_holders(FrameKey key = kKey) const {
    std::vector<ReceiverId> holder_ids;
    for (const BackupCopy& backup : list_copies(key).backups)
      holder_ids.push_back(backup.holder_id);
    return holder_ids;
  }
  std::size_t count_frames_without_backup(RunId run_id = kRunId) const {
    return std::ranges::count_if(state_.frames, [&](const auto& entry) {
      return entry.first.run_id == run_id &&
             std::ranges::none_of(entry.second.copies.backups, &BackupRecord::is_saved);
    });
  }
  AttemptId get_attempt(ReceiverId holder_id) const {
    return get_frame().copies.find_backup(holder_id)->attempt;
  }
  WaitingFrame get_wait() const {
    WaitScan scan({.max_listed_count = 1});
    EXPECT_TRUE(scan.visit_frames(state_, farm_, SIZE_MAX, now_));
    return scan.take_report().frames.at(0);
  }

  const Timing timing_{};
  TimePoint now_{1h};
  FarmMonitor farm_{timing_};
  ClusterState state_;
  HostLinks host_links_{state_, farm_};
  std::optional<BackupPlanner> planner_;
  FrameId next_frame_id_ = 0;
  std::set<ReceiverId> silent_ids_;
  std::map<ReceiverId, SlotStatus> open_statuses_;  // Of the holder's open backups.
  std::map<AttemptId, SlotStatus> saved_statuses_;
  Duration write_duration_{};  // A holder writes one file at a time.
  std::uint64_t link_bytes_per_s_ = 0;
  std::vector<FrameKey> unplaced_frames_;
  LogPosition missing_piece_position_ = 0;
  std::chrono::microseconds sender_queue_delay_{};
  std::uint8_t sender_link_busy_percent_ = 100;
  bool is_ring_nearly_full_ = false;
  Duration transfer_duration_{};
  // Of the holders whose transfers advance at a limited rate.
  std::map<ReceiverId, std::uint64_t> bytes_per_report_;
  std::map<AttemptId, std::uint64_t> received_bytes_;
  HandoverReport handover_;
  FrameId stalling_frame_count_ = 0;  // The transfers of the first frames make no progress.
  std::map<ReceiverId, std::vector<BackupRange>> faulty_backups_;
  std::size_t max_file_count_ = SIZE_MAX;  // Of each holder's disk.
  SenderStatus other_status_{.sender_id = kOtherSender};
  PartitionSet congested_partitions_;
  Duration step_duration_ = 50ms;

 private:
  void send_report(ReceiverId id) {
    ReceiverReport report{id, state_.get_receiver(id).incarnation, ++sequence_};
    report.unplaced_frames = unplaced_frames_;
    report.link_bytes_per_s = link_bytes_per_s_;
    report.faulty_backups = faulty_backups_[id];
    const ReceiverRecord& holder = state_.get_receiver(id);
    std::size_t file_count = holder.backups.size() - holder.open_backups.size();
    for (const FrameKey key : state_.get_receiver(id).backups) {
      for (const BackupRecord& backup : get_frame(key).copies.backups) {
        if (backup.holder_id != id) continue;
        if (saved_statuses_.contains(backup.attempt)) {
          report.backups.push_back({key, backup.attempt, saved_statuses_.at(backup.attempt)});
        } else if (!backup.is_saved && bytes_per_report_.contains(id) &&
                   received_bytes_[backup.attempt] < get_frame(key).frame_bytes) {
          report.backups.push_back(
              {key, backup.attempt, SlotStatus::kBuilding, received_bytes_[backup.attempt]});
          received_bytes_[backup.attempt] += bytes_per_report_.at(id);
        } else if (!backup.is_saved && key.frame_id < stalling_frame_count_) {
          report.backups.push_back({key, backup.attempt, SlotStatus::kBuilding});
        } else if (!backup.is_saved && file_count++ >= max_file_count_) {
          report.backups.push_back({key, backup.attempt, SlotStatus::kNoSpace});
        } else if (!backup.is_saved) {
          report.backups.push_back(
              {key, backup.attempt,
               is_in_transfer(backup.attempt) ? SlotStatus::kBuilding : advance_write(id)});
        }
      }
    }
    farm_.record_report(report, true, now_);
    planner_->handle_report(report, now_);
  }

  bool is_in_transfer(AttemptId attempt) {
    return now_ - transfer_start_times_.try_emplace(attempt, now_).first->second <
           transfer_duration_;
  }

  SlotStatus advance_write(ReceiverId id) {
    if (open_statuses_.contains(id)) return open_statuses_.at(id);
    if (now_ - write_start_times_.try_emplace(id, now_).first->second < write_duration_) {
      return SlotStatus::kWriting;
    }
    write_start_times_.erase(id);
    return SlotStatus::kComplete;
  }

  std::map<ReceiverId, TimePoint> write_start_times_;
  std::map<AttemptId, TimePoint> transfer_start_times_;
  std::uint64_t sequence_ = 0;
};

}  // namespace tfb
