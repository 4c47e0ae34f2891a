#pragma once

#include "protocol/buffer_content.h"
#include "protocol/messages.h"

namespace tfb {

struct LossContext {
  bool is_shared = false;             // The loss of another frame may have the same cause.
  bool has_other_redelivery = false;  // Both deliveries were redeliveries, after a timeout.
};

// Counts the lost deliveries of the frame in one slot, and compares them with its limit.
class DeliveryCounter {
 public:
  DeliveryCounter() = default;
  // With `is_refetch`, the frame's previous slot is lost, possibly during a delivery.
  DeliveryCounter(std::uint32_t max_delivery_count, bool is_refetch)
      : max_delivery_count_(max_delivery_count), is_refetch_uncounted_(is_refetch) {}
  DeliveryCounter(std::uint32_t max_delivery_count, const StoredSlot& stored);

  // Raises the counts to those of the log.
  void apply_view(const ListedFrame& frame);
  // Returns true if that has changed the counts.
  bool record_offer();
  void record_loss(LossContext context);
  void mark_exhausted();

  // The next offer counts, because a frame that ends the receiver leaves no record of a delivery.
  bool is_offer_counted() const { return is_refetch_uncounted_; }
  bool has_loss() const;
  // True if the frame is exhausted by its next loss, unless that is shared.
  bool is_delivery_decisive() const { return counts_.lost_worker_count + 1 >= max_delivery_count_; }
  bool is_exhausted() const;
  // Returns the counts if the latest view has others.
  std::optional<DeliveryCounts> find_unlisted_counts() const;

 private:
  std::uint32_t get_loss_limit() const;
  std::uint32_t get_total_limit() const;

  std::uint32_t max_delivery_count_ = 1;
  bool is_refetch_uncounted_ = false;
  bool has_exhausted_receiver_ = false;
  std::uint32_t unobserved_exit_count_ = 0;  // Of workers, while no receiver process ran.
  DeliveryCounts counts_;
  DeliveryCounts listed_counts_;
};

}  // namespace tfb
