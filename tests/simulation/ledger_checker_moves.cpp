// The rules for frames that leave a running receiver, and for failed frames.
#include <algorithm>

#include "ledger_checker.h"
#include "receiver/receiver.h"

namespace tfb::simulation {

namespace {

constexpr std::string_view kReturnNames[] = {"queued",        "exhausted", "records_lost",
                                             "fetch_stalled", "requeued",  "copy_claimed"};
static_assert(std::size(kReturnNames) == to_integer(ReturnCause::kCount));

// The documented time for which a frame waits for a second receiver.
constexpr Duration kSecondReceiverWait = 30s;

bool is_exhausted(const DeliveryHistory& deliveries) {
  const std::uint32_t max_count = ReceiverOptions{}.max_delivery_count;
  return deliveries.crash_count >= max_count || deliveries.delivery_count >= 4 * max_count;
}

// An old disk can bring back the slot, with its counts, of a frame that has left as exhausted.
bool is_exhausted_on_owner(const FrameHistory& frame) {
  const auto own = frame.crash_counts.find(frame.owner_index.value());
  return is_exhausted(frame.counted_deliveries) ||
         (own != frame.crash_counts.end() && own->second >= ReceiverOptions{}.max_delivery_count) ||
         (frame.is_copy_destroyed && frame.exhausted_indexes.contains(frame.owner_index.value()));
}

}  // namespace

void LedgerChecker::check_event(const FrameReturned& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  const bool is_queued = event.cause == ReturnCause::kQueued;
  const bool is_stalled = event.cause == ReturnCause::kFetchStalled;
  const std::string_view cause = kReturnNames[to_integer(event.cause)];
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} returned by receiver-{}: {}", event.key,
                           index, cause);
  ++history_.event_counts[fmt::format("returned.{}", cause)];
  FrameHistory& frame = history_.frames[event.key];
  require_property(frame.owner_index == index && !frame.is_moving && !frame.is_requeued,
                   "P2: {} is returned twice, or not by its owner", event.key);
  if (event.cause == ReturnCause::kRequeued) return check_requeue(event.key, index);
  if (event.cause == ReturnCause::kRecordsLost || event.cause == ReturnCause::kCopyClaimed) {
    // A requeued frame has not been in its next owner's slot yet.
    const bool is_fetch_replaced =
        event.cause == ReturnCause::kCopyClaimed && frame.is_slot_given_up;
    require_property(frame.is_copy_destroyed || is_fetch_replaced,
                     "P2: receiver-{} gives up {}, but has its copy", index, event.key);
    frame.is_owner_retired = true;
    return free_slot(index, event.key);
  }
  frame.is_moving = true;
  frame.is_move_of_exhausted_frame = event.cause == ReturnCause::kExhausted;
  if (is_stalled) {
    return require_property(frame.is_copy_destroyed,
                            "P2: receiver-{} returns {} as missing, but has its copy", index,
                            event.key);
  }
  require_property(
      is_queued ? history_.receivers[index].has_had_worker_fault : is_exhausted_on_owner(frame),
      "P2: receiver-{} returns {} as {}, against the evidence", index, event.key, cause);
}

void LedgerChecker::check_requeue(FrameKey key, std::size_t owner_index) {
  FrameHistory& frame = history_.frames[key];
  const auto is_own_backup = [&](const auto& entry) {
    return entry.second.holder_index == owner_index && entry.second.is_saved;
  };
  require_property(std::ranges::any_of(frame.backups, is_own_backup),
                   "P7: receiver-{} requeues {} without a saved backup", owner_index, key);
  require_property(
      frame.counted_deliveries.delivery_count > 0 &&
          (frame.is_copy_destroyed || (frame.holder_count == 0 && !frame.is_reconstructed)),
      "P2: {} is requeued, but its last delivery is not lost", key);
  frame.is_requeued = frame.is_slot_given_up = true;
  free_slot(owner_index, key);
}

void LedgerChecker::check_move_end(FrameKey key, std::size_t target_index, bool is_saved) {
  FrameHistory& frame = history_.frames[key];
  if (!std::exchange(frame.is_moving, false)) return;
  free_slot(is_saved ? *frame.owner_index : target_index, key);
  if (!is_saved) return;
  ++history_.event_counts["moved"];
  frame.may_have_unlisted_copy |= frame.are_pieces_released;
  if (frame.is_move_of_exhausted_frame) {
    frame.exhausted_indexes.insert(*frame.owner_index);
    frame.counted_deliveries = {};
    // Exits on other receivers have exhausted it too, and none may count twice.
    if (frame.crash_counts[*frame.owner_index] < ReceiverOptions{}.max_delivery_count)
      frame.crash_counts.clear();
    frame.crash_counts.erase(*frame.owner_index);
  }
  require_property(frame.is_copy_destroyed || (frame.holder_count == 0 && !frame.is_reconstructed),
                   "P2: {} moves, but a worker holds it or has released it", key);
}

void LedgerChecker::check_failure(FrameKey key) {
  const FrameHistory& frame = history_.frames[key];
  const TimeInterval wait{frame.counted_deliveries.first_time, environment_.get_time()};
  require_property(is_exhausted_on_owner(frame), "P7: {} fails, but is not exhausted", key);
  // A superseded process has no scheduler that could move its last copy.
  if (history_.receivers[*frame.owner_index].has_had_duplicate ||
      frame.exhausted_indexes.size() > frame.exhausted_indexes.count(*frame.owner_index) ||
      wait.end - wait.begin >= kSecondReceiverWait) {
    return;
  }
  for (std::size_t index = 0; index < history_.receivers.size(); ++index) {
    const ReceiverHistory& receiver = history_.receivers[index];
    const bool is_absent_job =
        scenario_.receivers[index].job && (receiver.incarnation == Incarnation{} ||
                                           overlaps_any_interval(receiver.absence_intervals, wait));
    require_property(index == frame.owner_index || receiver.has_been_retired || is_absent_job ||
                         (receiver.has_been_drained && receiver.has_had_worker_fault) ||
                         !history_.can_take_frame(scenario_, index, key, wait),
                     "P7: {} fails on one receiver, although receiver-{} could try it", key, index);
  }
}

}  // namespace tfb::simulation
