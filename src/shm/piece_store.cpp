#include "shm/piece_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <deque>

#include "base/check.h"
#include "shm/notifier.h"
#include "shm/piece_layout.h"
#include "shm/state_file.h"
#include "tfb/piece_producer.h"

namespace tfb {

namespace {

static_assert(kMaxSenderStateBytes <= StateFile::kMaxStateBytes);

struct Publication {
  std::uint64_t sequence = 0;
  std::uint32_t index = 0;
};

// Returns the unreleased pieces up to publish_count, the newest first.
std::vector<Publication> find_unreleased_pieces(const PieceLayout& layout,
                                                std::uint64_t publish_count) {
  std::vector<Publication> publications;
  if (publish_count == 0) return publications;
  for (std::uint32_t index = 0; index < layout.descriptors.size(); ++index) {
    const std::uint64_t sequence = layout.descriptors[index].sequence.load();
    if (sequence == 0 || sequence > publish_count) continue;
    const auto result = PieceResult::decode_word(layout.results[index].load(), sequence);
    if (!result || !result->is_released) publications.push_back({sequence, index});
  }
  std::ranges::sort(publications, std::greater(), &Publication::sequence);
  return publications;
}

MappedFile open_piece_buffer(const PieceStoreOptions& options) {
  const auto header = make_piece_buffer_header({options.region_bytes, options.descriptor_count});
  const auto can_keep = [&](const MappedFile& file) {
    const BufferHeader& stored = get_buffer_header(file);
    if (!has_valid_payloads(file)) return false;
    if (stored.dimensions == header.dimensions) return true;
    const PieceLayout layout(file);
    const auto count = find_unreleased_pieces(layout, layout.producer->publish_count.load()).size();
    if (count == 0) return false;
    throw std::runtime_error(fmt::format(
        "{} holds {} pieces with region_bytes={} and descriptor_count={}: keep these sizes until "
        "the pieces are released",
        file.get_path().string(), count, stored.dimensions[0], stored.dimensions[1]));
  };
  return open_or_create_buffer(options.data_directory / kPieceBufferName, header, can_keep);
}

}  // namespace

class PieceStore::Implementation {
 public:
  explicit Implementation(const PieceStoreOptions& options)
      : state_file(options.data_directory / "sender.state"),
        file_(open_piece_buffer(options)),
        layout_(file_),
        notifier_(Notifier::create_pipe(options.data_directory / kProducerNotifierName)),
        event_count_(layout_.sender->event_count.load()) {
    if (!file_.try_lock(kSenderLockOffset)) {
      throw std::runtime_error("another sender process uses " + file_.get_path().string());
    }
    layout_.sender->file_id.store(file_.get_file_id());
    scan_descriptors(layout_.producer->publish_count.load());
    // The last process may have ended between a result and its event: make the producer scan.
    event_count_ += layout_.event_ring.size();
    layout_.sender->event_count.store(event_count_);
    notifier_.send_signal();
  }

  ~Implementation() { layout_.sender->file_id.store(0); }

  std::optional<PublishedPiece> poll_piece(TimePoint now) {
    const std::uint64_t publish_count = layout_.producer->publish_count.load();
    const std::uint64_t ring_size = layout_.publish_ring.size();
    if (publish_count - read_count_ > ring_size) {
      ++invalid_descriptor_count;
      scan_descriptors(publish_count);
    }
    while (!scanned_pieces_.empty()) {
      const Publication publication = scanned_pieces_.back();
      scanned_pieces_.pop_back();
      if (auto piece = recover_piece(publication, now)) return piece;
    }
    while (read_count_ != publish_count) {
      const std::uint32_t index = layout_.publish_ring[read_count_++ % ring_size].load();
      if (index < ring_size && !is_held(index) &&
          layout_.descriptors[index].sequence.load() == read_count_) {
        return hold_piece({read_count_, index}, now);
      }
      ++invalid_descriptor_count;
    }
    return std::nullopt;
  }

  std::optional<OverflowRange> poll_overflow_range() {
    const std::uint64_t range_count = layout_.producer->overflow_count.load();
    std::uint64_t position = layout_.sender->overflow_position.load();
    std::uint64_t read_count = layout_.sender->overflow_frame_count.load();
    if (range_count <= position) return std::nullopt;
    // The producer may be overwriting the oldest entry. Lost ranges are dropped as missing_piece.
    if (range_count - position >= kOverflowRingSize) {
      position = range_count - (kOverflowRingSize - 1);
      read_count = 0;
    }
    for (; position < range_count; ++position, read_count = 0) {
      const auto& entry = layout_.producer->overflow_ranges[position % kOverflowRingSize];
      const FrameId first = entry.first_frame_id.load();
      const std::uint64_t frame_count = entry.frame_count.load();
      if (frame_count <= read_count || frame_count > UINT64_MAX - first) continue;
      layout_.sender->overflow_frame_count.store(frame_count);
      layout_.sender->overflow_position.store(position);
      return OverflowRange{entry.run_id.load(), {first + read_count, first + frame_count - 1}};
    }
    return std::nullopt;
  }

  std::span<const ByteView> get_segments(PieceHandle handle) const {
    const Segments& segments = pieces_[get_index(handle)].segments;
    return {segments.data(), segments.size()};
  }

  void report_outcome(PieceHandle handle, Outcome outcome) {
    const std::uint32_t index = get_index(handle);
    Piece& piece = pieces_[index];
    if (piece.outcome) return;
    piece.outcome = outcome;
    write_result(index, {piece.sequence, false, outcome});
  }

  void release_piece(PieceHandle handle) {
    const std::uint32_t index = get_index(handle);
    Piece& piece = pieces_[index];
    write_result(index, {piece.sequence, true, piece.outcome.value_or(Outcome::kUnknown)});
    held_segment_count_ -= piece.segments.size();
    piece.handle = {};
    piece.segments.clear();
    if (piece.segments.capacity() > kSegmentsPerDescriptor) piece.segments.shrink_to_fit();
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
    layout_.sender->run_version.store(version);
    has_news_ = true;
  }

  void notify_producer() {
    if (!std::exchange(has_news_, false)) return;
    if (layout_.producer->is_waiting.exchange(0) != 0) notifier_.send_signal();
  }

  StateFile state_file;
  std::uint64_t invalid_descriptor_count = 0;

 private:
  using Segments = boost::container::small_vector<ByteView, 2>;
  // The private copy of a descriptor.
  struct Piece {
    PieceHandle handle{};  // A serial number above the descriptor index; 0 if not held.
    std::uint64_t sequence = 0;
    std::optional<Outcome> outcome;
    Segments segments;
  };
  static constexpr int kIndexBits = 24;

  bool is_held(std::uint32_t index) const {
    return index < pieces_.size() && pieces_[index].handle != PieceHandle{};
  }

  std::uint32_t get_index(PieceHandle handle) const {
    const auto index = static_cast<std::uint32_t>(to_integer(handle) % (1U << kIndexBits));
    check_invariant(is_held(index) && pieces_[index].handle == handle, "the piece is held");
    return index;
  }

  void scan_descriptors(std::uint64_t publish_count) {
    read_count_ = publish_count;
    scanned_pieces_ = find_unreleased_pieces(layout_, publish_count);
  }

  std::optional<PublishedPiece> recover_piece(Publication publication, TimePoint now) {
    if (is_held(publication.index)) return std::nullopt;
    const auto result =
        PieceResult::decode_word(layout_.results[publication.index].load(), publication.sequence);
    if (result && (result->is_released || result->outcome != Outcome::kSaved)) {
      // Its frame must not be built now: the producer may have seen the outcome.
      write_result(publication.index, {publication.sequence, true, result->outcome});
      return std::nullopt;
    }
    PublishedPiece piece = hold_piece(publication, now);
    piece.is_recovered = true;
    if (result) pieces_[publication.index].outcome = result->outcome;
    return piece;
  }

  PublishedPiece hold_piece(Publication publication, TimePoint now) {
    if (publication.index >= pieces_.size()) pieces_.resize(publication.index + 1);
    Piece& piece = pieces_[publication.index];
    piece.handle = PieceHandle{++serial_number_ << kIndexBits | publication.index};
    piece.sequence = publication.sequence;
    piece.outcome.reset();

    const PieceDescriptor& descriptor = layout_.descriptors[publication.index];
    const TimePoint publish_time{Duration(descriptor.publish_time_ns.load())};
    PublishedPiece published{
        .handle = piece.handle,
        .key = {descriptor.run_id.load(), std::min(descriptor.frame_id.load(), kMaxFrameId)},
        .kind = copy_payload_description(descriptor, piece.segments),
        .publish_time = std::clamp(publish_time, TimePoint{}, now)};
    for (const ByteView segment : piece.segments) published.size_bytes += segment.size();
    held_segment_count_ += piece.segments.size();
    return published;
  }

  PieceKind copy_payload_description(const PieceDescriptor& descriptor, Segments& segments) {
    const DescriptorKind kind = descriptor.kind.load();
    if (kind == DescriptorKind::kSkipped) return PieceKind::kSkipped;
    if (kind == DescriptorKind::kOverflow) return PieceKind::kOverflow;
    const std::uint32_t count = descriptor.segment_count.load();
    std::uint64_t total_bytes = 0;
    const auto add_segment = [&](std::uint32_t, std::uint64_t offset, std::uint64_t size_bytes) {
      if (size_bytes > 0) segments.emplace_back(layout_.region.subspan(offset, size_bytes));
      total_bytes += size_bytes;
    };
    if (kind <= DescriptorKind::kLoan && count <= PieceProducer::kMaxSegmentCount &&
        held_segment_count_ + count <= layout_.segments.size() &&
        layout_.visit_segments(descriptor.first_segment_index.load(), count, add_segment) &&
        total_bytes <= kMaxPieceBytes) {
      return PieceKind::kData;
    }
    ++invalid_descriptor_count;
    segments = Segments();
    return PieceKind::kSkipped;
  }

  void write_result(std::uint32_t index, PieceResult result) {
    layout_.results[index].store(result.encode_word());
    layout_.event_ring[event_count_ % layout_.event_ring.size()].store(index);
    layout_.sender->event_count.store(++event_count_);
    has_news_ = true;
  }

  MappedFile file_;
  PieceLayout layout_;
  Notifier notifier_;
  // By descriptor index; grows to the highest one in use, without moving the segments.
  std::deque<Piece> pieces_;
  std::vector<Publication> scanned_pieces_;
  std::uint64_t read_count_ = 0;  // Entries of publish_ring that are read or scanned.
  std::uint64_t event_count_;
  std::uint64_t serial_number_ = 0;
  std::uint64_t held_segment_count_ = 0;
  bool has_news_ = false;
};

PieceStore::PieceStore(const PieceStoreOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
PieceStore::~PieceStore() = default;

std::optional<PublishedPiece> PieceStore::poll_piece(TimePoint now) {
  return implementation_->poll_piece(now);
}
std::optional<OverflowRange> PieceStore::poll_overflow_range() {
  return implementation_->poll_overflow_range();
}
std::span<const ByteView> PieceStore::get_segments(PieceHandle piece) const {
  return implementation_->get_segments(piece);
}
void PieceStore::report_outcome(PieceHandle piece, Outcome outcome) {
  implementation_->report_outcome(piece, outcome);
}
void PieceStore::release_piece(PieceHandle piece) { implementation_->release_piece(piece); }
void PieceStore::announce_run(const RunInfo& run, SenderId sender_id) {
  implementation_->announce_run(run, sender_id);
}
void PieceStore::notify_producer() { implementation_->notify_producer(); }
void PieceStore::store_state(ByteView state) { implementation_->state_file.store_state(state); }
Bytes PieceStore::load_state() const { return implementation_->state_file.load_state(); }
std::uint64_t PieceStore::get_invalid_descriptor_count() const {
  return implementation_->invalid_descriptor_count;
}

}  // namespace tfb
