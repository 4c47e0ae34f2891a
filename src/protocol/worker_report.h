// What a receiver observes of its reconstruction workers, and what the scheduler concludes.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

struct HeldSlot {
  SlotIndex slot_index = 0;
  std::uint32_t process_id = 0;  // As the receiver sees it, or 0. For diagnosis only.
};

// The workers of one frame buffer at one moment.
struct WorkerStatus {
  // A sealed frame that no worker holds is unreleased, and no consumer has the buffer open.
  bool is_absent = false;
  bool has_open_offer = false;
  bool has_unread_signal = false;  // No worker has asked for a frame since the latest offer.
  std::vector<HeldSlot> held_slots;
};

// From a frame's acquisition to its release, as its worker has measured it.
struct ProcessingInterval {
  TimePoint start_time;
  TimePoint end_time;
};

// A worker that has held a frame for longer than WorkerReport::timeout.
struct HungWorker {
  std::uint32_t process_id = 0;
  FrameKey key;
  std::chrono::milliseconds hold_duration{};
};

// What a saved frame's deliveries have cost on its owner, and on those that passed it on as
// queued. The log keeps it, because such a move or a lost buffer replaces the frame's slot.
struct DeliveryCounts {
  static constexpr std::size_t kVersion3FieldCount = 2;
  bool operator==(const DeliveryCounts&) const = default;

  std::uint32_t lost_worker_count = 0;
  // Offers after a refetch, and exits that no receiver has seen.
  std::uint32_t refetch_count = 0;
  bool has_shared_loss = false;  // Another frame's loss may have had the same cause as one.
  bool has_exclusive_loss =
      false;  // Loss number max_delivery_count, or a later one, was not shared.
  bool has_shared_redelivery = false;  // One redelivery was lost together with another frame's.
};

inline DeliveryCounts merge_counts(const DeliveryCounts& first, const DeliveryCounts& second) {
  return {std::max(first.lost_worker_count, second.lost_worker_count),
          std::max(first.refetch_count, second.refetch_count),
          first.has_shared_loss || second.has_shared_loss,
          first.has_exclusive_loss || second.has_exclusive_loss,
          first.has_shared_redelivery || second.has_shared_redelivery};
}

struct DeliveryReport {
  FrameKey key;
  DeliveryCounts counts;
};

// With backup_attempt 0, the receiver asks to write the frame as its own backup. Otherwise it has
// that backup, and does not offer the frame while the log can commit its RequeueFrame.
struct RequeueRequest {
  bool operator==(const RequeueRequest&) const = default;

  FrameKey key;
  AttemptId backup_attempt{};
};

struct WorkerReport {
  bool is_stalled() const { return stall_duration > timeout / 2; }

  std::chrono::milliseconds timeout{};  // A multiple of the declared processing time.
  // How long the workers have had frames without acquiring, releasing or asking for one.
  std::chrono::milliseconds stall_duration{};
  bool is_blocked = false;                // An offer has waited for `timeout` of that time.
  bool has_last_delivery_failed = false;  // It ended with the worker's exit.
  std::vector<HungWorker> hung_workers;
  std::vector<FrameKey> queued_frames;     // Offered and not acquired. Only with a WorkerFault.
  std::vector<FrameKey> exhausted_frames;  // They have reached their limit of losses.
  // Each ListedFrame::fence whose frame no worker of this receiver holds, or can acquire.
  std::vector<AttemptId> confirmed_fences;
  std::vector<DeliveryReport> deliveries;  // Those with higher counts than in the view.
  std::vector<RequeueRequest> requeue_requests;
  bool has_redelivery = false;          // A further frame with a loss would wait for another.
  bool are_deliveries_failing = false;  // The last 2 × max_delivery_count were all lost.
  std::optional<double> measured_capacity_hz;  // See SpeedMeter.
};

// Why a receiver that is up gets no frames, and gives back those that no worker holds.
enum class WorkerFault : std::uint8_t {
  kNone,
  kBlocked,  // Its workers take no frames. It ends when one does.
  kFailing,  // They exit on frames that others reconstruct. It ends with an undrain or a restart.
  kCount
};

enum class ReturnCause : std::uint8_t {
  kQueued,        // The receiver has a WorkerFault.
  kExhausted,     // The frame has ended max_delivery_count of its workers.
  kRecordsLost,   // A recovery has lost the records of the move, or of the owner's retirement.
  kFetchStalled,  // The receiver lacks the frame, and cannot fetch a copy that is available.
  kRequeued,      // See RequeueFrame. The frame has no owner until a later record assigns it.
  kCopyClaimed,   // The receiver lacks the frame or is down, and another has it in a slot.
  kCount
};

// With kQueued, kExhausted and kFetchStalled, the next record assigns a saved frame to another
// receiver, which fetches it from `receiver_id`, or with kFetchStalled from that one's source. That
// stays the owner until the attempt is saved, and also if it is revoked.
struct FrameReturned {
  FrameKey key;
  ReceiverId receiver_id{};
  ReturnCause cause{};
};

}  // namespace tfb
