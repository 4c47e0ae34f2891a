#include "shm/piece_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "base/chunked_vector.h"
#include "base/prefetch.h"
#include "shm/machine_clock.h"
#include "shm/mapping_limiter.h"
#include "shm/notifier.h"
#include "shm/piece_file.h"
#include "shm/producer_clock.h"
#include "shm/state_file.h"

namespace tfb {

namespace {

static_assert(kMaxSenderStateBytes <= StateFile::kMaxStateBytes);

// The private copy of a descriptor.
struct Piece final : ChecksumRecord {
  using Segments = boost::container::small_vector<ByteView, 2>;

  Piece(const PieceDescriptor& shared_descriptor, PieceRecord& piece_record,
        std::atomic<bool>& shared_mismatch_flag)
      : descriptor(shared_descriptor),
        record(piece_record),
        has_any_mismatch(shared_mismatch_flag) {}

  // A restarted producer reuses the memory of a damaged descriptor, after it has marked that.
  bool may_be_reused() const {
    return descriptor.kind.load() >= DescriptorKind::kDamaged ||
           descriptor.sequence.load() != sequence;
  }

  std::uint64_t record_checksum(std::uint64_t computed_checksum) override {
    if (supplied_checksum && supplied_checksum != computed_checksum) {
      return report_mismatch(*supplied_checksum);
    }
    if (checksum == PieceRecord::kNoChecksum && may_be_reused()) {
      checksum = PieceRecord::kCorruptPayload;
      record.payload_checksum.store(PieceRecord::kCorruptPayload);
    }
    std::uint64_t first_checksum = PieceRecord::kNoChecksum;
    if (checksum.compare_exchange_strong(first_checksum, computed_checksum) ||
        first_checksum == computed_checksum) {
      record.payload_checksum.store(computed_checksum);
      return computed_checksum;
    }
    return report_mismatch(first_checksum);
  }

  std::optional<std::uint64_t> take_supplied_checksum() override {
    return std::exchange(is_supplied_checksum_taken, true) ? std::nullopt : supplied_checksum;
  }

  std::uint64_t report_mismatch(std::uint64_t expected_checksum) {
    has_mismatch = true;
    has_any_mismatch = true;
    return expected_checksum;
  }

  const PieceDescriptor& descriptor;
  PieceRecord& record;
  std::atomic<bool>& has_any_mismatch;
  PieceHandle handle{};  // A serial number above the descriptor index; 0 if not held.
  std::uint64_t sequence = 0;
  FrameKey key;
  std::atomic<std::uint64_t> checksum;
  std::optional<std::uint64_t> supplied_checksum;
  bool is_supplied_checksum_taken = false;
  bool is_checksum_inherited = false;  // From an earlier process.
  std::atomic<bool> has_mismatch;
  bool may_be_mapped = false;
  std::uint64_t next_sequence = 0;  // Of a publication that reused the descriptor meanwhile.
  std::optional<Outcome> outcome;
  RunUid quarantine_run_uid{};
  Segments segments;
};

void lock_as_only_sender(const MappedFile& file) {
  const TimePoint deadline = get_deadline_after(kPredecessorLockTimeout);
  while (!file.try_lock(kSenderLockOffset)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error("another sender process uses " + file.get_path().string());
    }
    std::this_thread::sleep_for(kLockRetryPeriod);
  }
}

}  // namespace

class PieceStore::Implementation {
 public:
  explicit Implementation(const PieceStoreOptions& options)
      : state_file(options.data_directory / StateFile::kName),
        notifier_(Notifier::create_pipe(options.data_directory / kProducerNotifierName)),
        file_(open_piece_buffer(options.data_directory / kPieceBufferName,
                                {options.region_bytes, options.descriptor_count})),
        layout_(file_),
        producer_clock_(*layout_.clock),
        mapping_limiter_(layout_.region),
        event_count_(layout_.sender->event_count.load()) {
    lock_as_only_sender(file_);
    // The state file is as old as a buffer that had to be replaced.
    const bool is_buffer_new = event_count_ == 0;
    const std::uint64_t state_version = layout_.state_version->load();
    if (is_buffer_new || state_version > state_file.get_version()) {
      layout_.is_state_outdated->store(1);
    }
    may_have_lost_state = layout_.is_state_outdated->load() != 0 || state_file.load_state().empty();
    if (is_buffer_new) producer_clock_.record_poll(clock_.get_machine_time());
    layout_.state_version->store(state_file.get_version());
    layout_.sender->file_id.store(file_.get_file_id());
    layout_.last_file_id->store(file_.get_file_id());
    layout_.sender->begin_generation();
    scan_descriptors(layout_.producer->publish_count.load());
    // The last process may have ended between a result and its event: make the producer scan.
    event_count_ += layout_.event_ring.size();
    layout_.sender->event_count.store(event_count_);
    notifier_.send_signal();
  }

  ~Implementation() {
    if (is_restored_) return;  // An access to a freed page would need space again.
    layout_.sender->file_id.store(0);
    notify_producer();
  }

  std::optional<PublishedPiece> poll_piece(TimePoint now) {
    const std::uint64_t publish_count = layout_.producer->publish_count.load();
    const std::uint64_t ring_size = layout_.publish_ring.size();
    if (publish_count - read_count_ > ring_size) {
      ++invalid_descriptor_count;
      scan_descriptors(publish_count);
    }
    // The caller's time may be from before the publication.
    if (std::exchange(timed_count_, publish_count) != publish_count || !scanned_pieces_.empty())
      read_time_ = clock_.get_machine_time();
    while (!scanned_pieces_.empty()) {
      const Publication publication = scanned_pieces_.back();
      scanned_pieces_.pop_back();
      if (auto piece = read_piece(publication, /*is_recovered=*/true)) return piece;
    }
    prefetch_publications(publish_count);
    while (read_count_ != publish_count) {
      const std::uint32_t index = layout_.publish_ring[read_count_++ % ring_size].load();
      if (index < ring_size && layout_.descriptors[index].sequence.load() == read_count_) {
        if (auto piece = read_piece({read_count_, index}, /*is_recovered=*/false)) return piece;
      }
      if (read_count_ > max_scanned_sequence_) ++invalid_descriptor_count;
    }
    producer_clock_.record_poll(clock_.convert_to_machine_time(now));
    return std::nullopt;
  }

  std::optional<LastFrame> find_last_frame() const {
    return layout_.producer->last_frame.load_declaration();
  }

  std::optional<OverflowRange> poll_overflow_range() {
    const std::uint64_t range_count = layout_.producer->overflow_count.load();
    std::uint64_t position = layout_.sender->overflow_position.load();
    std::uint64_t read_count = layout_.sender->overflow_frame_count.load();
    // The producer may be overwriting the oldest entry. Lost ranges are dropped as missing_piece.
    if (range_count - position >= kOverflowRingSize) {
      position = range_count - std::min(range_count, kOverflowRingSize - 1);
      read_count = 0;
    }
    for (; position < range_count; ++position, read_count = 0) {
      const auto& entry = layout_.producer->overflow_ranges[position % kOverflowRingSize];
      const FrameId first = entry.first_frame_id.load();
      const std::uint64_t frame_count = entry.frame_count.load();
      if (frame_count <= read_count || frame_count > UINT64_MAX - first ||
          layout_.overflow_checksums[position % kOverflowRingSize].load() !=
              entry.get_expected_checksum(frame_count)) {
        continue;
      }
      layout_.sender->overflow_frame_count.store(frame_count);
      layout_.sender->overflow_position.store(position);
      return OverflowRange{entry.run_id.load(), {first + read_count, first + frame_count - 1}};
    }
    return std::nullopt;
  }

  std::span<const ByteView> get_segments(PieceHandle handle) {
    Piece& piece = pieces_[get_index(handle)];
    piece.may_be_mapped = true;
    prefetch_object(piece.descriptor);  // For record_checksum.
    return {piece.segments.data(), piece.segments.size()};
  }

  const MappedFile& get_file() const { return file_; }
  ChecksumRecord& get_checksum_record(PieceHandle handle) { return pieces_[get_index(handle)]; }

  std::optional<std::uint64_t> find_checksum(PieceHandle handle) {
    Piece& piece = pieces_[get_index(handle)];
    const std::uint64_t checksum = piece.checksum;
    if (checksum == PieceRecord::kNoChecksum || checksum == PieceRecord::kCorruptPayload) return {};
    if (!piece.supplied_checksum && !piece.is_checksum_inherited) return checksum;
    Checksum computed_checksum;
    for (const ByteView segment : piece.segments) computed_checksum.add_bytes(segment);
    mapping_limiter_.record_read(piece.segments);
    return computed_checksum.get_value() == checksum ? std::optional(checksum) : std::nullopt;
  }

  void prefetch_piece(PieceHandle handle) const {
    const std::uint32_t index = get_descriptor_index(handle);
    prefetch_object(pieces_[index]);
    prefetch_object(layout_.records[index]);
    prefetch_object(layout_.results[index]);
  }

  void record_run_id(PieceHandle handle, RunId run_id) {
    Piece& piece = pieces_[get_index(handle)];
    if (std::exchange(piece.key.run_id, run_id) == run_id) return;
    piece.record.run_id.store(run_id);
    piece.record.id_checksum.store(piece.record.get_expected_id_checksum());
  }

  void set_quarantine_run_uid(PieceHandle handle, RunUid run_uid) {
    Piece& piece = pieces_[get_index(handle)];
    piece.quarantine_run_uid = run_uid;
    piece.record.quarantine_run_uid.store(to_integer(run_uid));
    piece.record.id_checksum.store(piece.record.get_expected_id_checksum());
  }

  const Piece& get_piece(PieceHandle handle) const { return pieces_[get_index(handle)]; }

  std::vector<FrameKey> take_corrupt_pieces() {
    std::vector<FrameKey> keys;
    if (!has_any_mismatch_.exchange(false)) return keys;
    for (std::size_t index = 0; index < pieces_.size(); ++index) {
      Piece& piece = pieces_[index];
      if (piece.handle == PieceHandle{} || !piece.has_mismatch.exchange(false)) continue;
      keys.push_back(piece.key);
    }
    return keys;
  }

  void report_outcome(PieceHandle handle, Outcome outcome) {
    const std::uint32_t index = get_index(handle);
    Piece& piece = pieces_[index];
    record_read(piece);
    if (piece.outcome) return;
    piece.outcome = outcome;
    write_result(index, piece.sequence, {outcome});
  }

  void release_piece(PieceHandle handle) {
    const std::uint32_t index = get_index(handle);
    Piece& piece = pieces_[index];
    check_invariant(piece.outcome.has_value(), "a piece has an outcome before its release");
    write_result(index, piece.sequence, {piece.outcome, /*is_released=*/true});
    record_read(piece);
    held_segment_count_ -= piece.segments.size();
    piece.handle = {};
    piece.segments.clear();
    if (piece.segments.capacity() > kSegmentsPerDescriptor) piece.segments.shrink_to_fit();
    const std::uint64_t next_sequence = std::exchange(piece.next_sequence, 0);
    if (next_sequence != 0 && next_sequence == piece.descriptor.sequence.load()) {
      scanned_pieces_.push_back({next_sequence, index});
    }
  }

  void announce_run(const RunInfo& run, SenderId sender_id) {
    const std::uint64_t version = layout_.sender->run_version.load() + 1;
    SharedRun& shared = layout_.sender->runs[version % 2];
    shared.run_id.store(run.run_id);
    shared.first_frame_id.store(run.first_frame_id);
    shared.end_frame_id.store(run.end_frame_id.value_or(0));
    shared.has_end_frame_id.store(run.end_frame_id ? 1 : 0);
    const bool is_member = std::ranges::binary_search(run.senders, sender_id);
    shared.is_active.store(is_member && run.state != RunState::kStopped ? 1 : 0);
    layout_.sender->run_checksums[version % 2].store(shared.get_expected_checksum(version));
    layout_.sender->run_version.store(version);
    has_unsignalled_events_ = true;
  }

  void notify_producer() {
    if (!std::exchange(has_unsignalled_events_, false)) return;
    if (layout_.producer->is_waiting.exchange(0) != 0) notifier_.send_signal();
  }

  void store_state(ByteView state) {
    layout_.state_version->store(state_file.get_version() +
                                 1);  // First, so that it is never behind.
    state_file.store_state(state);
    layout_.is_state_outdated->store(0);
  }

  bool has_deleted_files() const {
    return file_.is_deleted() || state_file.is_deleted() || notifier_.is_deleted();
  }

  void restore_deleted_files() {
    if (file_.is_deleted()) announce_replacement(file_);
    notifier_.send_signal();
    if (find_unreleased_pieces(layout_).empty()) return write_missing_files();
    repeat_restoration_step([this] { write_missing_files(); });
  }

  // A file that has taken the name of a deleted one may belong to another process.
  void write_missing_files() {
    const std::filesystem::path directory = file_.get_path().parent_path();
    create_synced_directories(directory);
    if (!exists(directory / StateFile::kName)) {
      StateFile(directory / StateFile::kName).store_state(state_file.load_state());
    }
    if (exists(file_.get_path())) return;
    is_restored_ = true;
    restore_piece_buffer(file_);
  }

  bool prepare_restoration() {
    if (file_.is_deleted() && !layout_.sender->is_being_replaced()) {
      announce_replacement(file_);
      notifier_.send_signal();
    }
    return exists(file_.get_path()) || !is_restoration_blocked(file_);
  }

  StateFile state_file;
  bool may_have_lost_state = false;
  std::uint64_t invalid_descriptor_count = 0;

 private:
  bool is_held(std::uint32_t index) const {
    return index < pieces_.size() && pieces_[index].handle != PieceHandle{};
  }

  std::uint32_t get_index(PieceHandle handle) const {
    const std::uint32_t index = get_descriptor_index(handle);
    check_invariant(is_held(index) && pieces_[index].handle == handle, "the piece is held");
    return index;
  }

  void record_read(Piece& piece) {
    if (std::exchange(piece.may_be_mapped, false)) mapping_limiter_.record_read(piece.segments);
  }

  void prefetch_publications(std::uint64_t publish_count) {
    constexpr std::uint64_t kDistance = 16;
    const std::uint64_t end_count = std::min(publish_count, read_count_ + kDistance);
    for (auto count = std::max(prefetched_count_, read_count_); count < end_count; ++count) {
      const std::uint32_t index = layout_.publish_ring[count % layout_.publish_ring.size()].load();
      if (index >= pieces_.size()) continue;
      prefetch_object(layout_.descriptors[index]);
      prefetch_piece(PieceHandle{index});
    }
    prefetched_count_ = end_count;
  }

  void scan_descriptors(std::uint64_t publish_count) {
    read_count_ = publish_count;
    scanned_pieces_ = find_unreleased_pieces(layout_);
    max_scanned_sequence_ = scanned_pieces_.empty() ? 0 : scanned_pieces_.front().sequence;
  }

  // Returns nullopt if the piece is held already, or needs no decision.
  std::optional<PublishedPiece> read_piece(Publication publication, bool is_recovered) {
    const auto [sequence, index] = publication;
    if (is_held(index)) {
      if (sequence > pieces_[index].sequence) pieces_[index].next_sequence = sequence;
      return std::nullopt;
    }
    const auto result = layout_.read_result(index, sequence);
    const PieceRecord& record = layout_.records[index];
    const RunUid quarantine_run_uid{result && record.get_verified_sequence() == sequence
                                        ? record.quarantine_run_uid.load()
                                        : 0};
    const bool is_unsaved = result && result->outcome.value_or(Outcome::kSaved) != Outcome::kSaved;
    if (result && (result->is_released || (is_unsaved && quarantine_run_uid == RunUid{}))) {
      // Its frame must not be built now: the producer may have seen the outcome.
      write_result(index, sequence, {result->outcome, /*is_released=*/true});
      return std::nullopt;
    }
    while (index >= pieces_.size()) {
      pieces_.emplace_back(layout_.descriptors[pieces_.size()], layout_.records[pieces_.size()],
                           has_any_mismatch_);
    }
    Piece& piece = pieces_[index];
    piece.handle = PieceHandle{++serial_number_ << kDescriptorIndexBits | index};
    piece.sequence = sequence;
    piece.quarantine_run_uid = quarantine_run_uid;
    piece.outcome = result ? result->outcome : std::nullopt;
    piece.checksum = result ? piece.record.payload_checksum.load() : PieceRecord::kNoChecksum;
    piece.is_checksum_inherited = piece.checksum != PieceRecord::kNoChecksum;
    piece.has_mismatch = false;

    const PieceDescriptor& descriptor = layout_.descriptors[index];
    PublishedPiece published = identify_piece(descriptor, piece);
    const auto kind = may_be_overwritten(index) ? std::nullopt : copy_segments(descriptor, piece);
    if (!kind) {
      ++invalid_descriptor_count;
      piece.segments = {};
      piece.checksum = PieceRecord::kCorruptPayload;
    }
    published.kind = kind.value_or(PieceKind::kSkipped);
    published.is_recovered = is_recovered;
    published.is_corrupt = !kind;
    published.sequence = sequence;
    published.is_checksum_missing = piece.checksum == PieceRecord::kNoChecksum;
    for (const ByteView segment : piece.segments) published.size_bytes += segment.size();
    published.segment_count = static_cast<std::uint32_t>(piece.segments.size());
    if (descriptor.kind.load() == DescriptorKind::kLoan)
      published.loan_bytes = get_loan_bytes(published.size_bytes);
    held_segment_count_ += piece.segments.size();
    piece.key = published.key;
    write_record(index, published.publish_time);
    return published;
  }

  // The run id is 0 if neither the record nor the descriptor has an intact id.
  PublishedPiece identify_piece(const PieceDescriptor& descriptor, const Piece& piece) {
    const TimePoint now = read_time_;
    PublishedPiece published{.handle = piece.handle, .publish_time = now};
    if (piece.record.get_verified_sequence() == piece.sequence) {
      published.key = {piece.record.run_id.load(), piece.record.frame_id.load()};
      published.publish_time =
          std::clamp(TimePoint(Duration(piece.record.publish_time_ns.load())), TimePoint{}, now);
    } else if (descriptor.has_intact_id()) {
      published.key = {descriptor.run_id.load(), std::min(descriptor.frame_id.load(), kMaxFrameId)};
      published.publish_time =
          producer_clock_.convert_timestamp(descriptor.publish_time_ns.load(), now);
    }
    // A piece of another boot has the time 0, but may precede anything that happened before this
    // one.
    published.publish_time = published.publish_time == TimePoint{}
                                 ? kLongAgo
                                 : clock_.convert_to_own_time(published.publish_time);
    return published;
  }

  // True in a copy of the file during which the piece was released.
  bool may_be_overwritten(std::uint32_t index) const {
    const Piece& piece = pieces_[index];
    return piece.checksum == PieceRecord::kCorruptPayload ||
           piece.record.get_verified_sequence() > piece.sequence;
  }

  // Returns nullopt if the descriptor is invalid or damaged.
  std::optional<PieceKind> copy_segments(const PieceDescriptor& descriptor, Piece& piece) const {
    const DescriptorKind kind = descriptor.kind.load();
    std::uint64_t total_bytes = 0;
    const auto add_segment = [&](std::uint32_t, std::uint64_t offset, std::uint64_t size_bytes) {
      if (size_bytes > 0) piece.segments.emplace_back(layout_.region.subspan(offset, size_bytes));
      total_bytes += size_bytes;
    };
    const auto verified = layout_.verify_segments(descriptor, kind, add_segment);
    if (!descriptor.has_intact_id() || !verified ||
        held_segment_count_ + piece.segments.size() > layout_.segments.size() ||
        total_bytes > kMaxPieceBytes) {
      return std::nullopt;
    }
    piece.supplied_checksum = verified->supplied_checksum;
    piece.is_supplied_checksum_taken = false;
    if (kind == DescriptorKind::kSkipped) return PieceKind::kSkipped;
    return kind == DescriptorKind::kOverflow ? PieceKind::kOverflow : PieceKind::kData;
  }

  // The result is the commit point: it ties the payload checksum to the sequence number.
  void write_record(std::uint32_t index, TimePoint publish_time) {
    const Piece& piece = pieces_[index];
    piece.record.payload_checksum.store(piece.checksum);
    layout_.write_result(index, piece.sequence, {piece.outcome});
    if (piece.key.run_id == 0) return;
    piece.record.sequence.store(piece.sequence);
    piece.record.run_id.store(piece.key.run_id);
    piece.record.frame_id.store(piece.key.frame_id);
    piece.record.quarantine_run_uid.store(to_integer(piece.quarantine_run_uid));
    piece.record.publish_time_ns.store(
        clock_.convert_to_machine_time(publish_time).time_since_epoch() / 1ns);
    piece.record.id_checksum.store(piece.record.get_expected_id_checksum());
  }

  void write_result(std::uint32_t index, std::uint64_t sequence, PieceResult result) {
    layout_.write_result(index, sequence, result);
    layout_.event_ring[event_count_ % layout_.event_ring.size()].store(index);
    layout_.sender->event_count.store(++event_count_);
    has_unsignalled_events_ = true;
  }

  Notifier notifier_;
  MappedFile file_;
  PieceLayout layout_;
  MachineClock clock_;
  ProducerClock producer_clock_;
  MappingLimiter mapping_limiter_;
  std::atomic<bool> has_any_mismatch_;
  bool is_restored_ = false;  // The content of file_ is in a new file.
  // By descriptor index; grows to the highest one in use, without moving the segments.
  ChunkedVector<Piece> pieces_;
  std::vector<Publication> scanned_pieces_;
  std::uint64_t max_scanned_sequence_ = 0;  // A scan can be ahead of publish_ring.
  std::uint64_t read_count_ = 0;            // Entries of publish_ring that are read or scanned.
  std::uint64_t prefetched_count_ = 0;
  std::uint64_t timed_count_ = 0;  // These entries were published before read_time_.
  TimePoint read_time_;            // A machine time.
  std::uint64_t event_count_;
  std::uint64_t serial_number_ = 0;
  std::uint64_t held_segment_count_ = 0;
  bool has_unsignalled_events_ = false;
};

PieceStore::PieceStore(const PieceStoreOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
PieceStore::~PieceStore() = default;

std::optional<PublishedPiece> PieceStore::poll_piece(TimePoint now) {
  return implementation_->poll_piece(now);
}
std::optional<LastFrame> PieceStore::find_last_frame() const {
  return implementation_->find_last_frame();
}

std::optional<OverflowRange> PieceStore::poll_overflow_range() {
  return implementation_->poll_overflow_range();
}
std::span<const ByteView> PieceStore::get_segments(PieceHandle piece) const {
  return implementation_->get_segments(piece);
}
const MappedFile& PieceStore::get_file() const { return implementation_->get_file(); }

ChecksumRecord& PieceStore::get_checksum_record(PieceHandle piece) {
  return implementation_->get_checksum_record(piece);
}
std::optional<std::uint64_t> PieceStore::find_checksum(PieceHandle piece) const {
  return implementation_->find_checksum(piece);
}
void PieceStore::prefetch_piece(PieceHandle piece) const { implementation_->prefetch_piece(piece); }
void PieceStore::record_run_id(PieceHandle piece, RunId run_id) {
  implementation_->record_run_id(piece, run_id);
}
std::vector<FrameKey> PieceStore::take_corrupt_pieces() {
  return implementation_->take_corrupt_pieces();
}
void PieceStore::set_quarantine_run_uid(PieceHandle piece, RunUid run_uid) {
  implementation_->set_quarantine_run_uid(piece, run_uid);
}
RunUid PieceStore::get_quarantine_run_uid(PieceHandle piece) const {
  return implementation_->get_piece(piece).quarantine_run_uid;
}
bool PieceStore::has_outcome(PieceHandle piece) const {
  return implementation_->get_piece(piece).outcome.has_value();
}
void PieceStore::report_outcome(PieceHandle piece, Outcome outcome) {
  implementation_->report_outcome(piece, outcome);
}
void PieceStore::release_piece(PieceHandle piece) { implementation_->release_piece(piece); }
void PieceStore::announce_run(const RunInfo& run, SenderId sender_id) {
  implementation_->announce_run(run, sender_id);
}
void PieceStore::notify_producer() { implementation_->notify_producer(); }
void PieceStore::store_state(ByteView state) { implementation_->store_state(state); }
Bytes PieceStore::load_state() const { return implementation_->state_file.load_state(); }
bool PieceStore::may_have_lost_state() const { return implementation_->may_have_lost_state; }
bool PieceStore::has_producer() const {
  return get_file().is_locked_elsewhere(kProducerLockOffset);
}

bool PieceStore::has_deleted_files() const { return implementation_->has_deleted_files(); }
bool PieceStore::prepare_restoration() { return implementation_->prepare_restoration(); }
void PieceStore::restore_deleted_files() { implementation_->restore_deleted_files(); }
std::uint64_t PieceStore::get_invalid_descriptor_count() const {
  return implementation_->invalid_descriptor_count;
}

}  // namespace tfb
