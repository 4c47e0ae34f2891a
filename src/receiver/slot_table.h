#pragma once

#include "protocol/messages.h"
#include "receiver/loss_evidence.h"
#include "receiver/receiver.h"
#include "receiver/worker_watchdog.h"

namespace tfb {

// A receiver's slots. A frame is offered to reconstruction only after a view lists it as saved.
class SlotTable {
 public:
  SlotTable(const ReceiverOptions& options, ReceiverOutput& output);

  // These frames are delivered although no view or HandoverReply lists them. Returns those of
  // `keys` that wait in a slot. Nothing is output before the next apply_view or apply_handover.
  std::vector<FrameKey> mark_orphaned_frames(const std::vector<FrameKey>& keys);
  // These orphaned frames go to the quarantine: a worker would take them for another run's.
  void mark_conflicting_frames(const std::vector<FrameKey>& keys);
  // Makes the slots match `frames`, the receiver's frames in the committed log.
  // One with the key of an orphaned frame is blocked: it gets no slot until a later apply_view,
  // because a stored slot is identified by its key alone.
  void apply_view(const std::vector<ListedFrame>& frames);
  // The orphaned frame that blocked a listed frame is gone: record and apply the view again.
  bool has_unblocked_frame() const;
  bool has_orphaned_frame(FrameKey key) const;
  std::uint32_t count_orphaned_frames() const;  // Includes the slot of begin_load.
  void complete_assembly(AttemptId attempt);
  void release_slot(SlotIndex slot_index);
  void record_worker_loss(SlotIndex slot_index, const WorkerLoss& loss);
  void record_worker_survival(SlotIndex slot_index, const WorkerSurvival& survival);
  void record_worker_stop(SlotIndex slot_index);
  void complete_quarantine(SlotIndex slot_index);
  bool discard_corrupt_frame(FrameKey key);
  void discard_corrupt_slot(SlotIndex slot_index);

  // An empty slot fetches an orphaned backup, and delivers it like an orphaned frame. Returns false
  // if no slot is empty, or one has the frame. Only one load may be unfinished.
  bool begin_load(const AttemptKey& backup, const CopySource& source);
  enum class LoadState : std::uint8_t { kLoading, kLoaded, kFinished, kAborted };
  // Of the latest load. It is kFinished once the frame is released or quarantined.
  LoadState get_load_state() const;
  void cancel_load();

  // A refetched frame is not offered while no worker is present.
  void set_worker_absent(bool is_absent) { is_worker_absent_ = is_absent; }
  // A worker is present: starts kRedeliveryDelay for the frames that have waited for one.
  void begin_redelivery_delays(TimePoint now);
  void end_redelivery_delays(TimePoint now);
  // Ends the waits of lost frames for other deliveries and for evidence.
  void advance_deliveries(const WorkerWatchdog& watchdog, TimePoint now);
  TimePoint get_next_deadline() const;

  // This process is superseded: it builds and offers nothing more, except by apply_handover.
  void begin_handover();
  // Keeps only `frames` listed, and delivers those of which this is the last copy.
  void apply_handover(const std::vector<RequiredFrame>& frames);
  // Lists the frames that their owner may still lack.
  HandoverReport create_handover_report() const;
  // Those of workers that are not hung.
  std::vector<FrameKey> list_held_frames(const WorkerWatchdog& watchdog, TimePoint now) const;
  WorkerReport create_worker_report(const WorkerWatchdog& watchdog, WorkerFault fault,
                                    TimePoint now) const;

  // Returns true once after each change that the scheduler should learn at once.
  bool take_change();
  std::vector<SlotReport> create_reports();
  bool has_reports() const;
  std::vector<FrameKey> list_unplaced_frames() const;
  ReceiverCounters get_counters() const;

 private:
  enum class State : std::uint8_t {
    kEmpty,
    kMissing,  // Reserved for a saved frame whose data is gone.
    kBuilding,
    kComplete,   // Acknowledged, and waiting for the commit.
    kSealed,     // Not offered: it waits for a view, a HandoverReply or its redelivery_time.
    kDelivered,  // Offered to a worker, or held by one.
    kQuarantining,
    kReleased,  // Waiting for the release to be committed, like kFailed.
    kFailed,
  };
  struct Slot {
    State state = State::kEmpty;
    FrameKey key;
    AttemptId attempt{};
    // The view has an open `attempt` to fetch the frame, which this slot already has.
    bool has_redundant_attempt = false;
    bool is_listed = false;  // In the latest view or HandoverReply, or orphaned.
    bool is_orphaned = false;
    bool is_released_orphan = false;  // Released before this process could mark it as orphaned.
    bool is_from_backup = false;      // See begin_load.
    bool is_incomplete = false;       // As in ListedFrame, like the next two.
    bool is_quarantine_allowed = false;
    AttemptId fence{};
    bool is_possible_redelivery = false;
    bool is_refetch_uncounted = false;
    bool is_moved_without_loss = false;   // A move filled the slot; no worker has lost it since.
    std::uint32_t lost_worker_count = 0;  // As in DeliveryCounts, like the next.
    std::uint32_t refetch_count = 0;
    std::uint32_t unobserved_exit_count = 0;  // Of workers, while no receiver process ran.
    DeliveryCounts listed_counts;             // In the latest view.
    std::uint64_t offer_sequence = 0;         // offer_count_ at its latest offer.
    LossEvidence evidence;
    // The latest loss ended a last delivery, and counts only once this frame is shown to be its
    // cause.
    bool is_loss_uncounted = false;
    bool is_hung = false;
    // Of the current delivery, from the next advance_deliveries on.
    std::optional<TimePoint> offer_time;
    Duration max_delivery_duration{};  // Of its lost deliveries, from the offer.
    bool is_overdue = false;           // See check_overdue_deliveries, also for the next.
    bool is_isolation_overdue = false;
    // Set while LossEvidence::awaits_survival holds it back; kNever until the timeout begins.
    std::optional<TimePoint> survival_deadline;
    bool has_survival_timed_out = false;
    // Set from a worker's exit to the end of kRedeliveryDelay; kNever until that delay begins.
    std::optional<TimePoint> redelivery_time;
  };

  static std::optional<SlotStatus> get_status(State state);
  static std::optional<SlotStatus> get_reported_status(const Slot& slot);
  void discard_frame(SlotIndex slot_index);
  void advance_frame(SlotIndex slot_index, const ListedFrame& frame);
  bool can_build(const ListedFrame& frame) const;
  bool is_exhausted(const Slot& slot) const;
  bool has_reached_total_limit(const Slot& slot, std::uint32_t delivery_count) const;
  void count_loss(SlotIndex slot_index);
  bool is_last_delivery(const Slot& slot) const;
  static bool is_in_progress(const Slot& slot);
  bool awaits_other_frames(const Slot& slot) const;
  bool is_offerable(const Slot& slot) const;
  const Slot* find_isolated_slot() const;
  void withdraw_offers_for_isolation(const WorkerWatchdog& watchdog);
  bool check_overdue_deliveries(const WorkerWatchdog& watchdog, TimePoint now);
  void end_survival_waits(const WorkerWatchdog& watchdog, TimePoint now);
  void count_attributed_losses();
  bool must_wait_for_delivery(const Slot& slot) const;
  void withdraw_offer(SlotIndex slot_index);
  void deliver_frame(SlotIndex slot_index);
  void deliver_sealed_frames();
  void finish_frame(SlotIndex slot_index, State state);
  std::optional<SlotIndex> find_slot(FrameKey key) const;

  const ReceiverOptions& options_;
  ReceiverOutput& output_;
  std::vector<Slot> slots_;
  bool has_view_ = false;
  bool is_load_finished_ = false;
  bool is_handing_over_ = false;
  bool is_changed_ = false;
  bool is_worker_absent_ = false;
  bool was_isolating_ = false;  // At the last advance_deliveries.
  std::uint64_t offer_count_ = 0;
  TimePoint delivery_deadline_ = kNever;      // Of advance_deliveries.
  std::vector<ListedFrame> unplaced_frames_;  // Listed frames that wait for an empty slot.
  std::vector<FrameKey> blocked_keys_;  // Those of unplaced_frames_ that apply_view has blocked.
  ReceiverCounters counters_;
};

}  // namespace tfb
