// What has happened in a simulation: the evidence that the checkers share.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "protocol/ledger_record.h"
#include "protocol/outcome_ranges.h"
#include "scenario.h"

namespace tfb::simulation {

struct AssignmentHistory {
  Duration time{};
  std::size_t receiver_index = 0;
};

struct BackupHistory {
  std::size_t holder_index = 0;
  Incarnation incarnation{};
  bool is_saved = false;
};

struct DeliveryHistory {
  Duration first_time{};
  std::uint32_t delivery_count = 0;
  std::uint32_t crash_count = 0;  // While the receiver process was running.
};

// The checkers treat a series of runs as one run, numbered from 1. With Scenario::has_run_series,
// series 1 has the run ids from 999,000, series 2 those from 998,000, and so on.
constexpr RunId get_first_run_id(RunId series_id) { return (1000 - series_id) * 1000; }
constexpr RunId get_series_id(RunId run_id) {
  return run_id < 100'000 ? run_id : 1000 - run_id / 1000;
}

struct SeriesOrder {
  bool operator()(RunId left, RunId right) const {
    return get_series_id(left) < get_series_id(right);
  }
  bool operator()(FrameKey left, FrameKey right) const {
    return FrameKey{get_series_id(left.run_id), left.frame_id} <
           FrameKey{get_series_id(right.run_id), right.frame_id};
  }
};

struct FrameHistory {
  bool may_lack_pieces() const {
    return are_pieces_retained ? has_released_piece : are_pieces_released;
  }

  // From the ledger.
  std::vector<AssignmentHistory> assignments;
  AttemptId current_attempt{};             // Assigned, and neither revoked nor saved.
  std::optional<std::size_t> owner_index;  // The receiver that saved the frame.
  Duration save_time{};
  std::vector<SenderId> saved_senders;  // Of the attempt that has saved it.
  bool is_owner_retired = false;        // Or it has given the frame up for lack of a slot.
  bool is_requeued = false;             // owner_index is then its former owner.
  bool is_slot_given_up = false;        // From a requeue until the next owner has saved the frame.
  bool is_moving = false;               // current_attempt fetches it from its owner.
  bool is_move_of_exhausted_frame = false;
  bool is_released = false;
  bool is_lost = false;
  // A retired job or the former owner of a move may have a copy, so only an operator gives it up.
  bool may_have_unlisted_copy = false;
  bool are_pieces_released = false;
  bool has_released_piece = false;             // A sender has applied a release.
  bool are_pieces_retained = false;            // The latest release is withdrawn.
  std::map<AttemptId, BackupHistory> backups;  // Assigned, and not discarded.

  // From the readouts.
  bool is_generated = false;
  std::vector<bool> publishing_senders;
  std::optional<Duration> publish_time;  // Of the first piece.
  std::optional<Duration> report_time;   // Of the first outcome at any readout.
  Duration last_publish_time{};
  std::uint64_t payload_bytes = 0;
  std::vector<SenderId> dropping_senders;  // They have told their readout of a drop.
  std::vector<SenderId> excluded_senders;  // They have reported outside_run by the deadline.

  // From reconstruction.
  std::uint32_t delivery_count = 0;
  std::uint32_t holder_count = 0;
  DeliveryHistory counted_deliveries;  // On all receivers, since its last move as exhausted.
  // By receiver index, since it left that receiver as exhausted. A slot keeps its own count.
  std::map<std::size_t, std::uint32_t> crash_counts;
  std::set<std::size_t> exhausted_indexes;  // The receivers that it has left as exhausted.
  bool has_unmarked_delivery = false;
  bool is_reconstructed = false;
  bool is_quarantined = false;

  // From the faults.
  bool is_drop_forced = false;
  bool has_stray_piece = false;
  bool is_poison = false;
  bool is_piece_destroyed = false;
  bool is_copy_destroyed = false;  // A receiver lost the frame, or its record of the release.
};

struct TimeInterval {
  Duration begin{};
  Duration end{};
};

// The values that a variable has had, ascending by the time of each change.
template <typename Value>
class Timeline {
 public:
  explicit Timeline(Value initial_value) : changes_{{Duration::min(), initial_value}} {}

  Value get_latest_value() const { return changes_.back().second; }
  void record_value(Duration time, Value value) {
    if (value != get_latest_value()) changes_.emplace_back(time, value);
  }
  // True if `predicate` holds for every value within `interval`.
  bool holds_throughout(TimeInterval interval, const auto& predicate) const {
    const auto first = std::ranges::lower_bound(changes_, interval.begin, {}, &Change::first);
    const auto end = std::ranges::upper_bound(changes_, interval.end, {}, &Change::first);
    return std::all_of(std::prev(first), end,
                       [&](const Change& change) { return predicate(change.second); });
  }

 private:
  using Change = std::pair<Duration, Value>;

  std::vector<Change> changes_;
};

struct ReceiverHistory {
  // True if the ledger proves a free slot, and space for `frame_bytes`, throughout `interval`.
  bool has_space(TimeInterval interval, std::uint64_t frame_bytes) const;

  Incarnation incarnation{};
  std::uint64_t buffer_bytes = 0;                  // Of the incarnation.
  std::map<FrameKey, std::uint64_t> extent_bytes;  // Of each of `frames`.
  std::uint64_t assignment_count = 0;              // Of the incarnation.
  std::set<FrameKey> frames;  // Assigned to the receiver, or saved and not released.
  bool is_retired = false;
  bool has_been_retired = false;
  bool has_left = false;
  bool has_been_drained = false;
  // The series that has selected it, or to which it is assigned; 0 for none.
  Timeline<RunId> series_ids{0};
  std::optional<RunId> assigned_series_id;  // By the latest assignment; 0 for none.
  bool has_had_worker_fault = false;        // One that did not hit the whole farm.
  bool has_had_duplicate = false;           // Two machines have run a receiver with this name.
  // A lower bound of its largest free extent: 0 without a free slot, unlimited with slot_bytes.
  Timeline<std::uint64_t> free_extent_bytes{UINT64_MAX};
  std::vector<TimeInterval> fault_intervals;
  std::vector<TimeInterval> absence_intervals;   // A job has not started, or has been ended.
  std::vector<TimeInterval> takeover_intervals;  // It waits for the name of a killed duplicate.
  std::vector<Duration> save_times;
};

struct RunHistory {
  RunInfo info;  // Spans the series.
  std::map<RunId, RunInfo> parts;
  // Of each part, by boundary. The checkers do not read RunInfo::sender_sets, but check it.
  std::map<RunId, std::map<FrameId, std::vector<SenderId>>> sender_sets;
  std::map<FrameId, FramesDropped> drops;  // By the first frame id.
  // Under run id 0: the drops that lay beyond a boundary. `drops` has them only once inherited.
  OutcomeRanges earlier_drops;
  std::uint64_t unordered_count = 0;  // The frames that a provisional end has added as unknown.
  bool is_end_provisional = false;
  Duration stop_time = Duration::max();  // When its latest run began to stop.
  bool is_end_final = false;             // By a logged command.
};

struct History {
  std::map<FrameKey, FrameHistory, SeriesOrder> frames;
  std::unordered_map<AttemptId, FrameAssigned> attempts;
  std::unordered_map<AttemptId, std::vector<SenderId>> attempt_senders;
  // Without Scenario::has_piece_transport: how many senders have started each attempt.
  std::unordered_map<AttemptId, std::size_t> modelled_transfer_counts;
  // The reported claims of synced slots, until that incarnation clears the slot.
  std::set<std::pair<Incarnation, FrameKey>> synced_claims;
  std::unordered_set<AttemptId> completed_attempts;  // Complete and synced on their receiver.
  std::unordered_set<AttemptId> destroyed_backups;   // By a fault.
  std::unordered_map<Incarnation, std::uint64_t> credit_limits;  // The highest that was sent.
  std::map<RunId, RunHistory, SeriesOrder> runs;
  std::vector<ReceiverHistory> receivers;  // In the order of Scenario::receivers.
  std::map<ReceiverId, std::size_t> receiver_indexes;
  std::vector<TimeInterval> sender_outages;
  Duration load_start_time{};  // The start times of the faults count from it.
  std::map<std::string, std::uint64_t> event_counts;  // What the simulation has exercised.

  // True if the ledger has dropped any frame of `range`.
  bool is_dropped(RunId run_id, FrameRange range) const;
  bool is_dropped(FrameKey key) const {
    return is_dropped(key.run_id, {key.frame_id, key.frame_id});
  }
  // The run of the series that has the frame. Requires that the series has started.
  const RunInfo& get_run(FrameKey key) const;
  // Those of which the frame has a piece, or needs one. It has the same requirement.
  const std::vector<SenderId>& get_senders(FrameKey key) const;
  bool is_run_sender(FrameKey key, SenderId sender_id) const;
  // False for a frame id before the run's first, or after the last that its stop committed.
  bool is_in_run(FrameKey key) const;
  // True if the receiver is in the run of `key`, and has space for it, throughout `interval`.
  bool can_take_frame(const Scenario& scenario, std::size_t receiver_index, FrameKey key,
                      TimeInterval interval) const;
};

bool overlaps_any_interval(const std::vector<TimeInterval>& intervals, TimeInterval interval);

std::string make_receiver_name(std::size_t receiver_index);

}  // namespace tfb::simulation
