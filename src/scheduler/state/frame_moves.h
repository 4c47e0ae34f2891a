// Commands and state for saved frames that leave a running receiver. Stored format.
#pragma once

#include "protocol/ledger_record.h"

namespace tfb {

// Where a move copies from, if not from the owner's slot.
struct MoveSource {
  std::optional<ReceiverId> holder_id;  // Empty: the senders.
};

// Opens an attempt by which `receiver_id` fetches a saved frame. It needs credit.
struct BeginMove {
  static constexpr std::size_t kVersion2FieldCount = 5;
  static constexpr std::size_t kVersion3FieldCount = 6;

  FrameKey key;
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::uint64_t credit_limit = 0;
  ReturnCause cause{};
  // With kFetchStalled, the default is that of the owner's attempt, which must then be open.
  std::optional<MoveSource> source;
  std::uint64_t extent_offset = 0;  // As in AssignFrame.
};

// The attempt is complete, and the owner has confirmed it: the frame changes its owner.
struct FinishMove {
  static constexpr std::size_t kVersion3FieldCount = 2;

  FrameKey key;
  AttemptId attempt{};
  FrameDigest frame_digest{};
};

struct CancelMove {
  FrameKey key;
  AttemptId attempt{};
};

// The owner quarantines the frame, instead of keeping it for another receiver.
struct AllowQuarantine {
  FrameKey key;
};

// Raises FrameFailures::counts to those that the frame's owner has reported.
struct RecordDeliveries {
  FrameKey key;
  Incarnation incarnation{};
  DeliveryCounts counts;
};

// Frees the slot of a frame that waits for a redelivery, on its owner's request. The owner has
// written the frame as its own backup. AssignFrame gives it the next owner.
struct RequeueFrame {
  FrameKey key;
  Incarnation incarnation{};
  LogPosition view_position = 0;  // Of the request.
  AttemptId backup_attempt{};
  bool are_workers_failing = false;  // See FrameFailures::requeuing_receivers.
};

// While a worker of a superseded process holds the frame, its owner does not offer it.
struct DeferDelivery {
  FrameKey key;
  bool is_deferred = false;
};

struct SetWorkerFault {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  WorkerFault fault{};
};

// Invariant: the frame is saved and has an owner, whose incarnation, like that of `receiver_id`,
// is older than `attempt`.
struct FrameMove {
  static constexpr std::size_t kVersion2FieldCount = 3;
  bool is_from_senders() const { return source && !source->holder_id; }

  ReceiverId receiver_id{};
  AttemptId attempt{};
  ReturnCause cause{};
  std::optional<MoveSource> source;
  bool leaves_spare_slot = false;  // As in ListedFrame.
};

// Of an unreleased frame whose deliveries have failed.
struct FrameFailures {
  static constexpr std::size_t kVersion2FieldCount = 2;
  static constexpr std::size_t kVersion3FieldCount = 3;

  std::vector<ReceiverId> receivers;  // Former owners that it has left as exhausted.
  bool is_quarantine_allowed = false;
  DeliveryCounts counts;
  // Former owners that have requeued it while they lost every delivery.
  std::vector<ReceiverId> requeuing_receivers;
};

}  // namespace tfb
