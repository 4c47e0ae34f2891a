#include "tfb/piece_producer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/cancellation_guard.h"
#include "client/deletion_watcher.h"
#include "client/descriptor_table.h"
#include "client/loan_allocator.h"
#include "protocol/ids.h"
#include "shm/notifier.h"
#include "shm/piece_file.h"

namespace tfb {

namespace {

// A running sender has validated its buffer. A client's container may have another boot id, or
// none.
bool is_buffer_usable(const MappedFile& file) {
  try {
    return (file.is_locked_elsewhere(kSenderLockOffset) || has_valid_payloads(file)) &&
           !PieceLayout(file).sender->is_being_replaced();
  } catch (const std::system_error&) {
    return false;
  }
}

MappedFile open_as_only_producer(const std::filesystem::path& data_directory, Duration timeout) {
  TimePoint deadline = kNever;
  while (true) {
    MappedFile file = wait_for_buffer(data_directory / kPieceBufferName, kPieceBufferFormat, O_RDWR,
                                      timeout, is_buffer_usable);
    if (file.try_lock(kProducerLockOffset)) {
      const PieceLayout layout(file);
      file.allow_writes(file.get_offset(layout.producer), file.get_offset(layout.clock));
      return file;
    }
    deadline = std::min(deadline, get_deadline_after(std::min(timeout, kPredecessorLockTimeout)));
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error("another producer has opened " + file.get_path().string());
    }
    std::this_thread::sleep_for(kLockRetryPeriod);
  }
}

void check_frame_id(const char* name, FrameId frame_id) {
  if (frame_id <= kMaxFrameId) return;
  throw std::invalid_argument(
      fmt::format("{}={} is out of range: expected 0 to {}", name, frame_id, kMaxFrameId));
}

void check_segments(const PieceLayout& layout, std::span<const Segment> segments) {
  if (segments.size() > PieceProducer::kMaxSegmentCount) {
    throw std::invalid_argument(fmt::format("segment_count={} is out of range: expected 0 to {}",
                                            segments.size(), PieceProducer::kMaxSegmentCount));
  }
  for (const Segment& segment : segments) {
    if (layout.contains_range(segment.offset_bytes, segment.size_bytes)) continue;
    throw std::invalid_argument(
        fmt::format("the segment with offset_bytes={} and size_bytes={} exceeds region_bytes={}",
                    segment.offset_bytes, segment.size_bytes, layout.region.size()));
  }
}

RunAnnouncement read_announcement(const SenderState& sender) {
  while (true) {
    const std::uint64_t version = sender.run_version.load();
    const SharedRun& shared = sender.runs[version % 2];
    RunAnnouncement run{.run_id = shared.run_id.load(),
                        .first_frame_id = shared.first_frame_id.load(),
                        .is_active = shared.is_active.load() != 0};
    if (shared.has_end_frame_id.load() != 0) run.end_frame_id = shared.end_frame_id.load();
    const bool is_intact =
        sender.run_checksums[version % 2].load() == shared.get_expected_checksum(version);
    if (sender.run_version.load() == version) return is_intact ? run : RunAnnouncement{};
  }
}

// Of the buffer that now has `path`. It is empty if there is none.
RunAnnouncement read_successor_announcement(const std::filesystem::path& path) {
  const CancellationGuard guard;
  try {
    const MappedFile file(path, O_RDONLY, PROT_READ);
    check_buffer_format(file, kPieceBufferFormat);
    return read_announcement(*PieceLayout(file).sender);
  } catch (const std::runtime_error&) {
    return {};
  }
}

// While it exists, a sender that replaces the buffer waits before it reads the descriptors. So a
// change is either carried over to the new buffer, or follows is_being_replaced and is not made.
class UpdateGuard {
 public:
  explicit UpdateGuard(ProducerState& state) : state_(state) { state_.is_updating.exchange(1); }
  UpdateGuard(const UpdateGuard&) = delete;
  UpdateGuard& operator=(const UpdateGuard&) = delete;
  ~UpdateGuard() { state_.is_updating.store(0); }

 private:
  ProducerState& state_;
};

}  // namespace

class PieceProducer::Implementation {
 public:
  Implementation(const std::filesystem::path& data_directory, Duration timeout)
      : file(open_as_only_producer(data_directory, timeout)),
        layout(file),
        notifier(Notifier::open_pipe(data_directory / kProducerNotifierName, timeout)),
        table(layout),
        allocator(layout.region.size()),
        watcher({{file.get_path(), file.get_descriptor()},
                 {notifier.get_path(), notifier.get_descriptor()}},
                [this] { notifier.send_signal(); }) {
    layout.producer->is_updating.store(0);
    for (const auto& [piece, kind, index, needs_memory] : table.get_entries()) {
      if (!needs_memory) continue;
      if (kind == DescriptorKind::kSegments && !piece.segments.empty()) ++segmented_piece_count;
      if (kind != DescriptorKind::kLoan) continue;
      if (piece.segments.size() != 1) {
        throw std::runtime_error(file.get_path().string() + " has a corrupt loan descriptor");
      }
      // Loans that were released during a copy overlap if that was written back into this file.
      if (!allocator.reserve_range(piece.segments[0].offset_bytes, piece.segments[0].size_bytes)) {
        table.discard_payload(index);
      }
    }
  }

  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  // A forked child would keep the locks, and the space of a replaced buffer.
  ~Implementation() {
    if (!owner.is_current()) return;
    free_unused_region(file);
    for (const auto offset : {kProducerLockOffset, kClientLockOffset}) file.unlock(offset);
  }

  PublishResult publish_descriptor(PieceId id, DescriptorKind kind,
                                   std::span<const Segment> segments,
                                   std::optional<std::uint64_t> checksum = std::nullopt) {
    check_frame_id("frame_id", id.frame_id);
    owner.check_is_current("publish");
    if (watcher.has_found_deletion()) check_files();  // The guard's page may have been freed.
    const UpdateGuard guard(*layout.producer);
    check_files_if_asked();
    layout.producer->last_frame.record_piece({id.run_id, id.frame_id});
    return table.publish_descriptor(id, kind, segments, checksum);
  }

  // A sender may free the pages of a deleted file. On a full file system, their mapping then raises
  // SIGBUS, whereas pread returns zeros.
  template <typename Result>
  Result visit_sender_state(Result (*visit)(const SenderState&)) const {
    if (!watcher.has_found_deletion()) return visit(*layout.sender);
    const CancellationGuard guard;
    SenderState copy;
    const auto offset = static_cast<off_t>(file.get_offset(layout.sender));
    const bool is_freed =
        pread(file.get_descriptor(), &copy, sizeof(copy), offset) != sizeof(copy) ||
        copy.file_generation.load() == 0;
    if (is_freed) copy.file_generation.store(SenderState::kReplacementMark);
    return visit(copy);
  }

  bool is_being_replaced() const {
    return visit_sender_state(
        +[](const SenderState& sender) { return sender.is_being_replaced(); });
  }

  void check_files() const {
    // A sender that has the file open writes it again, and announces that before it closes it.
    if (file.is_deleted() && !file.is_locked_elsewhere(kSenderLockOffset) && !is_being_replaced()) {
      throw std::runtime_error(fmt::format(
          "{} was deleted or replaced while no sender was running: open it again. Its {} "
          "unreleased pieces are lost, unless the file was moved",
          file.get_path().string(), find_unreleased_pieces(layout).size()));
    }
    check_buffer_is_current(file);
    if (is_being_replaced()) {
      throw std::runtime_error(
          fmt::format("{} is being deleted or replaced: open it again", file.get_path().string()));
    }
    if (!notifier.is_deleted()) return;
    throw std::runtime_error(fmt::format("{} was deleted or replaced: open {} again",
                                         kProducerNotifierName, file.get_path().string()));
  }

  void check_files_if_asked() {
    const std::uint64_t generation = layout.sender->file_generation.load();
    if (generation == checked_file_generation && generation % 2 == 0 &&
        !watcher.has_found_deletion()) {
      return;
    }
    check_files();
    checked_file_generation = generation;
  }

  OwnerProcess owner;
  MappedFile file;
  PieceLayout layout;
  Notifier notifier;
  DescriptorTable table;
  LoanAllocator allocator;
  DeletionWatcher watcher;
  std::uint64_t segmented_piece_count = 0;  // Held pieces whose memory the caller manages.
  std::uint64_t noticed_run_version = 0;
  std::uint64_t checked_file_generation = 0;
};

std::uint64_t compute_piece_checksum(std::span<const std::uint8_t> payload) {
  return compute_checksum(payload);
}

void PieceLoan::Deleter::operator()(LoanAllocator* allocator) const {
  allocator->free_range(offset_bytes);
}

void PieceLoan::shrink_payload(std::size_t size_bytes) {
  if (!allocator_ || size_bytes > payload_.size()) {
    throw std::invalid_argument(fmt::format("size_bytes={} is out of range: the loan has {} bytes",
                                            size_bytes, allocator_ ? payload_.size() : 0));
  }
  allocator_->shrink_range(allocator_.get_deleter().offset_bytes, size_bytes);
  payload_ = payload_.first(size_bytes);
}

PieceProducer::PieceProducer(const std::filesystem::path& data_directory, Duration timeout)
    : implementation_(std::make_unique<Implementation>(data_directory, timeout)) {}
PieceProducer::PieceProducer(PieceProducer&&) noexcept = default;
PieceProducer& PieceProducer::operator=(PieceProducer&&) noexcept = default;
PieceProducer::~PieceProducer() = default;

std::span<std::uint8_t> PieceProducer::get_region() const { return implementation_->layout.region; }

void PieceProducer::prefault_region() {
  MappedFile::prefault_range(implementation_->layout.region);
}

std::vector<HeldPiece> PieceProducer::get_held_pieces() const {
  std::vector<HeldPiece> pieces;
  for (auto& entry : implementation_->table.get_entries()) pieces.push_back(std::move(entry.piece));
  return pieces;
}

PublishResult PieceProducer::publish_piece(PieceId id, std::span<const Segment> segments) {
  return publish_piece(id, segments, std::nullopt);
}

PublishResult PieceProducer::publish_piece(PieceId id, std::span<const Segment> segments,
                                           std::optional<std::uint64_t> checksum) {
  Implementation& state = *implementation_;
  check_segments(state.layout, segments);
  if (!segments.empty() && state.allocator.has_allocations()) {
    throw std::logic_error("publish_piece: loans are held, and the segments could overlap them");
  }
  const PublishResult result =
      state.publish_descriptor(id, DescriptorKind::kSegments, segments, checksum);
  if (result == PublishResult::kQueued && !segments.empty()) ++state.segmented_piece_count;
  return result;
}

std::optional<PieceLoan> PieceProducer::loan_buffer(std::size_t size_bytes) {
  Implementation& state = *implementation_;
  state.owner.check_is_current("loan_buffer");
  if (state.segmented_piece_count > 0) {
    throw std::logic_error("loan_buffer: segments are held, and the loan could overlap them");
  }
  const auto offset_bytes = state.allocator.allocate_range(size_bytes);
  if (!offset_bytes) return std::nullopt;
  PieceLoan loan;
  loan.allocator_ = {&state.allocator, {*offset_bytes}};
  loan.payload_ = state.layout.region.subspan(*offset_bytes, size_bytes);
  return loan;
}

PublishResult PieceProducer::publish_loan(PieceId id, PieceLoan loan) {
  return publish_loan(id, std::move(loan), std::nullopt);
}

PublishResult PieceProducer::publish_loan(PieceId id, PieceLoan loan,
                                          std::optional<std::uint64_t> checksum) {
  if (loan.allocator_.get() != &implementation_->allocator) {
    throw std::invalid_argument("publish_loan: the loan is not from this producer");
  }
  const Segment segment{loan.allocator_.get_deleter().offset_bytes, loan.payload_.size()};
  const auto result =
      implementation_->publish_descriptor(id, DescriptorKind::kLoan, {&segment, 1}, checksum);
  if (result == PublishResult::kQueued) std::ignore = loan.allocator_.release();
  return result;
}

PublishResult PieceProducer::skip_frame(PieceId id) {
  return implementation_->publish_descriptor(id, DescriptorKind::kSkipped, {});
}

PublishResult PieceProducer::report_overflow(PieceId id) {
  return implementation_->publish_descriptor(id, DescriptorKind::kOverflow, {});
}

void PieceProducer::finish_run(std::uint64_t run_id, std::uint64_t last_frame_id) {
  Implementation& state = *implementation_;
  if (run_id == 0) throw std::invalid_argument("run_id=0 is out of range: expected at least 1");
  check_frame_id("last_frame_id", last_frame_id);
  state.owner.check_is_current("finish_run");
  if (state.watcher.has_found_deletion()) state.check_files();
  const UpdateGuard guard(*state.layout.producer);
  state.check_files_if_asked();
  state.layout.producer->last_frame.store_declaration({{run_id, last_frame_id}});
}

std::optional<PieceEvent> PieceProducer::poll_event() {
  Implementation& state = *implementation_;
  state.owner.check_is_current("poll_event");
  // The sender may have freed the tables of a file that it replaces.
  if (state.is_being_replaced() || !state.table.has_pending_event()) return std::nullopt;
  const UpdateGuard guard(*state.layout.producer);
  // The next producer gets the remaining events.
  if (state.layout.sender->is_being_replaced()) return std::nullopt;
  const auto polled = state.table.poll_event();
  if (!polled) return std::nullopt;
  if (polled->freed_offset_bytes) {
    if (polled->kind == DescriptorKind::kLoan) {
      state.allocator.free_range(*polled->freed_offset_bytes);
    } else {
      --state.segmented_piece_count;
    }
  }
  return polled->event;
}

bool PieceProducer::prepare_to_wait() {
  Implementation& state = *implementation_;
  state.owner.check_is_current("prepare_to_wait");
  state.notifier.clear_signal();
  if (state.is_being_replaced()) state.check_files();
  state.layout.producer->is_waiting.exchange(1);
  const std::uint64_t run_version = state.layout.sender->run_version.load();
  const bool is_run_new = std::exchange(state.noticed_run_version, run_version) != run_version;
  if (!is_run_new && !state.table.has_pending_event()) {
    state.check_files_if_asked();
    return true;
  }
  state.layout.producer->is_waiting.store(0);
  return false;
}

bool PieceProducer::wait_for_events(Duration timeout) {
  if (!prepare_to_wait()) return true;
  const bool is_signalled = implementation_->notifier.wait_for_signal(timeout);
  implementation_->layout.producer->is_waiting.store(0);
  return is_signalled;
}

int PieceProducer::get_event_descriptor() const {
  return implementation_->notifier.get_descriptor();
}

RunAnnouncement PieceProducer::get_run() const {
  const Implementation& state = *implementation_;
  if (!state.watcher.has_found_deletion()) return read_announcement(*state.layout.sender);
  // A readout that only polls learns of the deletion when it publishes, so it must see each run.
  const RunAnnouncement run = read_successor_announcement(state.file.get_path());
  return run.run_id != 0 ? run : state.visit_sender_state(read_announcement);
}

bool PieceProducer::is_sender_running() const {
  implementation_->check_files();
  return implementation_->file.is_locked_elsewhere(kSenderLockOffset);
}

}  // namespace tfb
