#pragma once

#include "protocol/messages.h"
#include "protocol/receiver_journal.h"
#include "receiver/delivery_counter.h"
#include "receiver/extent_table.h"
#include "receiver/receiver.h"
#include "receiver/redelivery_queue.h"
#include "receiver/worker_watchdog.h"

namespace tfb {

// A receiver's slots. A frame is offered to reconstruction only after a view lists it as saved.
class SlotTable {
 public:
  SlotTable(const ReceiverOptions& options, ReceiverOutput& output);

  // Makes the slots match `frames`, the receiver's frames in the committed log. A frame gets no
  // slot while an unconfirmed copy has its key.
  void apply_view(const std::vector<ListedFrame>& frames);
  void complete_assembly(AttemptId attempt, FrameDigest frame_digest);
  void release_slot(SlotIndex slot_index);
  void record_worker_loss(SlotIndex slot_index, bool is_abandoned);
  void complete_quarantine(SlotIndex slot_index);
  bool discard_corrupt_frame(FrameKey key);
  void discard_corrupt_slot(SlotIndex slot_index);

  // An unconfirmed copy is neither offered nor deleted until a view lists it or has its verdict.
  // Call apply_journal first: the stored slots that it does not confirm are unconfirmed.
  void apply_journal(const std::vector<JournaledSlot>& journaled_slots);
  std::vector<JournaledSlot> list_journaled_slots() const;
  // Every copy that is not one of `frames` becomes unconfirmed. Call it before applying that view.
  void record_decision_loss(const std::vector<ListedFrame>& frames);
  std::vector<CopyClaim> list_claims() const;
  void apply_verdicts(const std::vector<CopyVerdict>& verdicts);

  // A refetched frame is not offered while no worker is present.
  void set_worker_absent(bool is_absent) { is_worker_absent_ = is_absent; }
  // Counts the losses since the previous call, and offers the frames whose wait has ended.
  void advance_deliveries(const WorkerWatchdog& watchdog, TimePoint now);
  // While under half of the slots or bytes are free, asks to requeue the frames that await a
  // redelivery.
  void update_requeue_requests(const ReceiverView& view, BackupTable& backups);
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
  // True if the scheduler has yet to answer the latest report.
  bool has_reports() const;
  // A release is no change for take_change, because its report can wait.
  std::uint32_t count_unreported_releases() const { return unreported_release_count_; }
  void mark_releases_reported() { unreported_release_count_ = 0; }
  bool has_delivered_frame() const;
  std::vector<FrameKey> list_unplaced_frames() const;
  std::vector<Extent> list_unlisted_extents() const;
  std::vector<DigestReport> list_unlisted_digests() const;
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
  struct UncountedLoss {
    bool is_abandoned = false;
    bool has_other_redelivery = false;  // As in LossContext.
    TimePoint time = kNever;  // Like the next, kNever until advance_deliveries has seen the loss.
    TimePoint deadline = kNever;
  };
  struct Slot {
    bool has_copy() const;
    bool is_saved() const;
    bool is_copy_of(const ListedFrame& frame) const;
    CopyClaim create_claim() const;

    State state = State::kEmpty;
    FrameKey key;
    AttemptId attempt{};
    std::optional<RunUid> run_uid;  // From a view or the journal.
    FrameDigest frame_digest{};     // Of the copy; 0 until it has every piece.
    std::uint64_t frame_bytes = 0;
    std::uint64_t payload_bytes = 0;
    std::optional<FrameDigest> saved_digest;  // The log's, once it has saved the frame.
    bool is_digest_unlisted = false;  // The view lists the frame as saved, without a digest.
    // The view has an open `attempt` to fetch the frame, which this slot already has.
    bool has_redundant_attempt = false;
    bool is_listed = false;  // In the latest view or HandoverReply.
    bool is_unconfirmed = false;
    std::optional<Extent> extent;       // Empty with slot_bytes; nullopt until it is reserved.
    bool is_blocked = false;            // It is missing, and no extent is free for it.
    std::optional<CopyAction> verdict;  // It is executed once no worker holds the slot.
    bool is_incomplete = false;         // As in ListedFrame, like the next two.
    bool is_quarantine_allowed = false;
    AttemptId fence{};
    bool is_possible_redelivery = false;
    DeliveryCounter deliveries;
    std::optional<UncountedLoss> uncounted_loss;
    bool is_delivery_shared = false;     // Another frame's loss overlaps the latest delivery.
    std::vector<FrameKey> partner_keys;  // As in RedeliveryQueue::Entry.
    // A frame that arrives with a loss keeps its slot until its offer.
    bool has_local_loss = false;
    AttemptId requeue_backup{};  // See WorkerReport::requeue_requests.
  };

  static std::optional<SlotStatus> get_status(State state);
  static std::optional<SlotStatus> get_reported_status(const Slot& slot);
  void discard_frame(SlotIndex slot_index);
  // Gives the empty slot to one of unplaced_frames_.
  void place_frame(SlotIndex slot_index);
  void confirm_slot(Slot& slot, const ListedFrame& frame);
  void execute_verdicts();
  void remove_unconfirmed_copy(SlotIndex slot_index);
  bool has_unconfirmed_copy(FrameKey key) const;
  void advance_frame(SlotIndex slot_index, const ListedFrame& frame);
  bool can_build(const ListedFrame& frame) const;
  static bool is_requeue_possible(const Slot& slot, const ReceiverView& view);
  void mark_shared_deliveries(const WorkerWatchdog& watchdog, TimePoint now);
  void count_losses(const WorkerWatchdog& watchdog, TimePoint now);
  // kNever if every loss is counted.
  TimePoint get_count_deadline() const;
  void withdraw_offer(SlotIndex slot_index);
  void deliver_frame(SlotIndex slot_index);
  void offer_frame(SlotIndex slot_index);
  void deliver_sealed_frames();
  void finish_frame(SlotIndex slot_index, State state);
  void apply_listing(SlotIndex slot_index, const ListedFrame* frame);
  void advance_missing_frame(SlotIndex slot_index, const ListedFrame& frame);
  std::span<Slot> get_used_slots() { return {slots_.data(), slot_end_}; }
  std::span<const Slot> get_used_slots() const { return {slots_.data(), slot_end_}; }

  const ReceiverOptions& options_;
  ReceiverOutput& output_;
  std::vector<Slot> slots_;
  // The slots from here on are empty. The lowest are used first, so loops visit few empty ones.
  SlotIndex slot_end_ = 0;
  ExtentTable extents_{options_.profile.buffer_bytes};
  bool has_view_ = false;
  bool is_handing_over_ = false;
  bool is_changed_ = false;
  std::uint32_t unreported_release_count_ = 0;
  bool is_worker_absent_ = false;
  RedeliveryQueue redeliveries_;
  bool has_redelivery_ = false;  // As in WorkerReport, like the next.
  std::vector<RequeueRequest> requeue_requests_;
  std::vector<ListedFrame> unplaced_frames_;         // Listed frames that wait for an empty slot.
  std::map<SlotIndex, ListedFrame> blocked_frames_;  // Of the slots with is_blocked.
  ReceiverCounters counters_;
};

}  // namespace tfb
