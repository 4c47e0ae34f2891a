#include "ledger/scrubber.h"

#include "base/log.h"
#include "ledger/block_file.h"

namespace tfb {
namespace {

// A sync of the consensus log, on the same disk, queues behind about this many bytes at most.
constexpr std::uint64_t kBurstBytes = 512 << 10;

}  // namespace

LedgerScrubber::LedgerScrubber(std::filesystem::path directory, const LedgerReader& reader,
                               ScrubOptions options, LedgerReader::DamageCallback on_damage)
    : directory_(std::move(directory)),
      reader_(reader),
      options_(options),
      on_damage_(std::move(on_damage)),
      thread_([this](const std::stop_token& stop) { run_passes(stop); }) {}

void LedgerScrubber::run_passes(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    for (const SegmentSummary& segment : reader_.list_segments()) {
      if (stop.stop_requested()) return;
      try {
        if (has_damage(segment, stop)) on_damage_(segment.range.first);
      } catch (const std::exception& error) {
        log_error("ledger_scrub_failed", {{"cause", error.what()}});
      }
    }
    ++pass_count_;
    sleep_for(options_.pass_interval, stop);
  }
}

bool LedgerScrubber::has_damage(const SegmentSummary& segment, const std::stop_token& stop) {
  constexpr auto kType = LedgerFileType::kSegment;
  BlockReader file(get_ledger_file_path(directory_, segment.range.first, kType), kType);
  file.evict_cached_pages();
  for (std::uint64_t index = segment.range.first; index < segment.range.end;) {
    if (stop.stop_requested()) return false;
    const auto header = file.read_next_header();
    if (!header || header->first_index != index || !file.read_payload()) return true;
    index += header->record_count;
    bytes_since_sleep_ += sizeof(BlockHeader) + header->payload_bytes;
    if (bytes_since_sleep_ >= kBurstBytes) {
      sleep_for(Duration(1s) * std::exchange(bytes_since_sleep_, 0) / options_.bytes_per_s, stop);
    }
  }
  return segment.is_sealed && !read_segment_index(directory_, segment.range.first);
}

void LedgerScrubber::sleep_for(Duration duration, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stop_condition_.wait_for(lock, stop, duration, [] { return false; });
}

}  // namespace tfb
