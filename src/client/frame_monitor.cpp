#include "tfb/frame_monitor.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <deque>
#include <thread>
#include <unordered_set>

#include "base/checksum.h"
#include "client/frame_buffer_mapping.h"

namespace tfb {

class FrameMonitor::Implementation {
 public:
  Implementation(const std::filesystem::path& data_directory, double fraction, Duration timeout)
      : fraction_(fraction),
        buffer_(data_directory, O_RDONLY, timeout),
        is_replay_(exists(data_directory / "replay.lock")) {}

  std::optional<FrameView> sample_frame(Duration timeout) {
    // The receiver does not know of monitors, so it sends them no signal.
    constexpr Duration kPollPeriod = 2ms;
    const TimePoint deadline = get_deadline_after(timeout);
    while (buffer_.try_open(deadline)) {
      for (const Candidate& candidate : find_candidates()) {
        if (!mark_visited(candidate.header.checksum)) continue;
        if (is_selected(candidate.header) && copy_frame(candidate) &&
            mark_sampled(candidate.header)) {
          return FrameView{candidate.header.run_id, candidate.header.frame_id, pieces_};
        }
      }
      if (buffer_.close_if_resized(FrameBufferMapping::Use::kNone)) {
        visited_tail_ = 0;
        continue;
      }
      const Duration remaining = deadline - std::chrono::steady_clock::now();
      if (remaining <= 0s) break;
      std::this_thread::sleep_for(std::min(remaining, kPollPeriod));
    }
    return std::nullopt;
  }

 private:
  struct Candidate {
    std::uint64_t offer_sequence = 0;
    SlotIndex slot_index = 0;
    FrameHeader header;
  };
  struct alignas(kPieceAlignmentBytes) Block {
    std::array<std::uint8_t, kPieceAlignmentBytes> bytes;
  };

  // A frame that was ever offered is saved; one that is only sealed may still be dropped.
  std::vector<Candidate> find_candidates() {
    std::vector<Candidate> candidates;
    const std::optional<OfferQueue>& offers = buffer_.get_layout().offers;
    const std::uint64_t tail = offers ? offers->bounds->tail.load() : 0;
    if (offers && tail == visited_tail_) return candidates;
    for (SlotIndex index = 0; index < buffer_.get_layout().slots.size(); ++index) {
      const SlotHeader& slot = buffer_.get_layout().slots[index];
      const Candidate candidate{slot.offer_sequence.load(), index, slot.load_frame_header()};
      if (candidate.offer_sequence != 0 && candidate.offer_sequence == slot.offer_sequence.load() &&
          !visited_checksums_.contains(candidate.header.checksum)) {
        candidates.push_back(candidate);
      }
    }
    if (candidates.empty()) visited_tail_ = tail;
    std::ranges::sort(candidates, {}, &Candidate::offer_sequence);
    return candidates;
  }

  // Returns false if the frame is marked already.
  bool mark_visited(std::uint64_t checksum) {
    const auto slots = buffer_.get_layout().slots;
    if (visited_checksums_.size() > 2 * slots.size()) {
      std::unordered_set<std::uint64_t> stored_checksums;
      for (const SlotHeader& slot : slots) {
        stored_checksums.insert(visited_checksums_.extract(slot.load_frame_header().checksum));
      }
      visited_checksums_ = std::move(stored_checksums);
    }
    return visited_checksums_.insert(checksum).second;
  }

  // Returns false if `pieces_` were sampled already. A requeued frame is in no slot for some time,
  // and can return to another extent, which changes the checksum of its piece table.
  bool mark_sampled(const FrameHeader& header) {
    constexpr std::size_t kMaxSampleCount = 65536;
    if (is_replay_) return true;
    std::vector<std::uint64_t> words{header.run_id, header.frame_id};
    for (const PieceView& piece : pieces_) words.push_back(piece.checksum);
    const std::uint64_t identity = compute_checksum(
        {reinterpret_cast<const std::uint8_t*>(words.data()), std::span(words).size_bytes()});
    if (!sampled_identities_.insert(identity).second) return false;
    sample_order_.push_back(identity);
    if (sample_order_.size() > kMaxSampleCount) {
      sampled_identities_.erase(sample_order_.front());
      sample_order_.pop_front();
    }
    return true;
  }

  bool is_selected(const FrameHeader& header) const {
    const FrameKey key{header.run_id, header.frame_id};
    return static_cast<double>(compute_checksum(get_object_bytes(key)) >> 11) * 0x1p-53 < fraction_;
  }

  // Returns false if the receiver has overwritten part of the frame.
  bool copy_frame(const Candidate& candidate) {
    auto pieces = buffer_.get_layout().read_pieces(candidate.slot_index, candidate.header);
    if (!pieces) return false;
    pieces_ = std::move(*pieces);
    std::uint64_t frame_bytes = 0;
    for (const PieceView& piece : pieces_) frame_bytes += get_aligned_size(piece.payload.size());
    blocks_.resize(std::max(blocks_.size(), frame_bytes / sizeof(Block)));
    auto* destination = reinterpret_cast<std::uint8_t*>(blocks_.data());
    for (PieceView& piece : pieces_) {
      std::copy(piece.payload.begin(), piece.payload.end(), destination);
      piece.payload = {destination, piece.payload.size()};
      destination += get_aligned_size(piece.payload.size());
    }
    return find_corrupt_piece(pieces_) == nullptr;
  }

  double fraction_;
  FrameBufferMapping buffer_;
  bool is_replay_;  // It offers its frames again on purpose.
  std::unordered_set<std::uint64_t> sampled_identities_;
  std::deque<std::uint64_t> sample_order_;
  // Of the frames' piece tables. A frame can change its slot, and stays here while it has any.
  std::unordered_set<std::uint64_t> visited_checksums_;
  std::uint64_t visited_tail_ = 0;  // Of the offer queue: every earlier offer is visited.
  std::vector<PieceView> pieces_;
  std::vector<Block> blocks_;
};

FrameMonitor::FrameMonitor(const std::filesystem::path& data_directory, double fraction,
                           Duration timeout) {
  if (!(fraction > 0 && fraction <= 1)) {
    throw std::invalid_argument(
        fmt::format("fraction={} is out of range: expected above 0 and at most 1", fraction));
  }
  implementation_ = std::make_unique<Implementation>(data_directory, fraction, timeout);
}

FrameMonitor::~FrameMonitor() = default;

std::optional<FrameView> FrameMonitor::sample_frame(Duration timeout) {
  return implementation_->sample_frame(timeout);
}

}  // namespace tfb
