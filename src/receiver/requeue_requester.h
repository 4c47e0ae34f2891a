#pragma once

#include "receiver/slot_allocator.h"

namespace tfb {

// While under half of the slots or bytes are free, asks the leader to requeue the frames that wait
// for a redelivery, which frees their slots.
class RequeueRequester {
 public:
  RequeueRequester(const ReceiverProfile& profile, SlotTable& table, FrameDeliverer& deliverer,
                   const SlotAllocator& allocator)
      : profile_(profile), table_(table), deliverer_(deliverer), allocator_(allocator) {}

  void update_requests(const ReceiverView& view, BackupTable& backups);
  const std::vector<RequeueRequest>& get_requests() const { return requests_; }

 private:
  bool has_spare_space() const;
  // Returns the count of the slots that had a requeue.
  std::size_t end_impossible_requeues(const ReceiverView& view);

  const ReceiverProfile& profile_;
  SlotTable& table_;
  FrameDeliverer& deliverer_;
  const SlotAllocator& allocator_;
  std::vector<RequeueRequest> requests_;
};

}  // namespace tfb
