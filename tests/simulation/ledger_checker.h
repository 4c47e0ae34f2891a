// Checks each ledger record when the first replica applies it, and that all replicas agree.
#pragma once

#include <span>

#include "history.h"

namespace tfb::simulation {

// Of a stop command after which the end is not merely planned.
inline std::string describe_final_stop(RunId series_id) {
  return "stop run " + std::to_string(series_id);
}

class LedgerChecker {
 public:
  LedgerChecker(Environment& environment, const Scenario& scenario, History& history)
      : environment_(environment), scenario_(scenario), history_(history) {}

  void check_records(const Host& replica, std::uint64_t first_record_index,
                     std::span<const LedgerRecord> records);
  std::uint64_t get_record_count() const { return record_hashes_.size(); }
  const std::vector<FrameReleased>& get_releases() const { return releases_; }
  // Identifies the whole ledger.
  std::uint64_t get_digest() const;

  // Called for each new assignment, once History::receivers includes it.
  std::function<void(std::size_t receiver_index, const FrameAssigned&)> on_assignment;
  std::function<void(const FramesDropped&)> on_drop;

 private:
  void check_event(const LeaderElected& event);
  void check_event(const SenderRegistered& event);
  void check_event(const ReceiverRegistered& event);
  void check_event(const RunChanged& event);
  void check_event(const RunContinued& event);
  void check_event(const SendersChanged& event);
  void check_event(const FramesInherited& event);
  void check_event(const RunEndChanged& event);
  void check_event(const SendersListed& event);
  void check_event(const FrameAssigned& event);
  void check_event(const AttemptRevoked& event);
  void check_event(const FrameSaved& event);
  void check_event(const FramesDropped& event);
  void check_event(const FrameReleased& event);
  void check_event(const ReceiverChanged& event);
  void check_event(const OperatorCommandLogged& event);
  void check_event(const ConditionObserved& event);
  void check_event(const BackupAssigned& event);
  void check_event(const BackupSaved& event);
  void check_event(const BackupDiscarded& event);
  static void check_event(const OutageObserved& /*event*/) {}
  static void check_event(const RestorationBegun& /*event*/) {}
  void check_event(const FrameRecordsLost& event);
  static void check_event(const PiecesDiscarded& /*event*/) {}
  void check_event(const PiecesReleased& event);
  void check_event(const PiecesRetained& event);
  void check_event(const FrameReturned& event);
  void check_event(const CopyQuarantined& event);

  void check_attachment(const LedgerEvent& event);
  void check_requeue(FrameKey key, std::size_t owner_index);
  void check_move_end(FrameKey key, std::size_t target_index, bool is_saved);
  void check_failure(FrameKey key);
  void check_receiver_of_run(std::size_t receiver_index, FrameKey key) const;
  void check_stopped_run(const RunHistory& run) const;
  bool is_isolated_save(FrameKey key) const;
  // Stray ids and isolated saves do not count.
  bool has_saved_frame_from(FrameKey first) const;
  void record_drop(const FramesDropped& event);
  void check_first_outcome(RunId run_id, FrameRange range) const;
  void select_receivers(const RunInfo& run);
  void free_slot(std::size_t receiver_index, FrameKey key);
  void update_free_extent(std::size_t receiver_index);
  std::size_t get_receiver_index(ReceiverId receiver_id) const;

  Environment& environment_;
  const Scenario& scenario_;
  History& history_;
  std::vector<std::uint64_t> record_hashes_;
  std::vector<FrameReleased> releases_;
  std::set<ReceiverId> vacant_ids_;  // Of the jobs that have left.
  std::uint64_t term_ = 0;
  AttemptId last_attempt_{};
  AttemptId attached_attempt_{};  // Of the previous record, if that exceeded the credit.
};

}  // namespace tfb::simulation
