// The rules for frames that leave a running receiver, and for failed frames.
#include <algorithm>

#include "ledger_checker.h"
#include "receiver/receiver.h"

namespace tfb::simulation {

namespace {

// The documented time for which a frame waits for a second receiver.
constexpr Duration kSecondReceiverWait = 30s;

bool is_exhausted(const DeliveryHistory& deliveries) {
  const std::uint32_t max_count = ReceiverOptions{}.max_delivery_count;
  return deliveries.crash_count >= max_count || deliveries.delivery_count >= 4 * max_count;
}

}  // namespace

void LedgerChecker::check_event(const FrameReturned& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  const bool is_queued = event.cause == ReturnCause::kQueued;
  const bool is_stalled = event.cause == ReturnCause::kFetchStalled;
  const std::string_view cause = is_queued ? "queued" : is_stalled ? "fetch_stalled" : "exhausted";
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} returned by receiver-{}: {}", event.key,
                           index, cause);
  ++history_.event_counts[fmt::format("returned.{}", cause)];
  FrameHistory& frame = history_.frames[event.key];
  require_property(frame.owner_index == index && !std::exchange(frame.is_moving, true),
                   "P2: {} is returned twice, or not by its owner", event.key);
  if (is_stalled) {
    return require_property(frame.is_copy_destroyed,
                            "P2: receiver-{} returns {} as missing, but has its copy", index,
                            event.key);
  }
  require_property(is_queued ? history_.receivers[index].has_had_worker_fault
                             : is_exhausted(frame.deliveries[index]),
                   "P2: receiver-{} returns {} as {}, against the evidence", index, event.key,
                   cause);
}

void LedgerChecker::check_move_end(FrameKey key, std::size_t target_index, bool is_saved) {
  FrameHistory& frame = history_.frames[key];
  if (!std::exchange(frame.is_moving, false)) return;
  set_slot_used(is_saved ? *frame.owner_index : target_index, key, false);
  if (!is_saved) return;
  ++history_.event_counts["moved"];
  require_property(frame.is_copy_destroyed || (frame.holder_count == 0 && !frame.is_reconstructed),
                   "P2: {} moves, but a worker holds it or has released it", key);
}

void LedgerChecker::check_failure(FrameKey key) {
  const FrameHistory& frame = history_.frames[key];
  std::size_t exhausted_count = 0;
  TimeInterval wait{environment_.get_time(), environment_.get_time()};
  for (const auto& [index, deliveries] : frame.deliveries) {
    if (!is_exhausted(deliveries)) continue;
    ++exhausted_count;
    wait.begin = deliveries.first_time;
    // A superseded process has no scheduler that could move its last copy.
    if (history_.receivers[index].has_had_duplicate) return;
  }
  require_property(exhausted_count > 0, "P7: {} fails, but has exhausted no receiver", key);
  if (exhausted_count > 1 || wait.end - wait.begin >= kSecondReceiverWait) return;
  for (std::size_t index = 0; index < history_.receivers.size(); ++index) {
    const ReceiverHistory& receiver = history_.receivers[index];
    require_property(index == frame.owner_index || receiver.has_been_retired ||
                         (receiver.has_been_drained && receiver.has_had_worker_fault) ||
                         overlaps_any_interval(receiver.full_intervals, wait),
                     "P7: {} fails on one receiver, although receiver-{} could try it", key, index);
  }
}

}  // namespace tfb::simulation
