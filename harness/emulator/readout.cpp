#include "emulator/readout.h"

#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <numeric>
#include <thread>

#include "base/checksum.h"
#include "base/scheduling.h"

namespace tfb {

struct Readout::Tag {
  static constexpr std::uint32_t kNoAllocation = (1U << 31) - 1;  // A skip or an overflow.

  std::uint32_t row = 0;
  std::uint32_t allocation_id : 31 = kNoAllocation;
  std::uint32_t is_duplicate : 1 = 0;

  bool has_allocation() const { return allocation_id != kNoAllocation; }
  PieceId make_id(const PlannedFrame& frame) const {
    return {frame.run->run_id, frame.frame_id,
            std::uint64_t{row} << 32 | std::uint64_t{allocation_id} << 1 | is_duplicate};
  }
  static Tag decode_word(std::uint64_t word) {
    const auto low_bits = static_cast<std::uint32_t>(word);
    return {static_cast<std::uint32_t>(word >> 32), low_bits >> 1, low_bits & 1};
  }
};

namespace {

std::vector<PlannedEvent> select_stray_events(const Plan& plan, std::uint32_t index) {
  std::vector<PlannedEvent> events;
  std::ranges::copy_if(plan.events, std::back_inserter(events), [&](const PlannedEvent& event) {
    return event.targets_node(PlannedAction::kPublishStrayPiece, index);
  });
  return events;
}

std::uint64_t count_frames(const Plan& plan) {
  constexpr std::uint64_t kMaxFrameCount = 1 << 28;
  std::uint64_t frame_count = 0;
  for (const PlannedRun& run : plan.runs) {
    if (run.frame_count > kMaxFrameCount - frame_count) {
      throw std::runtime_error(
          fmt::format("frame_count={} is out of range: expected at most {} in all", run.frame_count,
                      kMaxFrameCount));
    }
    frame_count += run.frame_count;
  }
  return frame_count;
}

std::uint64_t compute_segments_checksum(ByteView region, std::span<const Segment> segments) {
  Checksum checksum;
  for (const auto& [offset_bytes, size_bytes] : segments) {
    checksum.add_bytes(region.subspan(offset_bytes, size_bytes));
  }
  return checksum.get_value();
}

// Above 1 kHz, pieces are published in batches, as DMA hardware coalesces its interrupts.
Duration get_batch_period(const Plan& plan) {
  if (plan.frame_period_ms < 0.2) return 4ms;
  return plan.frame_period_ms < 1 ? 2ms : 0ms;
}

}  // namespace

Readout::Readout(const EmulatorOptions& options)
    : plan_(options.plan),
      index_(options.index),
      supplies_checksum_(plan_.get_sender_group(index_).supplies_checksum),
      stray_events_(select_stray_events(plan_, index_)),
      producer_(options.data_directory, Duration::max()),
      writer_(make_piece_writer(plan_, index_, producer_)),
      record_(options.record_file, index_, compute_due_times_s()),
      pending_rows_(record_.due_times.size()) {
  std::iota(pending_rows_.rbegin(), pending_rows_.rend(), 0);
  std::ranges::stable_sort(pending_rows_, std::greater(),
                           [&](std::uint32_t row) { return record_.due_times[row]; });
  inherit_pieces();
}

std::vector<double> Readout::compute_due_times_s() const {
  std::vector<double> times_s(count_frames(plan_));
  for (std::uint32_t row = 0; row < times_s.size(); ++row) {
    times_s[row] = get_due_time_s(plan_, get_frame(row), index_);
  }
  for (const PlannedEvent& event : stray_events_) times_s.push_back(event.at_s);
  return times_s;
}

void Readout::inherit_pieces() {
  for (const HeldPiece& piece : producer_.get_held_pieces()) {
    const Tag tag = Tag::decode_word(piece.id.tag);
    if (tag.row >= record_.kinds.size()) {
      throw std::runtime_error("the piece buffer holds pieces of another plan");
    }
    inherited_tags_.push_back(piece.id.tag);
    if (!tag.has_allocation()) continue;
    writer_->inherit_piece(tag.allocation_id, piece.segments);
    // The last process may have ended between the publication and its record.
    RecordedKind& kind = record_.kinds[tag.row];
    kind =
        std::max(kind, tag.is_duplicate ? RecordedKind::kPublishedTwice : RecordedKind::kPublished);
  }
  std::ranges::sort(inherited_tags_);
}

PlannedFrame Readout::get_frame(std::uint32_t row) const {
  std::uint64_t offset = row;
  for (const PlannedRun& run : plan_.runs) {
    if (offset < run.frame_count) return get_planned_frame(plan_, run, run.first_frame_id + offset);
    offset -= run.frame_count;
  }
  const PlannedEvent& stray = stray_events_[offset];
  const PlannedRun* last_run = plan_.runs.data();
  for (const PlannedRun& run : plan_.runs) {
    if (run.start_s <= stray.at_s) last_run = &run;
  }
  return get_planned_frame(plan_, *last_run, stray.frame_id);
}

std::optional<Duration> Readout::get_next_due_time() const {
  if (pending_rows_.empty()) return std::nullopt;
  return record_.convert_to_duration(record_.due_times[pending_rows_.back()]);
}

void Readout::skip_to_time(Duration time) {
  while (get_next_due_time().value_or(Duration::max()) < time) pending_rows_.pop_back();
}

void Readout::publish_due_pieces(Duration now) {
  while (get_next_due_time().value_or(Duration::max()) <= now) {
    const std::uint32_t row = pending_rows_.back();
    pending_rows_.pop_back();
    record_.kinds[row] = publish_row(row, now);
  }
}

RecordedKind Readout::publish_row(std::uint32_t row, Duration now) {
  const PlannedFrame frame = get_frame(row);
  const bool is_stray = row >= record_.kinds.size() - stray_events_.size();
  const auto is_selected = [&](PlannedAction action) {
    return !is_stray && is_piece_selected(plan_, action, frame, index_);
  };
  if (!frame.run->includes_sender(index_) || is_selected(PlannedAction::kOmitPieces)) {
    return RecordedKind::kOmitted;
  }
  record_.publish_times[row] = record_.convert_to_ticks(now);
  if (is_selected(PlannedAction::kSkipPieces)) {
    const PublishResult result = producer_.skip_frame(Tag{row}.make_id(frame));
    return result == PublishResult::kQueued ? RecordedKind::kSkipped : RecordedKind::kOverflow;
  }
  const PieceContent content = get_piece_content(plan_, frame, index_);
  if (!publish_copy(frame, content, {.row = row})) return RecordedKind::kOverflow;
  return is_selected(PlannedAction::kDuplicatePieces) &&
                 publish_copy(frame, content, {.row = row, .is_duplicate = 1})
             ? RecordedKind::kPublishedTwice
             : RecordedKind::kPublished;
}

bool Readout::publish_copy(const PlannedFrame& frame, const PieceContent& content, Tag tag) {
  const std::optional<WrittenPiece> piece = writer_->write_piece(content);
  if (!piece) {
    std::ignore = producer_.report_overflow(tag.make_id(frame));
    return false;
  }
  tag.allocation_id = piece->allocation_id;
  const PublishResult result = producer_.publish_piece(
      tag.make_id(frame), piece->segments,
      supplies_checksum_
          ? std::optional(compute_segments_checksum(producer_.get_region(), piece->segments))
          : std::nullopt);
  if (result != PublishResult::kQueued && tag.has_allocation()) {
    writer_->free_piece(tag.allocation_id);
  }
  return result == PublishResult::kQueued;
}

// The clock is read after each poll: a preemption in between must not backdate an event.
void Readout::record_events(const std::function<Duration()>& get_time) {
  while (const auto event = producer_.poll_event()) record_event(*event, get_time());
}

void Readout::record_event(const PieceEvent& event, Duration now) {
  const Tag tag = Tag::decode_word(event.id.tag);
  std::uint8_t& recorded_outcome =
      (tag.is_duplicate ? record_.duplicate_outcomes : record_.outcomes)[tag.row];
  const auto outcome = static_cast<std::uint8_t>(event.outcome);
  const bool is_release = event.kind == PieceEvent::Kind::kReleased;
  if (!is_release && recorded_outcome == ReadoutRecord::kNoOutcome) {
    if (!tag.is_duplicate) record_.outcome_times[tag.row] = record_.convert_to_ticks(now);
    recorded_outcome = outcome;
    return;
  }
  // An inherited piece repeats its outcome. From an old copy of the buffer, that may be kUnknown.
  const bool is_inherited = std::ranges::binary_search(inherited_tags_, event.id.tag);
  const bool is_consistent =
      recorded_outcome == outcome || (is_inherited && event.outcome == Outcome::kUnknown);
  if (!is_consistent || (!is_release && !is_inherited)) ++record_.header->error_count;
  if (is_release) record_release(tag, now);
}

void Readout::record_release(Tag tag, Duration now) {
  std::uint32_t& release_time = record_.release_times[tag.row];
  if (!tag.is_duplicate) release_time = std::min(release_time, record_.convert_to_ticks(now));
  if (tag.has_allocation()) writer_->free_piece(tag.allocation_id);
}

void run_readout(const EmulatorOptions& options) {
  const Duration batch_period = get_batch_period(options.plan);
  // Most readouts poll for events when they publish, unless that is later than this. The first few
  // always wait on the descriptor, so that the earliest arrival of each outcome is exact.
  constexpr std::uint32_t kWaitingReadoutCount = 3;
  const Duration max_poll_period = options.index < kWaitingReadoutCount ? 0ms : 6ms;

  disable_wakeup_preemption();
  const bool is_restart = read_start_time(options.start_file).has_value();
  Readout readout(options);
  const TimePoint start_time = wait_for_start_time(options.start_file);
  const auto get_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  if (is_restart) readout.skip_to_time(get_time());
  while (true) {
    readout.record_events(get_time);  // First, so that publishing reuses descriptors in the cache.
    const Duration now = get_time();
    readout.publish_due_pieces(now);
    const Duration wake_time =
        std::max(readout.get_next_due_time().value_or(now + 1h), now + batch_period);
    while (wake_time - get_time() > max_poll_period &&
           readout.get_producer().wait_for_events(wake_time - get_time())) {
      readout.record_events(get_time);
    }
    std::this_thread::sleep_for(wake_time - get_time());
  }
}

}  // namespace tfb
