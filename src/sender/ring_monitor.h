#pragma once

#include <map>
#include <optional>
#include <utility>

#include "protocol/backup_timing.h"
#include "protocol/buffer_content.h"
#include "sender/readout_layout.h"

namespace tfb {

// Notices that a readout which fills its region in order is about to reach its oldest held piece.
// A ring that is smaller than the region is known from its first wrap on.
class RingMonitor {
 public:
  explicit RingMonitor(std::uint64_t region_bytes)
      : region_bytes_(region_bytes), ring_bytes_(region_bytes) {}

  // Call in the order of publication, which is that of the handles.
  void add_piece(const PublishedPiece& piece) {
    record_publication(piece);
    if (piece.is_first_of_producer) blocks_ = {};
    if (piece.size_bytes == 0) return;
    blocks_.add_offset(piece.offset_bytes);
    count_previous_pieces(piece);
    // A readout may leave gaps, or fill several rings at once.
    const bool is_ahead = piece.offset_bytes > offset_bytes_;
    position_.passed_bytes +=
        std::max(is_ahead ? piece.offset_bytes - offset_bytes_ : 0, size_bytes_);
    position_.wrap_count += is_ahead ? 0 : 1;
    if (!is_ahead || size_bytes_ == 0) begin_lap(piece);
    if (piece.is_loan) ring_bytes_ = region_bytes_;
    lap_.longest_interval = std::max(lap_.longest_interval, std::exchange(interval_, Duration{}));
    is_restarted_ = false;
    offset_bytes_ = piece.offset_bytes;
    size_bytes_ = piece.size_bytes - piece.shared_bytes;
    frame_id_ = piece.key.frame_id;
    round_robin_.add_piece(piece.handle, offset_bytes_, size_bytes_, blocks_);
    held_pieces_.emplace_hint(held_pieces_.end(), piece.handle, position_);
    const std::uint64_t oldest_bytes = held_pieces_.begin()->second.passed_bytes;
    const bool skips_free_space = !piece.is_loan && oldest_bytes > lap_.start_bytes &&
                                  2 * (oldest_bytes - lap_.start_bytes) >= get_lap_bytes();
    if (skips_free_space && lap_.skip_time)
      lap_.skip_duration += piece.publish_time - *lap_.skip_time;
    lap_.skip_time = skips_free_space ? std::optional(piece.publish_time) : std::nullopt;
  }
  void remove_piece(PieceHandle handle) { held_pieces_.erase(handle); }
  // The run that the sender announces to the readout. A restarted sender may read pieces first.
  void set_run_id(RunId run_id) {
    if (run_id != run_id_.value_or(key_.run_id)) lap_.has_run_change = true;
    run_id_ = run_id;
  }

  // A readout that has wrapped twice since then does not need the space of that piece.
  bool is_nearly_full() const {
    if (held_pieces_.empty()) return false;
    const auto& [handle, oldest] = *held_pieces_.begin();
    const bool is_single_ring = position_.wrap_count - oldest.wrap_count <= 1;
    const std::uint64_t ring_bytes =
        is_single_ring && get_lap_bytes() < ring_bytes_ ? ring_bytes_ : region_bytes_;
    return (is_single_ring || round_robin_.is_within_one_lap(handle)) &&
           get_filled_bytes(oldest) + size_bytes_ >= ring_bytes / 4 * 3;
  }

 private:
  // Of the start of a piece.
  struct Position {
    std::uint64_t passed_bytes = 0;  // Includes every forward jump.
    std::uint64_t wrap_count = 0;
    // Totals of the earlier pieces.
    std::uint64_t piece_count = 0;
    std::uint64_t payload_bytes = 0;
    std::uint64_t padded_bytes = 0;
    std::uint64_t block_bytes = 0;  // The estimate at that time.
  };
  // The pieces since the latest wrap.
  struct Lap {
    std::uint64_t start_bytes = 0;  // As Position::passed_bytes.
    // For how long the readout has gone on while the first half of the lap was released.
    Duration skip_duration{};
    std::optional<TimePoint> skip_time;  // Of the latest piece, if that has done so.
    Duration longest_interval{};         // Between two publications.
    bool has_run_change = false;
  };

  std::uint64_t get_lap_bytes() const { return position_.passed_bytes - lap_.start_bytes; }

  // From `start` to the start of the latest piece. Padding counts, but a jump does not.
  std::uint64_t get_filled_bytes(const Position& start) const {
    const std::uint64_t filled_bytes =
        start.block_bytes == position_.block_bytes
            ? position_.padded_bytes - start.padded_bytes
            : std::max(position_.payload_bytes - start.payload_bytes,
                       (position_.piece_count - start.piece_count) * position_.block_bytes);
    return std::min(filled_bytes, position_.passed_bytes - start.passed_bytes);
  }

  // The frames between the latest piece and `piece` were skipped, or released before a restart of
  // the sender. They count if the distance is exactly that of one equal piece per frame.
  void count_previous_pieces(const PublishedPiece& piece) {
    const std::uint64_t padded_bytes = blocks_.get_padded_bytes(size_bytes_);
    if (padded_bytes == 0) return;
    const std::uint64_t frame_count = piece.key.frame_id - frame_id_;
    const std::uint64_t distance_bytes = piece.offset_bytes - offset_bytes_;
    const bool has_piece_per_frame = piece.offset_bytes > offset_bytes_ &&
                                     distance_bytes % padded_bytes == 0 &&
                                     distance_bytes / padded_bytes == frame_count;
    const std::uint64_t piece_count = has_piece_per_frame ? frame_count : 1;
    position_.piece_count += piece_count;
    position_.payload_bytes += piece_count * size_bytes_;
    position_.padded_bytes += piece_count * padded_bytes;
    position_.block_bytes = blocks_.get_block_bytes();
  }

  void record_publication(const PublishedPiece& piece) {
    interval_ = std::max(interval_, piece.publish_time - publish_time_);
    is_restarted_ |=
        piece.is_first_of_producer || piece.key != FrameKey{key_.run_id, key_.frame_id + 1};
    publish_time_ = piece.publish_time;
    key_ = piece.key;
  }

  // A readout also returns to low offsets when it starts a run, restarts or resumes, perhaps with
  // another ring. Its own allocator does so too, but as soon as it learns that they are free.
  // The first lap may have begun before this process.
  void begin_lap(const PublishedPiece& piece) {
    if (is_restarted_) {
      ring_bytes_ = region_bytes_;
    } else if (!lap_.has_run_change && interval_ <= lap_.longest_interval &&
               lap_.skip_duration >= get_hold_limit(0s)) {
      ring_bytes_ = std::min(region_bytes_, std::max(get_lap_bytes(), offset_bytes_ + size_bytes_ -
                                                                          piece.offset_bytes));
    }
    lap_ = {position_.passed_bytes};
    interval_ = {};
  }

  std::uint64_t region_bytes_;
  std::uint64_t ring_bytes_;
  Lap lap_;
  BlockSizeEstimator blocks_;
  RoundRobinDetector round_robin_;
  std::optional<RunId> run_id_;
  // Of the latest publication, with or without a payload.
  FrameKey key_;
  TimePoint publish_time_;
  // Since the latest piece: the longest time between publications, and whether one of them was not
  // for the next frame of the same producer.
  Duration interval_{};
  bool is_restarted_ = false;
  // Of the latest piece.
  Position position_;
  FrameId frame_id_ = 0;
  std::uint64_t offset_bytes_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::map<PieceHandle, Position> held_pieces_;
};

}  // namespace tfb
