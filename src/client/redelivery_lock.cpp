#include "client/redelivery_lock.h"

#include <pthread.h>
#include <sys/stat.h>

#include <atomic>

#include "base/checksum.h"

namespace tfb {

namespace {

// The number of deliveries is in these bits, and a hash of their buffer in the others. A forked
// child could inherit a mutex in its locked state.
constexpr std::uint64_t kCountMask = 0xFFFF;
std::atomic<std::uint64_t> process_lock_word = 0;

bool try_lock_for_buffer(const MappedFile& file) {
  [[maybe_unused]] static const int error_number =
      pthread_atfork(nullptr, nullptr, [] { process_lock_word = 0; });
  struct stat status {};
  if (fstat(file.get_descriptor(), &status) != 0) return false;
  const std::array<std::uint64_t, 2> identity{status.st_dev, status.st_ino};
  const std::uint64_t buffer_hash = compute_checksum(get_object_bytes(identity)) & ~kCountMask;
  std::uint64_t word = process_lock_word;
  while ((word & kCountMask) == 0 || (word & ~kCountMask) == buffer_hash) {
    if (process_lock_word.compare_exchange_weak(word, buffer_hash + (word & kCountMask) + 1))
      return true;
  }
  return false;
}

}  // namespace

bool RedeliveryLock::try_begin_delivery(const MappedFile& file, DeliveryToken delivery,
                                        Duration timeout) {
  if (delivery.get_delivery_count() <= 1) return true;
  if (try_lock_for_buffer(file)) {
    locked_slot_mask_ |= get_slot_bit(delivery.get_slot_index());
    return true;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  Deferral& deferral = deferrals_[delivery.get_slot_index()];
  if (deferral.delivery.word != delivery.word) deferral = {delivery, now};
  return now - deferral.start_time >= timeout;
}

void RedeliveryLock::end_delivery(SlotIndex slot_index) noexcept {
  if ((locked_slot_mask_ & get_slot_bit(slot_index)) != 0) --process_lock_word;
  locked_slot_mask_ &= ~get_slot_bit(slot_index);
}

}  // namespace tfb
