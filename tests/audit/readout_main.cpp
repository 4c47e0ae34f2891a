// Audit readout: publishes an uneven workload with readout faults, and records every event.
// Usage: tfb-audit-readout DATA_DIRECTORY RECORD_FILE SENDER_ID
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <thread>

#include "client_support.h"
#include "ring.h"
#include "tfb/piece_producer.h"

namespace audit {
namespace {

// One row per tick, in a mapped file that survives SIGKILL. Keep in step with host_record.py.
struct TickRow {
  std::int32_t digest;
  std::int32_t piece_count;  // 1 if a valid piece was published.
  std::int32_t publish_ms;   // Times count from the tick, plus 1; 0 means never.
  std::int32_t outcome_ms;
  std::int32_t release_ms;
  std::int32_t outcome_mask;
  std::int32_t outcome_count;
  std::int32_t open_count;  // Queued pieces, invalid ones included, that are not released.
  std::int32_t invalid_outcome_mask;
  std::int32_t stall_ms;  // How late this process woke up for the tick.
  std::int32_t size_bytes;
};

enum class Action : std::uint8_t {
  kValid,
  kDelayed,
  kRepeated,
  kStray,
  kOtherRun,
  // The following actions force a drop.
  kSkipped,
  kOverflow,
  kMissing,
  kTooLate,
  kOversized,
  kCount
};

class Readout {
 public:
  Readout(const char* data_directory, const char* record_path, std::uint64_t sender_id)
      : producer_(data_directory), sender_id_(sender_id) {
    const int descriptor = open(record_path, O_RDWR | O_CREAT | O_CLOEXEC, 0666);
    std::filesystem::resize_file(record_path, tick_count_ * sizeof(TickRow));
    void* address = mmap(nullptr, tick_count_ * sizeof(TickRow), PROT_READ | PROT_WRITE, MAP_SHARED,
                         descriptor, 0);
    if (address == MAP_FAILED) throw std::runtime_error(std::string("cannot map ") + record_path);
    rows_ = static_cast<TickRow*>(address);
    if (get_parameter("RING_DURATION_S") > 0) ring_.emplace(producer_);
  }

  [[noreturn]] void run_load() {
    const std::int64_t next_tick =
        std::max<std::int64_t>(0, (get_time_us() + period_us_) / period_us_);
    for (std::int64_t tick = is_restart_ ? next_tick : 0;; ++tick) {
      std::this_thread::sleep_for(std::chrono::microseconds(tick * period_us_ - get_time_us()));
      while (const auto event = producer_.poll_event()) record_event(*event);
      if (tick < tick_count_) {
        rows_[tick].stall_ms = get_age_ms(tick);
        if (tick % run_tick_count_ < run_frame_count_) plan_tick(tick);
      }
      while (!planned_.empty() && planned_.begin()->first <= tick) {
        const auto piece = planned_.extract(planned_.begin()).mapped();
        perform_action(piece.first, piece.second);
      }
    }
  }

 private:
  std::int32_t get_age_ms(std::int64_t tick) const {
    return static_cast<std::int32_t>((get_time_us() - tick * period_us_) / 1000 + 1);
  }

  void plan_action(std::int64_t tick, Action action, std::uint64_t delay_ms) {
    planned_.emplace(tick + static_cast<std::int64_t>(delay_ms) * 1000 / period_us_,
                     std::pair(tick, action));
  }

  void plan_tick(std::int64_t tick) {
    const std::uint64_t frame_random = mix_words(seed_, tick);
    const std::uint64_t piece_random = mix_words(frame_random, sender_id_);
    if (is_lossy_ && mix_words(seed_, -1 - tick / 16) % 256 == 0) return;  // A gap at all senders.
    const bool is_faulty =
        frame_random % 64 == 0 && (frame_random >> 8) % sender_count_ == sender_id_;
    const auto action_count = static_cast<unsigned>(is_lossy_ ? Action::kCount : Action::kSkipped);
    const auto action = static_cast<Action>(is_faulty ? (frame_random >> 32) % action_count : 0);
    if (action == Action::kDelayed) return plan_action(tick, Action::kValid, piece_random % 900);
    if (action == Action::kTooLate) return plan_action(tick, action, 2500);
    if (action >= Action::kSkipped) return plan_action(tick, action, 0);
    // One sender in four reorders its pieces.
    plan_action(tick, Action::kValid, sender_id_ % 4 == 1 ? piece_random % 12 : 0);
    if (action != Action::kValid) plan_action(tick, action, 12 + (1U << (piece_random % 13)));
  }

  // Empty pieces, heavy senders, bursts of 40 frames, and one large piece in each frame.
  std::size_t choose_size(std::int64_t tick) const {
    const std::uint64_t frame_random = mix_words(seed_ + 1, tick);
    const std::uint64_t piece_random = mix_words(frame_random, sender_id_);
    if (frame_random % 101 == 0 || piece_random % 16 == 0) return 0;
    if ((frame_random >> 8) % sender_count_ == sender_id_) return piece_random % (40'000 * scale_);
    const std::uint64_t burst_factor = mix_words(seed_ + 2, tick / 40) % 5 == 0 ? 3 : 1;
    return (piece_random >> 8) % (300 * scale_ * burst_factor * (sender_id_ % 8 == 0 ? 4 : 1));
  }

  void perform_action(std::int64_t tick, Action action) {
    if (action == Action::kMissing) return;
    const bool is_valid = action == Action::kValid;
    tfb::PieceId id{static_cast<std::uint64_t>(tick / run_tick_count_ + 1),
                    static_cast<std::uint64_t>(tick % run_tick_count_),
                    static_cast<std::uint64_t>(tick * 2 + (is_valid ? 0 : 1))};
    if (action == Action::kStray) id.frame_id += 1ULL << (20 + tick % 43);
    if (action == Action::kOtherRun) id.run_id += 1000;
    TickRow& row = rows_[tick];
    if (action == Action::kRepeated && row.piece_count == 0) return;
    const std::int32_t publish_ms = get_age_ms(tick);
    if (publish_piece(id, action) != tfb::PublishResult::kQueued) return;
    ++row.open_count;
    if (!is_valid) return;
    row.digest = static_cast<std::int32_t>(hash_piece(sender_id_, payload_));
    row.size_bytes = static_cast<std::int32_t>(payload_.size());
    row.publish_ms = publish_ms;
    row.piece_count = 1;
  }

  tfb::PublishResult publish_piece(tfb::PieceId id, Action action) {
    if (action == Action::kSkipped) return producer_.skip_frame(id);
    if (action == Action::kOverflow) return producer_.report_overflow(id);
    payload_.resize(action == Action::kOversized
                        ? get_parameter("SLOT_BYTES") + 1
                        : choose_size(static_cast<std::int64_t>(id.tag / 2)));
    std::uint64_t word = mix_words(mix_words(seed_, id.tag), sender_id_);
    for (std::size_t offset = 0; offset < payload_.size(); offset += sizeof word) {
      word = mix_words(word, offset);
      std::memcpy(&payload_[offset], &word, std::min(sizeof word, payload_.size() - offset));
    }
    if (ring_) {
      // A full ring counts as a published piece, so that its frame's drop is avoidable.
      const auto segments = ring_->write_piece(id.tag, payload_);
      return segments ? producer_.publish_piece(id, *segments) : producer_.report_overflow(id);
    }
    auto loan = producer_.loan_buffer(payload_.size());
    if (!loan) throw std::runtime_error("the region is full: pieces are not released");
    std::ranges::copy(payload_, loan->get_payload().begin());
    return producer_.publish_loan(id, std::move(*loan));
  }

  void record_event(const tfb::PieceEvent& event) {
    const auto tick = static_cast<std::int64_t>(event.id.tag / 2);
    TickRow& row = rows_[tick];
    const bool is_release = event.kind == tfb::PieceEvent::Kind::kReleased;
    const int outcome_bit = 1 << static_cast<int>(event.outcome);
    if (is_release) --row.open_count;
    if (is_release && ring_) ring_->free_piece(event.id.tag);
    if (event.id.tag % 2 == 1) {
      row.invalid_outcome_mask |= outcome_bit;
      return;
    }
    row.outcome_mask |= outcome_bit;
    if (is_release) {
      row.release_ms = get_age_ms(tick);
    } else if (++row.outcome_count == 1) {
      row.outcome_ms = get_age_ms(tick);
    }
  }

  bool is_restart_ = std::filesystem::exists(get_variable("START_FILE"));
  tfb::PieceProducer producer_;
  std::optional<Ring> ring_;
  std::vector<std::uint8_t> payload_;  // Of the last piece.
  std::uint64_t sender_id_;
  std::uint64_t seed_ = get_parameter("SEED");
  std::uint64_t sender_count_ = get_parameter("SENDER_COUNT");
  std::uint64_t scale_ = get_parameter("PIECE_SCALE");
  bool is_lossy_ = get_parameter("IS_LOSSY") != 0;
  std::int64_t period_us_ = get_parameter("PERIOD_US");
  std::int64_t tick_count_ = get_parameter("TICK_COUNT");
  std::int64_t run_tick_count_ = get_parameter("RUN_TICK_COUNT");
  std::int64_t run_frame_count_ = get_parameter("RUN_FRAME_COUNT");
  TickRow* rows_ = nullptr;
  std::multimap<std::int64_t, std::pair<std::int64_t, Action>> planned_;  // By due tick.
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("expected DATA_DIRECTORY RECORD_FILE SENDER_ID");
  audit::Readout(argv[1], argv[2], std::stoull(argv[3])).run_load();
} catch (const std::exception& error) {
  std::cerr << "tfb-audit-readout: " << error.what() << '\n';
  return 1;
}
