#pragma once

#include "base/index_allocator.h"
#include "shm/machine_clock.h"
#include "shm/piece_layout.h"
#include "tfb/piece_producer.h"

namespace tfb {

// The producer's side of the descriptors, segments and rings of a piece buffer. A process may end
// at any instruction: its successor rebuilds all private state from the published descriptors.
// Shared memory can be damaged, so only the constructor reads them back, with their checksums.
class DescriptorTable {
 public:
  struct Entry {
    HeldPiece piece;
    DescriptorKind kind{};
    std::uint32_t index = 0;
    bool needs_memory = true;  // False if the sender had released it before this table existed.
  };
  struct Event {
    PieceEvent event;
    DescriptorKind kind{};
    // The offset of the last segment, in the release of a piece that has any and needed memory.
    std::optional<std::uint64_t> freed_offset_bytes;
  };

  // A damaged descriptor loses its payload, and is marked so that a sender which holds the piece
  // does not send that memory. One with a damaged id stays unused.
  explicit DescriptorTable(const PieceLayout& layout);

  PublishResult publish_descriptor(PieceId id, DescriptorKind kind,
                                   std::span<const Segment> segments,
                                   std::optional<std::uint64_t> checksum);
  // Marks the held piece with this Entry::index as damaged. Its segments stay unused, since
  // another descriptor of a copy that was not atomic may have them too.
  void discard_payload(std::uint32_t index);
  std::optional<Event> poll_event();
  bool has_pending_event();
  std::vector<Entry> get_entries() const;

 private:
  enum class Stage : std::uint8_t { kFree, kAwaitingOutcome, kAwaitingRelease };

  struct PrivateDescriptor {
    PieceId id;
    std::uint64_t sequence = 0;
    DescriptorKind kind{};
    std::uint32_t segment_count = 0;
    std::uint32_t first_segment_index = 0;
    bool needs_memory = true;
  };
  struct PrivateSegment {
    Segment range;
    std::uint32_t next_index = 0;
  };
  struct PendingResult {
    std::uint32_t index = 0;
    Outcome outcome{};
    bool is_released = false;
  };

  void inherit_descriptors();
  void inherit_segments(std::vector<std::uint32_t> held_indexes);
  // Calls visit(segment_index, range) for each segment of the descriptor with this index.
  template <typename Visitor>
  void visit_segments(std::uint32_t index, Visitor visit) const;
  // Stores segment_index in `link`, and returns the link for the next segment.
  std::uint32_t* append_segment(PrivateDescriptor& descriptor, std::uint32_t* link,
                                std::uint32_t segment_index, Segment range);
  void clear_segments(std::uint32_t index) const;
  void record_overflow(PieceId id) const;
  // Sets pending_ if the descriptor's result has an event that was not polled.
  void read_new_result(std::uint32_t index);
  void prefetch_events(std::uint64_t event_count);
  std::optional<std::uint32_t> pop_candidate_index();

  const PieceLayout& layout_;
  MachineClock clock_;
  std::vector<Stage> stages_;
  // By index, up to the highest one that was used. Their capacity is reserved.
  std::vector<PrivateDescriptor> descriptors_;
  std::vector<PrivateSegment> segments_;
  IndexAllocator descriptor_allocator_;
  IndexAllocator segment_allocator_;
  std::uint64_t publish_count_;
  std::uint64_t read_event_count_;
  std::uint64_t prefetched_event_count_ = 0;
  std::uint32_t scan_index_ = 0;  // Below the descriptor count while all results are scanned.
  std::optional<PendingResult> pending_;
};

}  // namespace tfb
