// Reads the ledger's files back in the background, so that damage is repaired while a peer still
// has the records.
#pragma once

#include <condition_variable>
#include <thread>

#include "base/time.h"
#include "ledger/reader.h"

namespace tfb {

struct ScrubOptions {
  // 250 times the ledger's growth at 357 Hz, and a small part of any disk's bandwidth.
  std::uint64_t bytes_per_s = 8 << 20;
  Duration pass_interval = 1s;
};

// Verifies every segment and index file of `reader` in each pass. The first pass starts at once.
class LedgerScrubber {
 public:
  // `on_damage` is called on the scrubber's thread, and also for a segment that was cut meanwhile.
  LedgerScrubber(std::filesystem::path directory, const LedgerReader& reader, ScrubOptions options,
                 LedgerReader::DamageCallback on_damage);

  std::uint64_t get_pass_count() const { return pass_count_; }

 private:
  void run_passes(const std::stop_token& stop);
  bool has_damage(const SegmentSummary& segment, const std::stop_token& stop);
  void sleep_for(Duration duration, const std::stop_token& stop);

  const std::filesystem::path directory_;
  const LedgerReader& reader_;
  const ScrubOptions options_;
  const LedgerReader::DamageCallback on_damage_;
  std::uint64_t bytes_since_sleep_ = 0;
  std::atomic<std::uint64_t> pass_count_ = 0;
  std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::jthread thread_;  // Last, so that it stops first.
};

}  // namespace tfb
