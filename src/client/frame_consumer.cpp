#include "tfb/frame_consumer.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "client/consumer_events.h"
#include "client/deletion_watcher.h"
#include "client/frame_buffer_mapping.h"
#include "client/run_follower.h"
#include "shm/machine_clock.h"

namespace tfb {

// Acquires and releases the slots of one worker.
class SlotHolder {
 public:
  SlotHolder(const std::filesystem::path& data_directory, Duration timeout)
      : buffer_(data_directory, O_RDWR, timeout),
        worker_notifier_(Notifier::open_pipe(data_directory / kWorkerNotifierName, timeout)),
        receiver_notifier_(Notifier::open_pipe(data_directory / kReceiverNotifierName, timeout)),
        runs_(data_directory),
        open_timeout_(timeout) {
    // A frame may be waiting for a worker.
    receiver_notifier_.send_signal();
  }

  SlotHolder(const SlotHolder&) = delete;
  SlotHolder& operator=(const SlotHolder&) = delete;
  // A forked child would keep the lock.
  ~SlotHolder() {
    if (owner_.is_current() && buffer_.is_open()) buffer_.get_file().unlock(kClientLockOffset);
  }

  // The caller of get_region relies on its address, so the mapping must then stay.
  ByteView open_region(bool is_address_kept) {
    // After a failure, a program may need the address to unpin the region.
    if (!buffer_.has_failed()) buffer_.open_buffer(open_timeout_);
    is_region_address_kept_ |= is_address_kept;
    return buffer_.get_layout().region;
  }

  // The pages of a replaced file may be freed already, and would take the new file's space.
  void prefault_region() {
    const ByteView region = open_region(false);
    if (buffer_.is_open() && !buffer_.get_file().is_deleted()) MappedFile::prefault_range(region);
  }

  int get_event_descriptor() {
    if (!events_) events_.emplace(worker_notifier_.get_descriptor());
    if (!watcher_ && owner_.is_current()) start_watcher();
    return events_->get_descriptor();
  }

  std::optional<ConsumerEvent> acquire_event(Duration timeout, bool includes_run_ends) {
    // Another worker may clear the signal of a run's end.
    const Duration check_period = includes_run_ends ? DeletionWatcher::kCheckPeriod : 1s;
    owner_.check_is_current(includes_run_ends ? "acquire_event" : "acquire_frame");
    const TimePoint deadline = get_deadline_after(timeout);
    while (true) {
      worker_notifier_.clear_signal();
      if (events_) events_->clear_own_signal();
      // While the new buffer is absent, the outdated watcher keeps waking an event loop.
      if (!buffer_.try_open(deadline)) break;
      if (watcher_ && std::exchange(is_watcher_outdated_, false)) start_watcher();
      if (const auto run_id =
              includes_run_ends ? runs_.take_ended_run(load_run_table_checksum()) : std::nullopt) {
        worker_notifier_.send_signal();  // This worker has cleared it for the others too.
        return RunEnd{*run_id};
      }
      if (auto frame = try_acquire_oldest_frame()) return std::move(*frame);
      if (buffer_.close_if_resized(get_buffer_use())) {
        is_watcher_outdated_ = true;
        offer_sequence_ = 0;
        continue;
      }
      if (worker_notifier_.is_deleted() || receiver_notifier_.is_deleted()) {
        throw std::runtime_error(
            fmt::format("a named pipe beside {} was deleted or replaced: open the buffer again",
                        buffer_.get_file().get_path().string()));
      }
      const Duration remaining = deadline - std::chrono::steady_clock::now();
      if (remaining <= 0s) break;
      worker_notifier_.wait_for_signal(std::min(remaining, check_period));
    }
    return std::nullopt;
  }

  void release_frame(AcquiredFrame frame) {
    owner_.check_is_current("release_frame");
    if (frame.holder_.get() != this) {
      throw std::invalid_argument("release_frame: this consumer does not hold the frame");
    }
    const SlotIndex index = frame.holder_.get_deleter().slot_index;
    write_processing_time(index);
    write_field(index, SlotField::kIsReleased, 1);
    frame.holder_.reset();
  }

  void unlock_slot(SlotIndex index) noexcept {
    if (!owner_.is_current()) return;
    mark_if_abandoned(buffer_.get_layout().slots[index]);
    held_frames_.erase(index);
    if (process_locked_slots_.erase(index) > 0)
      buffer_.get_file().set_process_lock(get_process_lock_offset(index), false);
    buffer_.get_file().unlock(get_slot_lock_offset(index));
    receiver_notifier_.send_signal();
  }

  std::string_view get_sender_name(SlotIndex index, std::uint32_t sender_id) const {
    const RunFollower::SenderNames& names = held_frames_.at(index).sender_names;
    return names && sender_id < names->size() ? std::string_view((*names)[sender_id]) : "";
  }

 private:
  static constexpr std::size_t kMaxProcessLockCount = 64;

  struct HeldFrame {
    std::uint64_t table_checksum = 0;
    RunFollower::SenderNames sender_names;
    TimePoint acquisition_time;
  };

  void mark_if_abandoned(const SlotHeader& slot) const noexcept {
    if (slot.is_released() || slot.load_delivery_count() < slot.offered_delivery_count.load())
      return;
    try {
      write_integer(slot.is_abandoned, std::uint32_t{1});
    } catch (const std::exception&) {
      // The receiver then counts the loss as an exit.
    }
  }

  void write_processing_time(SlotIndex index) const {
    const SlotHeader& slot = buffer_.get_layout().slots[index];
    const TimePoint now = clock_.get_machine_time();
    const std::int64_t duration_us = (now - held_frames_.at(index).acquisition_time) / 1us;
    if (!std::in_range<std::uint32_t>(duration_us)) return;
    write_integer(slot.release_time, std::int64_t{now.time_since_epoch() / 1ns});
    write_integer(slot.processing_time_us, static_cast<std::uint32_t>(duration_us));
  }

  std::uint64_t load_run_table_checksum() const {
    return buffer_.get_layout().run_table_checksum->load();
  }

  FrameBufferMapping::Use get_buffer_use() const {
    using Use = FrameBufferMapping::Use;
    if (!held_frames_.empty()) return Use::kContent;
    return is_region_address_kept_ ? Use::kAddress : Use::kNone;
  }

  // An event loop does not return to acquire_frame by itself, as a blocked call does.
  void start_watcher() {
    std::vector<DeletionWatcher::OpenFile> files;
    for (const Notifier* notifier : {&worker_notifier_, &receiver_notifier_}) {
      files.push_back({notifier->get_path(), notifier->get_descriptor()});
    }
    // The workers share one pipe, so another may clear the signal of a run's end.
    std::function<bool()> has_new_run_table;
    if (buffer_.is_open()) {
      files.push_back({buffer_.get_file().get_path(), buffer_.get_file().get_descriptor()});
      has_new_run_table = [this, checksum = buffer_.get_layout().run_table_checksum] {
        return runs_.is_outdated(checksum->load());
      };
    }
    watcher_.emplace(
        files, [this] { events_->send_own_signal(); }, std::move(has_new_run_table));
  }

  std::optional<AcquiredFrame> try_acquire_oldest_frame() {
    const FrameLayout& layout = buffer_.get_layout();
    if (!layout.offers) return try_acquire_by_scan();
    const OfferQueue& queue = *layout.offers;
    const std::uint64_t tail = queue.bounds->tail.load();
    offer_sequence_ = std::max({offer_sequence_, queue.bounds->head.load(),
                                tail - std::min<std::uint64_t>(tail, queue.entries.size())});
    for (std::uint64_t sequence = offer_sequence_; sequence < tail; ++sequence) {
      const SlotIndex index = queue.get_entry(sequence).load();
      if (index >= layout.slots.size() || layout.slots[index].offer_sequence.load() != sequence ||
          !layout.slots[index].has_open_offer()) {
        if (sequence == offer_sequence_) ++offer_sequence_;
      } else if (auto frame = try_acquire_slot(index)) {
        // This worker cleared the signal for the other offers too.
        if (sequence + 1 < tail) worker_notifier_.send_signal();
        return frame;
      }
    }
    return std::nullopt;
  }

  // A file of version 2 has few slots, and no offer queue.
  std::optional<AcquiredFrame> try_acquire_by_scan() {
    std::vector<std::pair<std::uint64_t, SlotIndex>> offers;
    for (SlotIndex index = 0; index < buffer_.get_layout().slots.size(); ++index) {
      if (buffer_.get_layout().slots[index].has_open_offer()) {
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
    const Duration deadline(buffer_.get_layout().offer_deadline->load());
    return token >= kMinProcessToken && token <= kMaxProcessToken &&
           (deadline == 0s || clock_.get_machine_time() < TimePoint(deadline)) &&
           buffer_.get_file().is_locked_elsewhere(token) && slot.has_open_offer();
  }

  std::optional<AcquiredFrame> try_acquire_slot(SlotIndex index) {
    const SlotHeader& slot = buffer_.get_layout().slots[index];
    if (held_frames_.contains(index) || !has_live_offer(slot) ||
        !buffer_.get_file().try_lock(get_slot_lock_offset(index)))
      return std::nullopt;
    AcquiredFrame frame;
    frame.holder_ = {this, {index}};
    HeldFrame& held = held_frames_[index];
    // From here on, the receiver cannot withdraw the offer without seeing the lock.
    if (!has_live_offer(slot)) return std::nullopt;
    const FrameHeader header = slot.load_frame_header();
    held.sender_names = runs_.add_run(header.run_id, load_run_table_checksum());
    held.table_checksum = header.checksum;
    held.acquisition_time = clock_.get_machine_time();
    // The receiver needs one for each worker_identity, and each lock slows every other.
    if (process_locked_slots_.size() < kMaxProcessLockCount || process_identity_ == 0) {
      process_locked_slots_.insert(index);
      buffer_.get_file().set_process_lock(get_process_lock_offset(index), true);
    }
    write_integer(slot.worker_identity, process_identity_);
    write_field(index, SlotField::kDeliveryCount, slot.offered_delivery_count.load());

    auto pieces = buffer_.get_layout().read_pieces(index, header);
    if (!pieces) {
      throw std::runtime_error(fmt::format("{}: slot {} has a corrupt piece table",
                                           buffer_.get_file().get_path().string(), index));
    }
    frame.run_id_ = header.run_id;
    frame.frame_id_ = header.frame_id;
    frame.pieces_ = std::move(*pieces);
    const std::chrono::seconds redelivery_time(buffer_.get_layout().redelivery_time_s->load());
    frame.is_possible_redelivery_ =
        slot.is_possible_redelivery.load() != 0 ||
        (redelivery_time != 0s && held.acquisition_time >= TimePoint(redelivery_time));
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
                  SlotHeader::encode_field(held_frames_.at(index).table_checksum, field, value));
  }

  const std::uint64_t process_identity_ = read_process_identity();
  OwnerProcess owner_;
  FrameBufferMapping buffer_;
  Notifier worker_notifier_;
  Notifier receiver_notifier_;
  const MachineClock clock_;
  RunFollower runs_;
  std::optional<ConsumerEvents> events_;
  std::optional<DeletionWatcher> watcher_;
  bool is_watcher_outdated_ = false;  // It is from before a resize.
  Duration open_timeout_;
  bool is_region_address_kept_ = false;
  std::map<SlotIndex, HeldFrame> held_frames_;
  std::set<SlotIndex> process_locked_slots_;
  std::uint64_t offer_sequence_ = 0;  // No earlier offer is open.
};

void AcquiredFrame::Deleter::operator()(SlotHolder* holder) const {
  holder->unlock_slot(slot_index);
}

std::string_view AcquiredFrame::get_sender_name(std::uint32_t sender_id) const {
  if (!holder_ || get_view().find_piece(sender_id) == nullptr) {
    throw std::invalid_argument(fmt::format("the frame has no piece with sender_id={}", sender_id));
  }
  return holder_->get_sender_name(holder_.get_deleter().slot_index, sender_id);
}

FrameConsumer::FrameConsumer(const std::filesystem::path& data_directory, Duration timeout)
    : holder_(std::make_unique<SlotHolder>(data_directory, timeout)) {}
FrameConsumer::FrameConsumer(FrameConsumer&&) noexcept = default;
FrameConsumer& FrameConsumer::operator=(FrameConsumer&&) noexcept = default;
FrameConsumer::~FrameConsumer() = default;

ByteView FrameConsumer::get_region() const { return holder_->open_region(true); }
void FrameConsumer::prefault_region() { holder_->prefault_region(); }
std::optional<AcquiredFrame> FrameConsumer::acquire_frame(Duration timeout) {
  auto event = holder_->acquire_event(timeout, /*includes_run_ends=*/false);
  if (!event) return std::nullopt;
  return std::get<AcquiredFrame>(std::move(*event));
}
std::optional<ConsumerEvent> FrameConsumer::acquire_event(Duration timeout) {
  return holder_->acquire_event(timeout, /*includes_run_ends=*/true);
}
void FrameConsumer::release_frame(AcquiredFrame frame) { holder_->release_frame(std::move(frame)); }
int FrameConsumer::get_event_descriptor() const { return holder_->get_event_descriptor(); }

}  // namespace tfb
