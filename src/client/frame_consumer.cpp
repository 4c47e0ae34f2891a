#include "tfb/frame_consumer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>

#include <atomic>
#include <bit>

#include "client/deletion_watcher.h"
#include "client/frame_buffer_mapping.h"
#include "protocol/worker_loss.h"

namespace tfb {

// Acquires and releases the slots of one worker.
class SlotHolder {
 public:
  SlotHolder(const std::filesystem::path& data_directory, Duration timeout)
      : buffer_(data_directory, O_RDWR, timeout),
        worker_notifier_(Notifier::open_pipe(data_directory / kWorkerNotifierName, timeout)),
        receiver_notifier_(Notifier::open_pipe(data_directory / kReceiverNotifierName, timeout)),
        open_timeout_(timeout) {
    // This worker may replace one that abandoned a frame, or exited with one.
    const std::uint32_t unreported_count = std::exchange(unreported_abandonment_count, 0);
    // A supervisor may have cancelled it: all consumers have closed, after several abandonments.
    const bool may_be_cancelled = closing_epoch > latest_abandonment.consumer_epoch + 1;
    if (unreported_count == 1 && !may_be_cancelled)
      report_survival(latest_abandonment, /*batch_flag=*/0);
    // A thread that creates a consumer for each task replaces none, also if it is the last thread.
    is_replacement_ = !std::exchange(has_created_consumer, true) || unreported_count > 0;
    take_consumer_lock();  // The signal causes a poll, which must not see a stopped process.
    receiver_notifier_.send_signal();
  }

  SlotHolder(const SlotHolder&) = delete;
  SlotHolder& operator=(const SlotHolder&) = delete;
  // A forked child would keep the lock.
  ~SlotHolder() {
    if (is_counted_ && owner_.is_current() && --consumer_count == 0)
      closing_epoch = abandonment_count.load();
    if (!owner_.is_current() || !buffer_.is_open()) return;
    buffer_.get_file().unlock(kClientLockOffset);
    buffer_.get_file().unlock(get_consumer_lock_offset(owner_.get_random_id()));
  }

  // The caller of get_region relies on its address, so the mapping must then stay.
  ByteView open_region(bool is_address_kept) {
    buffer_.open_buffer(open_timeout_);
    is_region_address_kept_ |= is_address_kept;
    return buffer_.get_layout().region;
  }

  // The pages of a replaced file may be freed already, and would take the new file's space.
  void prefault_region() {
    const ByteView region = open_region(false);
    if (!buffer_.get_file().is_deleted()) MappedFile::prefault_range(region);
  }

  int get_event_descriptor() {
    if (!watcher_ && owner_.is_current()) start_watcher();
    return worker_notifier_.get_descriptor();
  }

  std::optional<AcquiredFrame> acquire_frame(Duration timeout) {
    constexpr Duration kBufferCheckPeriod = 1s;
    owner_.check_is_current("acquire_frame");
    const TimePoint deadline = get_deadline_after(timeout);
    while (true) {
      worker_notifier_.clear_signal();
      // While the new buffer is absent, the outdated watcher keeps waking an event loop.
      if (!buffer_.try_open(deadline)) break;
      if (watcher_ && std::exchange(is_watcher_outdated_, false)) start_watcher();
      take_consumer_lock();
      count_consumer();
      report_survivals();
      if (auto frame = try_acquire_oldest_frame()) return frame;
      if (buffer_.close_if_resized(held_slot_mask_ == 0 && !is_region_address_kept_)) {
        is_watcher_outdated_ = true;
        has_consumer_lock_ = false;
        continue;
      }
      if (worker_notifier_.is_deleted() || receiver_notifier_.is_deleted()) {
        throw std::runtime_error(
            fmt::format("a named pipe beside {} was deleted or replaced: open the buffer again",
                        buffer_.get_file().get_path().string()));
      }
      const Duration remaining = deadline - std::chrono::steady_clock::now();
      if (remaining <= 0s) break;
      worker_notifier_.wait_for_signal(std::min(remaining, kBufferCheckPeriod));
    }
    return std::nullopt;
  }

  void release_frame(AcquiredFrame frame) {
    owner_.check_is_current("release_frame");
    if (frame.holder_.get() != this) {
      throw std::invalid_argument("release_frame: this consumer does not hold the frame");
    }
    write_other_frame_count(frame.holder_.get_deleter().slot_index);
    write_field(frame.holder_.get_deleter().slot_index, SlotField::kIsReleased, 1);
    deliveries_[frame.holder_.get_deleter().slot_index] = {};
    frame.holder_.reset();
  }

  void unlock_slot(SlotIndex index) noexcept {
    if (!owner_.is_current()) return;
    held_slot_mask_ &= ~(std::uint64_t{1} << index);
    if (deliveries_[index].token.word != 0) record_abandonment(index);
    buffer_.get_file().set_process_lock(get_process_lock_offset(index), false);
    buffer_.get_file().unlock(get_slot_lock_offset(index));
    receiver_notifier_.send_signal();
  }

 private:
  struct Delivery {
    DeliveryToken token;
    std::uint32_t acquisition_epoch = 0;
    std::uint32_t consumer_epoch = 0;
  };

  void take_consumer_lock() {
    const std::int64_t offset = get_consumer_lock_offset(owner_.get_random_id());
    has_consumer_lock_ =
        has_consumer_lock_ || buffer_.get_file().try_lock(offset, /*is_shared=*/true);
  }

  // A consumer that never asks for a frame is no worker, nor is one of a forked child's parent.
  void count_consumer() {
    [[maybe_unused]] static const int error_number =
        pthread_atfork(nullptr, nullptr, [] { consumer_count = 0; });
    if (std::exchange(is_counted_, true)) return;
    if (consumer_count++ == 0 && is_replacement_)
      generation_epoch = std::max(generation_epoch.load(), consumer_epoch_);
  }

  void write_other_frame_count(SlotIndex index) const {
    const SlotMask mask = (held_slot_mask_ | abandoned_slot_mask_) & ~get_slot_bit(index);
    const std::uint8_t count = std::popcount(mask);
    if (count > 0) write_integer(buffer_.get_layout().slots[index].other_frame_count, count);
  }

  void record_abandonment(SlotIndex index) noexcept {
    abandoned_slot_mask_ |= get_slot_bit(index);
    latest_abandonment = deliveries_[index];
    ++unreported_abandonment_count;
    try {
      write_other_frame_count(index);
      write_integer(buffer_.get_layout().slots[index].abandonment_epoch, ++abandonment_count);
    } catch (const std::system_error&) {
      return;  // The receiver then assumes that the process's later frames overlap with this one.
    }
  }

  // A worker that asks for a frame has handled its error: no exit made it abandon that delivery.
  void report_survival(const Delivery& delivery, std::uint64_t batch_flag) const {
    const DeliveryToken token = delivery.token;
    const auto slots = buffer_.get_layout().slots;
    const SlotIndex index = token.get_slot_index();
    if (index >= slots.size() || !token.is_of_frame(slots[index].table_checksum.load())) return;
    const bool is_only_abandonment = abandonment_count == delivery.acquisition_epoch + 1;
    write_integer(
        slots[index].survived_delivery,
        token.word | batch_flag | (is_only_abandonment ? DeliveryToken::kOwnErrorFlag : 0));
    receiver_notifier_.send_signal();
  }

  void report_survivals() {
    const std::uint64_t batch_flag =
        std::popcount(abandoned_slot_mask_) > 1 ? DeliveryToken::kBatchFlag : 0;
    for (; abandoned_slot_mask_ != 0; abandoned_slot_mask_ &= abandoned_slot_mask_ - 1) {
      report_survival(deliveries_[std::countr_zero(abandoned_slot_mask_)], batch_flag);
      if (unreported_abandonment_count > 0) --unreported_abandonment_count;
    }
  }

  // An event loop does not return to acquire_frame by itself, as a blocked call does.
  void start_watcher() {
    std::vector<DeletionWatcher::OpenFile> files;
    for (const Notifier* notifier : {&worker_notifier_, &receiver_notifier_}) {
      files.push_back({notifier->get_path(), notifier->get_descriptor()});
    }
    if (buffer_.is_open()) {
      files.push_back({buffer_.get_file().get_path(), buffer_.get_file().get_descriptor()});
    }
    watcher_.emplace(files, worker_notifier_);
  }

  std::optional<AcquiredFrame> try_acquire_oldest_frame() {
    std::vector<std::pair<std::uint64_t, SlotIndex>> offers;
    for (SlotIndex index = 0; index < buffer_.get_layout().slots.size(); ++index) {
      if ((held_slot_mask_ >> index & 1) == 0 &&
          buffer_.get_layout().slots[index].has_open_offer()) {
        offers.emplace_back(buffer_.get_layout().slots[index].offer_sequence.load(), index);
      }
    }
    std::ranges::sort(offers);
    for (const auto& offer : offers) {
      auto frame = try_acquire_slot(offer.second);
      if (!frame) continue;
      // This worker cleared the signal for the other offers too.
      if (offer != offers.back()) worker_notifier_.send_signal();
      return frame;
    }
    return std::nullopt;
  }

  // A copy of the file, or one whose receiver has exited, has offers but no lock at their token.
  bool has_live_offer(const SlotHeader& slot) const {
    const std::int64_t token = slot.offer_token.load();
    return token >= kMinProcessToken && token <= kMaxProcessToken &&
           buffer_.get_file().is_locked_elsewhere(token) && slot.has_open_offer();
  }

  std::optional<AcquiredFrame> try_acquire_slot(SlotIndex index) {
    const SlotHeader& slot = buffer_.get_layout().slots[index];
    if (!has_live_offer(slot) || !buffer_.get_file().try_lock(get_slot_lock_offset(index)))
      return std::nullopt;
    AcquiredFrame frame;
    deliveries_[index] = {};
    frame.holder_ = {this, {index}};
    held_slot_mask_ |= std::uint64_t{1} << index;
    // From here on, the receiver cannot withdraw the offer without seeing the lock.
    if (!has_live_offer(slot)) return std::nullopt;
    const FrameHeader header = slot.load_frame_header();
    table_checksums_[index] = header.checksum;
    buffer_.get_file().set_process_lock(get_process_lock_offset(index), true);
    write_integer(slot.worker_process_id, owner_.get_random_id());
    write_integer(slot.worker_identity, process_identity_);
    const std::uint32_t epoch = abandonment_count;
    if (epoch != 0) write_integer(slot.acquisition_epoch, epoch);
    if (const std::uint16_t count = std::min<std::uint32_t>(epoch - generation_epoch, UINT16_MAX)) {
      write_integer(slot.generation_abandonment_count, count);
    }
    if (consumer_epoch_ != 0) write_integer(slot.consumer_epoch, consumer_epoch_);
    const std::uint8_t delivery_count = slot.offered_delivery_count.load();
    write_field(index, SlotField::kDeliveryCount, delivery_count);
    deliveries_[index] = {DeliveryToken::create(header.checksum, index, delivery_count), epoch,
                          consumer_epoch_};

    auto pieces = buffer_.get_layout().read_pieces(index, header);
    if (!pieces) {
      throw std::runtime_error(fmt::format("{}: slot {} has a corrupt piece table",
                                           buffer_.get_file().get_path().string(), index));
    }
    frame.run_id_ = header.run_id;
    frame.frame_id_ = header.frame_id;
    frame.pieces_ = std::move(*pieces);
    frame.is_possible_redelivery_ = slot.is_possible_redelivery.load() != 0;
    return frame;
  }

  // The mapping is read-only, so that a stray pointer in the worker cannot change any frame.
  template <typename Integer>
  void write_integer(const Shared<Integer>& target, Integer value) const {
    write_at_offset(buffer_.get_file().get_descriptor(), buffer_.get_file().get_offset(&target),
                    get_object_bytes(value));
  }

  // The field is valid only for the frame that this worker has acquired in the slot.
  void write_field(SlotIndex index, SlotField field, std::uint8_t value) const {
    write_integer(buffer_.get_layout().slots[index].fields[to_integer(field)],
                  SlotHeader::encode_field(table_checksums_[index], field, value));
  }

  // Of all consumers of this process.
  static inline std::atomic<std::uint32_t> abandonment_count = 0;
  static inline std::atomic<std::uint32_t> consumer_count = 0;
  // The abandonment_count when the process last replaced all its consumers.
  static inline std::atomic<std::uint32_t> generation_epoch = 0;
  static inline std::atomic<std::uint32_t> closing_epoch = 0;  // When consumer_count last became 0.
  // For a thread that replaces its consumer. A cancelled thread creates none, and one that runs
  // several tasks may have cancelled all but the first that abandoned a frame.
  static thread_local Delivery latest_abandonment;
  static inline thread_local std::uint32_t unreported_abandonment_count = 0;
  static inline thread_local bool has_created_consumer = false;

  const std::uint32_t consumer_epoch_ = abandonment_count;
  const std::uint64_t process_identity_ = read_process_identity();
  OwnerProcess owner_;
  FrameBufferMapping buffer_;
  Notifier worker_notifier_;
  Notifier receiver_notifier_;
  std::optional<DeletionWatcher> watcher_;
  bool is_watcher_outdated_ = false;  // It is from before a resize.
  bool has_consumer_lock_ = false;
  bool is_replacement_ = false;
  bool is_counted_ = false;  // In consumer_count.
  Duration open_timeout_;
  bool is_region_address_kept_ = false;
  std::uint64_t held_slot_mask_ = 0;
  SlotMask abandoned_slot_mask_ = 0;                  // Since the last call of acquire_frame.
  std::array<Delivery, kMaxSlotCount> deliveries_{};  // Of held and abandoned frames.
  std::array<std::uint64_t, kMaxSlotCount> table_checksums_{};  // Of the held frames.
};

thread_local SlotHolder::Delivery SlotHolder::latest_abandonment;

void AcquiredFrame::Deleter::operator()(SlotHolder* holder) const {
  holder->unlock_slot(slot_index);
}

FrameConsumer::FrameConsumer(const std::filesystem::path& data_directory, Duration timeout)
    : holder_(std::make_unique<SlotHolder>(data_directory, timeout)) {}
FrameConsumer::FrameConsumer(FrameConsumer&&) noexcept = default;
FrameConsumer& FrameConsumer::operator=(FrameConsumer&&) noexcept = default;
FrameConsumer::~FrameConsumer() = default;

ByteView FrameConsumer::get_region() const { return holder_->open_region(true); }
void FrameConsumer::prefault_region() { holder_->prefault_region(); }
std::optional<AcquiredFrame> FrameConsumer::acquire_frame(Duration timeout) {
  return holder_->acquire_frame(timeout);
}
void FrameConsumer::release_frame(AcquiredFrame frame) { holder_->release_frame(std::move(frame)); }
int FrameConsumer::get_event_descriptor() const { return holder_->get_event_descriptor(); }

}  // namespace tfb
