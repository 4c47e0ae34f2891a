#include "receiver/delivery_counter.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

constexpr std::uint32_t kMaxStoredDeliveryCount = 255;
// A lower max_delivery_count does not lower the limits for shared losses, which protect healthy
// frames.
constexpr std::uint32_t kMinSharedDeliveryCount = 3;

}  // namespace

DeliveryCounter::DeliveryCounter(std::uint32_t max_delivery_count, const StoredSlot& stored)
    : max_delivery_count_(max_delivery_count),
      counts_{.lost_worker_count = stored.lost_worker_count + stored.ambiguous_loss_count,
              .has_shared_loss = stored.ambiguous_loss_count > 0} {
  const std::uint32_t observed_count =
      counts_.lost_worker_count + (stored.state == StoredSlotState::kHeld ? 1 : 0);
  unobserved_exit_count_ = stored.delivery_count - std::min(stored.delivery_count, observed_count);
  if (stored.delivery_count >= get_total_limit()) mark_exhausted();
}

void DeliveryCounter::apply_view(const ListedFrame& frame) {
  listed_counts_ = frame.delivery_counts;
  counts_ = merge_counts(counts_, listed_counts_);
  has_exhausted_receiver_ = frame.has_exhausted_receiver;
  // A move deletes the slot that counts these, so the log takes them with the fence's confirmation.
  if (frame.fence != AttemptId{}) counts_.refetch_count += std::exchange(unobserved_exit_count_, 0);
}

bool DeliveryCounter::record_offer() {
  counts_.refetch_count += is_refetch_uncounted_ ? 1 : 0;
  return std::exchange(is_refetch_uncounted_, false);
}

void DeliveryCounter::record_loss(LossContext context) {
  if (is_exhausted()) return;
  counts_.has_shared_loss |= context.is_shared;
  counts_.has_shared_redelivery |= context.has_other_redelivery;
  counts_.has_exclusive_loss |= !context.is_shared && is_delivery_decisive();
  ++counts_.lost_worker_count;
}

void DeliveryCounter::mark_exhausted() {
  counts_.lost_worker_count = std::max(counts_.lost_worker_count, get_loss_limit());
}

// One of the frames of a buffer that is lost repeatedly may be the cause.
bool DeliveryCounter::has_loss() const {
  return counts_.lost_worker_count > 0 || has_exhausted_receiver_ ||
         counts_.refetch_count >= max_delivery_count_;
}

bool DeliveryCounter::is_exhausted() const {
  return counts_.lost_worker_count >= get_loss_limit() ||
         counts_.refetch_count + (is_refetch_uncounted_ ? 1 : 0) >= get_total_limit();
}

std::optional<DeliveryCounts> DeliveryCounter::find_unlisted_counts() const {
  return counts_ == listed_counts_ ? std::nullopt : std::optional(counts_);
}

std::uint32_t DeliveryCounter::get_loss_limit() const {
  if (!counts_.has_shared_loss || counts_.has_exclusive_loss) return max_delivery_count_;
  const std::uint32_t factor = counts_.has_shared_redelivery ? 4 : 2;
  return std::min(factor * std::max(max_delivery_count_, kMinSharedDeliveryCount),
                  kMaxStoredDeliveryCount);
}

// A delivery that ended while no receiver process ran points to a fault of the machine, and is no
// loss. A frame can cause that too, by exhausting the memory, so all deliveries have a limit.
std::uint32_t DeliveryCounter::get_total_limit() const {
  return std::min(4 * max_delivery_count_, kMaxStoredDeliveryCount);
}

}  // namespace tfb
