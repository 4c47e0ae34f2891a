#include "shm/frame_store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>

#include "base/check.h"
#include "shm/frame_file.h"
#include "shm/loss_observer.h"
#include "shm/notifier.h"
#include "shm/sync_tracker.h"
#include "tfb/recording.h"

namespace tfb {

namespace {

// Smaller slots take their page faults at first use; see journal/buffer-page-faults.md.
constexpr std::uint64_t kMinPrefaultSlotBytes = 8 << 20;

std::int64_t generate_process_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::int64_t>(kMinProcessToken, kMaxProcessToken)(device);
}

// Reserves the name. Returns false if it is taken.
bool try_create_file(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0660);
  if (descriptor < 0 && errno == EEXIST) return false;
  close(check_system_call(descriptor, "cannot create " + path.string()));
  return true;
}

// Returns false if `path` exists. It is left empty only on a file system without hard links.
bool try_reserve_path(const std::filesystem::path& path,
                      const std::filesystem::path& content_path) {
  return link(content_path.c_str(), path.c_str()) == 0 ||
         (errno != EEXIST && try_create_file(path));
}

// A file that cannot be read differs.
bool have_equal_content(const std::filesystem::path& first, const std::filesystem::path& second) {
  std::ifstream first_stream(first, std::ios::binary);
  std::ifstream second_stream(second, std::ios::binary);
  using Iterator = std::istreambuf_iterator<char>;
  try {
    return std::equal(Iterator(first_stream), Iterator(), Iterator(second_stream), Iterator());
  } catch (const std::ios_base::failure&) {
    return false;
  }
}

// A zombie has exited too, but only a pidfd shows that.
bool has_process_exited(pid_t process_id) {
  const FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!descriptor.is_open()) return kill(process_id, 0) != 0 && errno == ESRCH;
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

class FrameStore::Implementation {
 public:
  explicit Implementation(const FrameStoreOptions& options)
      : file(open_frame_buffer(options.data_directory / kFrameBufferName,
                               {options.slot_count, options.slot_bytes,
                                options.sender_count + options.spare_piece_count},
                               options.sender_count)),
        layout(file),
        is_sync_required(!file.is_on_tmpfs()),
        receiver_notifier(Notifier::create_pipe(options.data_directory / kReceiverNotifierName)),
        worker_notifier_(Notifier::create_pipe(options.data_directory / kWorkerNotifierName)),
        awaited_deliveries_(options.slot_count),
        loss_observer_(layout.slots) {
    check_invariant(file.try_lock(process_token_), "the process token is unique");
    if ((options.slot_bytes >= kMinPrefaultSlotBytes || options.prefaults_small_slots) &&
        !is_sync_required) {
      MappedFile::prefault_range(layout.region);
    }
    for (SlotIndex index = 0; index < options.slot_count; ++index) {
      offer_sequence_ = std::max(offer_sequence_, get_slot(index).offer_sequence.load());
      if (const auto stored = recover_slot(index)) {
        stored_slots.push_back(*stored);
      } else {
        clear_slot(index);
      }
    }
  }

  void seal_slot(SlotIndex index, FrameKey key, std::span<const PieceLocation> pieces) {
    clear_slot(index);
    SlotHeader& slot = get_slot(index);
    slot.offer_sequence.store(0);
    check_invariant(pieces.size() <= layout.dimensions.sender_count, "the pieces fit the table");
    const auto table = layout.get_table(index).first(pieces.size());
    std::ranges::transform(pieces, table.begin(), [](const PieceLocation& piece) {
      return PieceEntry{to_integer(piece.sender_id), piece.offset_bytes, piece.size_bytes,
                        piece.checksum};
    });
    std::ranges::sort(table, {}, &PieceEntry::sender_id);
    slot.seal_frame(make_frame_header(key.run_id, key.frame_id, table));
  }

  void sync_slot(SlotIndex index) const {
    if (!is_sync_required) return;
    sync_tracker_.run_sync([&] {
      file.sync_range(layout.get_payload(index));
      file.sync_range(file.get_bytes().first(file.get_offset(layout.region.data())));
    });
  }

  void offer_slot(SlotIndex index, bool is_possible_redelivery) {
    SlotHeader& slot = get_slot(index);
    check_invariant(!awaited_deliveries_[index], "the slot is neither offered nor held");
    const std::uint8_t delivery_count = std::min<std::uint8_t>(slot.load_delivery_count(), 254);
    slot.store_field(SlotField::kDeliveryCount, delivery_count);
    slot.offered_delivery_count.store(delivery_count + 1);
    slot.is_possible_redelivery.store(is_possible_redelivery || delivery_count > 0 ? 1 : 0);
    slot.acquisition_epoch.store(0);
    slot.abandonment_epoch.store(0);
    slot.consumer_epoch.store(0);
    slot.other_frame_count.store(0);
    slot.generation_abandonment_count.store(0);
    slot.worker_identity.store(0);
    slot.offer_sequence.store(++offer_sequence_);
    slot.offer_token.store(process_token_);
    awaited_deliveries_[index] = delivery_count + 1;
    worker_notifier_.send_signal();
  }

  bool withdraw_slot(SlotIndex index) {
    const bool is_locked = close_offer(index);
    auto& awaited = awaited_deliveries_[index];
    if (!awaited) return true;
    if (!is_locked && get_slot(index).load_delivery_count() < *awaited) {
      awaited.reset();
      return true;
    }
    awaited = 0;
    return false;
  }

  void clear_slot(SlotIndex index) {
    SlotHeader& slot = get_slot(index);
    check_invariant(!awaited_deliveries_[index], "the slot is neither offered nor held");
    slot.store_field(SlotField::kIsSealed, 0);
    loss_observer_.clear_slot(index);
  }

  std::filesystem::path quarantine_slot(SlotIndex index,
                                        const std::filesystem::path& directory) const {
    const FrameHeader header = get_slot(index).load_frame_header();
    const auto pieces = layout.read_pieces(index, header);
    if (!pieces) throw std::runtime_error(fmt::format("slot {} has a corrupt piece table", index));
    create_synced_directories(directory);
    const std::string stem = fmt::format("run-{}-frame-{}", header.run_id, header.frame_id);
    auto path = directory / (stem + ".tfb");
    // A receiver of another cluster may be writing a frame with the same ids.
    const auto temporary_path = directory / fmt::format("{}.{:x}.new", stem, file.get_file_id());
    remove(temporary_path);
    RecordingWriter writer(temporary_path);
    writer.write_frame({header.run_id, header.frame_id, *pieces});
    writer.sync_file();
    // The directory can outlive a cluster, whose successor uses the same run ids.
    for (int number = 2;
         !try_reserve_path(path, temporary_path) && !have_equal_content(path, temporary_path);
         ++number) {
      path = directory / fmt::format("{}-{}.tfb", stem, number);
    }
    rename(temporary_path, path);
    remove(temporary_path);  // The rename has no effect on two links to one file.
    sync_directory(directory);
    return path;
  }

  std::vector<SlotEvent> poll_events() {
    receiver_notifier.clear_signal();
    std::vector<SlotEvent> events;
    for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
      if (!has_delivery_ended(index)) continue;
      SlotHeader& slot = get_slot(index);
      slot.offer_token.store(0);
      awaited_deliveries_[index].reset();
      if (slot.is_released()) {
        loss_observer_.record_release(index);
        events.push_back({SlotEvent::Kind::kReleased, index});
        continue;
      }
      events.push_back({SlotEvent::Kind::kWorkerLost, index,
                        loss_observer_.record_loss(index, get_acquired_slot_mask())});
    }
    for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
      while (const auto survival = loss_observer_.take_survival(index)) {
        events.push_back({SlotEvent::Kind::kWorkerSurvived, index, {}, *survival});
      }
      const auto has_consumer = [&](std::uint32_t process_id) {
        return file.is_locked_elsewhere(get_consumer_lock_offset(process_id));
      };
      if (loss_observer_.take_stop(index, has_consumer)) {
        events.push_back({SlotEvent::Kind::kWorkerStopped, index});
      }
    }
    // A worker may have exited after it cleared the signal and before it acquired the slot.
    if (std::ranges::any_of(layout.slots, &SlotHeader::has_open_offer)) {
      worker_notifier_.send_signal();
    }
    return events;
  }

  WorkerStatus get_worker_status() const {
    WorkerStatus status{.has_unread_signal = worker_notifier_.wait_for_signal(0s)};
    bool has_waiting_frame = false;
    for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
      const SlotHeader& slot = get_slot(index);
      // A worker that is paused within an acquisition or a release keeps others from the offer.
      if (slot.has_open_offer() && !is_locked_by_worker(index)) {
        status.has_open_offer = true;
      } else if (awaited_deliveries_[index]) {
        status.held_slots.push_back({index, find_worker_process(index)});
      } else if (slot.is_sealed() && !slot.is_released()) {
        has_waiting_frame = true;
      }
    }
    status.is_absent = (status.has_open_offer || has_waiting_frame) &&
                       !file.is_locked_elsewhere(kClientLockOffset);
    return status;
  }

  bool has_deleted_file() const {
    return file.is_deleted() || receiver_notifier.is_deleted() || worker_notifier_.is_deleted();
  }

  SlotHeader& get_slot(SlotIndex index) const {
    check_invariant(index < layout.slots.size(), "slot_index is below slot_count");
    return layout.slots[index];
  }

  const MappedFile file;
  const FrameLayout layout;
  const bool is_sync_required;
  const Notifier receiver_notifier;
  std::vector<StoredSlot> stored_slots;
  std::vector<SlotIndex> damaged_slots;

 private:
  bool is_locked_by_worker(SlotIndex index) const {
    return file.is_locked_elsewhere(get_slot_lock_offset(index));
  }

  std::uint32_t find_worker_process(SlotIndex index) const {
    const std::uint32_t locking_id = file.find_locking_process(get_process_lock_offset(index));
    const std::uint64_t identity = get_slot(index).worker_identity.load();
    if (identity == 0 || identity >> 32 != process_identity_ >> 32) return locking_id;
    const auto stored_id = static_cast<std::uint32_t>(identity);
    if (stored_id == locking_id || !has_process_exited(static_cast<pid_t>(stored_id))) {
      return stored_id;
    }
    // Forked children keep the slot's lock, and the kernel may give stored_id to another process.
    get_slot(index).worker_identity.store(0);
    return locking_id;
  }

  // A worker locks the slot and then reads the offer. So if this returns false, no worker holds the
  // slot, and none can acquire it.
  bool close_offer(SlotIndex index) {
    get_slot(index).offer_token.exchange(0);
    return is_locked_by_worker(index);
  }

  // Replaces each damaged field by the value that can neither lose the frame nor hide a delivery.
  static bool repair_fields(SlotHeader& slot) {
    bool is_damaged = false;
    for (const auto& [field, safe_value] : {std::pair(SlotField::kIsSealed, 1),
                                            {SlotField::kDeliveryCount, 1},
                                            {SlotField::kIsReleased, 0},
                                            {SlotField::kLostWorkerCount, 0}}) {
      if (slot.decode_field(field)) continue;
      slot.store_field(field, safe_value);
      is_damaged = true;
    }
    return is_damaged;
  }

  std::optional<StoredSlot> recover_slot(SlotIndex index) {
    const bool is_locked = close_offer(index);
    SlotHeader& slot = get_slot(index);
    if (!is_locked && !slot.may_be_sealed()) return std::nullopt;
    const auto pieces = layout.read_pieces(index, slot.load_frame_header());
    const bool has_damaged_field = repair_fields(slot);
    const bool is_intact = pieces && (slot.is_released() || find_corrupt_piece(*pieces) == nullptr);
    if (has_damaged_field || !is_intact) damaged_slots.push_back(index);
    // A worker keeps its slot even if the frame is damaged: no view lists the key of run 0.
    StoredSlot stored{index,
                      is_intact ? slot.load_key() : FrameKey{},
                      StoredSlotState::kSealed,
                      slot.load_delivery_count(),
                      slot.load_field(SlotField::kLostWorkerCount),
                      slot.ambiguous_loss_count.load()};
    if (is_intact && slot.is_released()) {
      stored.state = StoredSlotState::kReleased;
    } else if (is_locked) {
      stored.state = StoredSlotState::kHeld;
      loss_observer_.record_inherited_delivery(index);
      awaited_deliveries_[index] = 0;
    }
    return is_intact || is_locked ? std::optional(stored) : std::nullopt;
  }

  SlotMask get_acquired_slot_mask() const {
    SlotMask mask = 0;
    for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
      const SlotHeader& slot = get_slot(index);
      const auto awaited = awaited_deliveries_[index];
      if (awaited && slot.load_delivery_count() >= *awaited && !slot.is_released()) {
        mask |= get_slot_bit(index);
      }
    }
    return mask;
  }

  bool has_delivery_ended(SlotIndex index) const {
    const SlotHeader& slot = get_slot(index);
    const auto awaited = awaited_deliveries_[index];
    return awaited && (slot.is_released() ||
                       (slot.load_delivery_count() >= *awaited && !is_locked_by_worker(index)));
  }

  const Notifier worker_notifier_;
  const std::int64_t process_token_ = generate_process_token();
  const std::uint64_t process_identity_ = read_process_identity();
  // For a slot that is offered or held: the delivery_count from which it counts as acquired.
  std::vector<std::optional<std::uint8_t>> awaited_deliveries_;
  LossObserver loss_observer_;
  std::uint64_t offer_sequence_ = 0;
  mutable SyncTracker sync_tracker_;
};

FrameStore::FrameStore(const FrameStoreOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
FrameStore::~FrameStore() = default;

const std::vector<StoredSlot>& FrameStore::get_stored_slots() const {
  return implementation_->stored_slots;
}
const std::vector<SlotIndex>& FrameStore::get_damaged_slots() const {
  return implementation_->damaged_slots;
}
std::uint32_t FrameStore::get_max_piece_count() const {
  return implementation_->layout.dimensions.sender_count;
}
std::span<std::uint8_t> FrameStore::get_slot_memory(SlotIndex slot_index) const {
  return implementation_->layout.get_payload(slot_index);
}
void FrameStore::seal_slot(SlotIndex slot_index, FrameKey key,
                           std::span<const PieceLocation> pieces) {
  implementation_->seal_slot(slot_index, key, pieces);
}
bool FrameStore::is_sync_required() const { return implementation_->is_sync_required; }
void FrameStore::sync_slot(SlotIndex slot_index) const { implementation_->sync_slot(slot_index); }
void FrameStore::offer_slot(SlotIndex slot_index, bool is_possible_redelivery) {
  implementation_->offer_slot(slot_index, is_possible_redelivery);
}
bool FrameStore::withdraw_slot(SlotIndex slot_index) {
  return implementation_->withdraw_slot(slot_index);
}
void FrameStore::clear_slot(SlotIndex slot_index) { implementation_->clear_slot(slot_index); }
std::filesystem::path FrameStore::quarantine_slot(SlotIndex slot_index,
                                                  const std::filesystem::path& directory) const {
  return implementation_->quarantine_slot(slot_index, directory);
}
std::optional<std::vector<PieceView>> FrameStore::find_frame(FrameKey key) const {
  const FrameLayout& layout = implementation_->layout;
  for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
    const SlotHeader& slot = layout.slots[index];
    // A release that was carried over from a replaced buffer has no pieces.
    if (slot.load_key() == key && slot.is_sealed() && slot.piece_count.load() > 0) {
      return layout.read_pieces(index, slot.load_frame_header());
    }
  }
  return std::nullopt;
}
bool FrameStore::is_slot_intact(SlotIndex slot_index) const {
  const auto pieces = implementation_->layout.read_pieces(
      slot_index, implementation_->get_slot(slot_index).load_frame_header());
  return pieces && find_corrupt_piece(*pieces) == nullptr;
}
WorkerStatus FrameStore::get_worker_status() const { return implementation_->get_worker_status(); }
bool FrameStore::has_deleted_file() const { return implementation_->has_deleted_file(); }
int FrameStore::get_event_descriptor() const {
  return implementation_->receiver_notifier.get_descriptor();
}
std::vector<SlotEvent> FrameStore::poll_events() { return implementation_->poll_events(); }

}  // namespace tfb
