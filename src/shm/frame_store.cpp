#include "shm/frame_store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/log.h"
#include "protocol/frame_digest.h"
#include "shm/delivery_table.h"
#include "shm/frame_file.h"
#include "shm/machine_clock.h"
#include "shm/notifier.h"
#include "shm/run_table_file.h"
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

}  // namespace

class FrameStore::Implementation {
 public:
  explicit Implementation(const FrameStoreOptions& options)
      : file(open_frame_buffer(
            options.data_directory / kFrameBufferName,
            {options.slot_count, options.slot_bytes,
             options.sender_count + options.spare_piece_count, options.buffer_bytes},
            options.sender_count)),
        layout(file),
        deliveries(file, layout),
        is_sync_required(!file.is_on_tmpfs()),
        receiver_notifier(Notifier::create_pipe(options.data_directory / kReceiverNotifierName)),
        worker_notifier_(Notifier::create_pipe(options.data_directory / kWorkerNotifierName)) {
    check_invariant(file.try_lock(process_token_), "the process token is unique");
    layout.offer_deadline->store(0);
    layout.redelivery_time_s->store(0);
    if ((std::max(options.slot_bytes, options.buffer_bytes) >= kMinPrefaultSlotBytes ||
         options.prefaults_small_slots) &&
        !is_sync_required) {
      MappedFile::prefault_range(layout.region);
    }
    for (SlotIndex index = 0; index < options.slot_count; ++index) {
      if (const auto stored = recover_slot(index)) {
        // The previous process may have exited before this sync, and a claim can save the copy.
        if (stored->state != StoredSlotState::kReleased && stored->delivery_count == 0)
          sync_slot(index);
        stored_slots.push_back(*stored);
        if (!stored->extent.is_empty()) used_extents_.emplace_back(index, stored->extent);
      } else {
        clear_slot(index);
      }
    }
  }

  void reserve_extent(SlotIndex index, Extent extent) {
    if (layout.dimensions.buffer_bytes == 0) return;
    check_invariant(!extent.is_empty() && Extent{0, layout.region.size()}.contains_extent(extent),
                    "an extent lies within buffer_bytes");
    for (const auto& [other_index, other] : used_extents_) {
      check_invariant(other_index != index && !other.overlaps_extent(extent),
                      "a frame is built in a slot and an extent that no other frame has");
    }
    used_extents_.emplace_back(index, extent);
  }

  // Within FrameLayout::get_payload.
  Extent get_extent(SlotIndex index) const {
    if (layout.dimensions.buffer_bytes == 0) return {0, layout.dimensions.slot_bytes};
    const auto entry = std::ranges::find(used_extents_, index, &UsedExtent::first);
    check_invariant(entry != used_extents_.end(), "the slot has an extent");
    return entry->second;
  }

  void seal_slot(SlotIndex index, FrameKey key, std::span<const PieceLocation> pieces) {
    SlotHeader& slot = get_slot(index);
    deliveries.set_waiting(index, true);
    slot.store_field(SlotField::kIsSealed, 0);
    slot.offer_sequence.store(0);
    check_invariant(pieces.size() <= layout.dimensions.sender_count, "the pieces fit the table");
    const auto table = layout.get_table(index).first(pieces.size());
    const Extent extent = get_extent(index);
    std::ranges::transform(pieces, table.begin(), [&](const PieceLocation& piece) {
      const Extent bytes{extent.offset_bytes + piece.offset_bytes, piece.size_bytes};
      check_invariant(extent.contains_extent(bytes), "a piece lies within its frame's extent");
      return PieceEntry{to_integer(piece.sender_id), bytes.offset_bytes, bytes.size_bytes,
                        piece.checksum};
    });
    std::ranges::sort(table, {}, &PieceEntry::sender_id);
    slot.seal_frame(make_frame_header(key.run_id, key.frame_id, table));
  }

  void sync_slot(SlotIndex index) const {
    if (!is_sync_required) return;
    sync_tracker_.run_sync([&] {
      const Extent extent = layout.read_extent(index);
      const std::uint64_t begin = extent.offset_bytes / kPageBytes * kPageBytes;
      file.sync_range(layout.region.subspan(begin, extent.get_end() - begin));
      file.sync_range(file.get_bytes().first(file.get_offset(layout.region.data())));
    });
  }

  void offer_slot(SlotIndex index, bool is_possible_redelivery) {
    deliveries.offer_slot(index, is_possible_redelivery, process_token_);
    worker_notifier_.send_signal();
  }

  void set_offer_deadline(TimePoint deadline) {
    if (std::exchange(offer_deadline_, deadline) == deadline) return;
    layout.offer_deadline->store(
        deadline == kNever
            ? 0
            : std::max(clock_.convert_to_machine_time(deadline).time_since_epoch(), 1ns).count());
    enforce_offer_deadline();
    signal_open_offers();
  }

  void set_redelivery_time(TimePoint time) const {
    const auto time_s = std::chrono::ceil<std::chrono::seconds>(
        clock_.convert_to_machine_time(time).time_since_epoch());
    layout.redelivery_time_s->store(static_cast<std::uint32_t>(std::max(time_s, 1s).count()));
  }

  void publish_runs(const RunTable& table) {
    unwritten_runs_ = encode_record(table);
    const std::uint64_t checksum = compute_checksum(unwritten_runs_);
    if (const auto cause = try_write_runs())
      log_warning("run_table_not_written", {{"cause", *cause}});
    layout.run_table_checksum->store(checksum);
    worker_notifier_.send_signal();
  }

  void clear_slot(SlotIndex index) {
    SlotHeader& slot = get_slot(index);
    deliveries.set_waiting(index, false);
    slot.store_field(SlotField::kIsSealed, 0);
    std::erase_if(used_extents_, [&](const UsedExtent& entry) { return entry.first == index; });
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
    enforce_offer_deadline();
    if (!unwritten_runs_.empty()) try_write_runs();
    std::vector<SlotEvent> events = deliveries.poll_events();
    // A worker may have exited after it cleared the signal and before it acquired the slot.
    signal_open_offers();
    return events;
  }

  std::optional<ProcessingInterval> find_processing_interval(SlotIndex index) const {
    const SlotHeader& slot = get_slot(index);
    const TimePoint release_time{Duration(slot.release_time.load())};
    const std::chrono::microseconds duration(slot.processing_time_us.load());
    if (!slot.is_released() || duration == 0s || release_time <= TimePoint{} ||
        release_time > clock_.get_machine_time()) {
      return std::nullopt;
    }
    return ProcessingInterval{release_time - duration, release_time};
  }

  WorkerStatus get_worker_status() {
    const bool has_unread_signal = worker_notifier_.wait_for_signal(0s);
    WorkerStatus status = deliveries.get_worker_status();
    status.has_unread_signal = has_unread_signal;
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
  DeliveryTable deliveries;
  const bool is_sync_required;
  const Notifier receiver_notifier;
  std::vector<StoredSlot> stored_slots;
  std::vector<SlotIndex> damaged_slots;

 private:
  using UsedExtent = std::pair<SlotIndex, Extent>;

  void signal_open_offers() {
    if (deliveries.has_open_offer()) worker_notifier_.send_signal();
  }

  // A client of release 0.3.0 ignores the deadline, but takes no offer whose token is not locked.
  void enforce_offer_deadline() {
    const bool is_expired =
        offer_deadline_ != kNever && std::chrono::steady_clock::now() >= offer_deadline_;
    if (std::exchange(is_offer_deadline_expired_, is_expired) == is_expired) return;
    if (is_expired) return file.unlock(process_token_);
    check_invariant(file.try_lock(process_token_), "the process token is unique");
  }

  // Returns the cause of a failure.
  std::optional<std::string> try_write_runs() {
    try {
      write_run_table(file.get_path().parent_path(), unwritten_runs_);
    } catch (const std::system_error& error) {
      return error.what();
    }
    unwritten_runs_.clear();
    return std::nullopt;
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
    const bool is_locked = deliveries.close_offer(index);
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
    if (is_intact) {
      const auto table = layout.get_table(index).first(pieces->size());
      stored.frame_digest = layout.read_digest(index, slot.load_frame_header());
      stored.frame_bytes = count_frame_bytes(table);
      stored.payload_bytes = count_payload_bytes(table);
    }
    if (is_intact && slot.is_released()) {
      stored.state = StoredSlotState::kReleased;
    } else if (is_locked) {
      stored.state = StoredSlotState::kHeld;
      deliveries.add_held_slot(index);
    } else {
      deliveries.set_waiting(index, true);
    }
    if (layout.dimensions.buffer_bytes != 0 && stored.state != StoredSlotState::kReleased) {
      stored.extent = layout.read_extent(index);
    }
    return is_intact || is_locked ? std::optional(stored) : std::nullopt;
  }

  const Notifier worker_notifier_;
  const std::int64_t process_token_ = generate_process_token();
  // Of the slots that are building or sealed. It is independent of the state machine's table.
  std::vector<UsedExtent> used_extents_;
  const MachineClock clock_;
  TimePoint offer_deadline_ = kNever;
  bool is_offer_deadline_expired_ = false;
  Bytes unwritten_runs_;  // An encoded RunTable.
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
  const Extent extent = implementation_->get_extent(slot_index);
  return implementation_->layout.get_payload(slot_index)
      .subspan(extent.offset_bytes, extent.size_bytes);
}
void FrameStore::reserve_extent(SlotIndex slot_index, Extent extent) {
  implementation_->reserve_extent(slot_index, extent);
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
  return implementation_->deliveries.withdraw_slot(slot_index);
}
void FrameStore::set_redelivery_time(TimePoint time) { implementation_->set_redelivery_time(time); }
void FrameStore::set_offer_deadline(TimePoint deadline) {
  implementation_->set_offer_deadline(deadline);
}
void FrameStore::publish_runs(const RunTable& table) { implementation_->publish_runs(table); }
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
WorkerStatus FrameStore::get_worker_status() { return implementation_->get_worker_status(); }
bool FrameStore::has_deleted_file() const { return implementation_->has_deleted_file(); }
int FrameStore::get_event_descriptor() const {
  return implementation_->receiver_notifier.get_descriptor();
}
std::optional<ProcessingInterval> FrameStore::find_processing_interval(SlotIndex slot_index) const {
  return implementation_->find_processing_interval(slot_index);
}

std::vector<SlotEvent> FrameStore::poll_events() { return implementation_->poll_events(); }

}  // namespace tfb
