#include "ledger/ledger.h"

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/check.h"
#include "base/codec.h"
#include "base/log.h"
#include "ledger/lost_ranges.h"
#include "ledger/store.h"

namespace tfb {
namespace {

using Clock = std::chrono::steady_clock;

// How long a query waits for records that are still on their way to the file.
constexpr Duration kQueryWait = 500ms;

constexpr std::size_t kMaxBatchBytes = 512 << 10;
// Each read of a bad sector can stall the disk, and with it the consensus log.
constexpr Duration kMaxSalvagePeriod = 1h;

// Encoded, the records take about as much memory as their log entries. Without records, it marks
// the end of a gap, as after a snapshot.
struct QueuedBatch {
  RecordRange range;
  std::uint64_t replay_start_index = 0;  // See LedgerStore::append_records.
  Bytes payload;
};

std::vector<LedgerRecord> decode_batch(const QueuedBatch& batch) {
  std::vector<LedgerRecord> records(batch.range.end - batch.range.first);
  Decoder decoder(batch.payload);
  for (LedgerRecord& record : records) {
    check_invariant(decoder.read_value(record), "a queued record can be decoded");
  }
  return records;
}

// Runs `step`, and logs its error: a disk that is full now may have space at the next period.
void run_logged(const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& error) {
    log_error("ledger_write_failed", {{"cause", error.what()}});
  }
}

}  // namespace

class Ledger::Implementation {
 public:
  explicit Implementation(LedgerOptions options)
      : options_(std::move(options)),
        store_(get_ledger_directory(options_.data_directory), options_.segment_record_count),
        writer_([this](const std::stop_token& stop) { run_writer(stop); }),
        copier_([this](const std::stop_token& stop) { run_copier(stop); }),
        scrubber_(get_ledger_directory(options_.data_directory), store_.get_reader(),
                  options_.scrub,
                  [this](std::uint64_t first_index) { request_repair(first_index); }) {}

  void append_records(std::uint64_t first_index, std::span<const LedgerRecord> records) {
    const std::lock_guard lock(mutex_);
    const bool is_trusted = std::exchange(is_next_append_trusted_, false);
    if (first_index != appended_end_ && !is_trusted) replay_start_index_ = first_index;
    // Only the first jump can be to the own snapshot.
    const bool is_jump = std::exchange(has_appended_, true) && first_index != appended_end_;
    if (is_jump || first_index + records.size() > own_record_count_) {
      const std::uint64_t own_count = std::exchange(own_record_count_, UINT64_MAX);
      if (std::min(own_count, is_jump ? first_index : UINT64_MAX) <
          store_.get_reader().get_start_index())
        must_clear_start_ = true;
    }
    appended_end_ = first_index + records.size();
    if (queue_.empty() || queue_.back().range.end != first_index ||
        queue_.back().payload.size() >= kMaxBatchBytes) {
      queue_.push_back({{first_index, first_index}, replay_start_index_});
    }
    for (const LedgerRecord& record : records) append_encoded(record, queue_.back().payload);
    queue_.back().range.end += records.size();
  }

  void trust_stored_records() {
    const std::lock_guard lock(mutex_);
    is_next_append_trusted_ = true;
  }

  void set_own_record_count(std::uint64_t record_count) {
    const std::lock_guard lock(mutex_);
    own_record_count_ = record_count;
  }

  std::uint64_t get_durable_record_count() const { return durable_count_; }

  std::uint64_t get_contiguous_record_count() const {
    return store_.get_reader().find_missing_ranges({0, UINT64_MAX}).at(0).first;
  }

  LedgerState get_state() const {
    LedgerState state{.end_index = store_.get_reader().get_end_index()};
    for (const RecordRange& gap : find_gaps()) {
      state.missing_record_count += gap.end - gap.first;
      state.is_copying |= gap.end > abandoned_end_;
    }
    constexpr std::uintmax_t kMinAvailableBytes = 4 << 20;  // A minute of records at 357 Hz.
    std::error_code error;                                  // The sizes are then the maximum.
    state.is_disk_full =
        std::filesystem::space(options_.data_directory, error).available < kMinAvailableBytes;
    return state;
  }

  ScrubCounters get_scrub_counters() const {
    return {scrubber_.get_pass_count(), store_.get_damaged_segment_count()};
  }

  LedgerPage read_page(const LedgerQuery& query) {
    // A peer would adopt the start.
    if (must_clear_start_) return {.missing = {query.range}, .next_index = query.range.end};
    const std::uint64_t written_end = written_end_;
    LedgerPage page = read_stored_page(query);
    if (page.missing.empty() || page.missing.back().end <= written_end) return page;
    wait_until_written(page.missing.back().end);
    return read_stored_page(query);
  }

 private:
  LedgerPage read_stored_page(const LedgerQuery& query) {
    return store_.get_reader().read_page(
        query, [this](std::uint64_t first_index) { request_repair(first_index); });
  }

  void request_repair(std::uint64_t first_index) {
    const std::lock_guard lock(mutex_);
    damaged_segments_.insert(first_index);
  }

  void wait_until_written(std::uint64_t end_index) {
    {
      const std::lock_guard lock(mutex_);
      is_write_requested_ = true;
    }
    condition_.notify_all();
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kQueryWait, [&] { return written_end_ >= end_index; });
  }

  std::vector<RecordRange> find_gaps() const {
    return store_.get_reader().find_missing_ranges({0, written_end_});
  }

  void run_writer(const std::stop_token& stop) {
    for (bool is_last = false; !is_last;) {
      {
        std::unique_lock lock(mutex_);
        condition_.wait_for(lock, stop, options_.write_period,
                            [&] { return std::exchange(is_write_requested_, false); });
      }
      is_last = stop.stop_requested();
      const std::lock_guard lock(store_mutex_);
      run_logged([this] { write_queue(); });
      run_logged([this] { repeat_salvage(); });
      condition_.notify_all();
      if (is_last || is_sync_requested_ || Clock::now() >= next_sync_time_) {
        run_logged([this] { sync_store(); });
      }
    }
  }

  void write_queue() {
    std::set<std::uint64_t> damaged_segments;
    {
      const std::lock_guard lock(mutex_);
      std::ranges::move(std::exchange(queue_, {}), std::back_inserter(unsynced_batches_));
      damaged_segments.swap(damaged_segments_);
    }
    // The archive may be of a history that a forced recovery has abandoned. If it is not, a peer
    // supplies its records or its start again.
    if (must_clear_start_) {
      store_.clear_start_index();
      must_clear_start_ = false;
    }
    for (const std::uint64_t first_index : damaged_segments) {
      run_logged([&] { store_.repair_segment(first_index); });
    }
    for (; written_batch_count_ < unsynced_batches_.size(); ++written_batch_count_) {
      const QueuedBatch& batch = unsynced_batches_[written_batch_count_];
      store_.append_records(batch.range.first, decode_batch(batch), batch.replay_start_index);
      const std::lock_guard lock(mutex_);
      written_end_ = std::max(written_end_.load(), batch.range.end);
    }
  }

  void repeat_salvage() {
    if (!store_.has_salvage_files() || find_gaps().empty()) salvage_period_ = options_.sync_period;
    if (Clock::now() < salvage_time_ + salvage_period_) return;
    salvage_time_ = Clock::now();
    if (find_gaps().empty()) return;
    salvage_period_ = std::min(2 * salvage_period_, kMaxSalvagePeriod);
    store_.read_salvage_files();
  }

  void sync_store() {
    is_sync_requested_ = false;
    const bool is_durable = store_.sync_segments();
    const auto written_count = static_cast<std::ptrdiff_t>(std::exchange(written_batch_count_, 0));
    if (!is_durable) {
      next_sync_time_ = Clock::now() + options_.sync_period;
      return;
    }
    unsynced_batches_.erase(unsynced_batches_.begin(), unsynced_batches_.begin() + written_count);
    // The log still has the records that wait for a write, so no timeout makes them a gap.
    std::uint64_t count = written_end_;
    if (!unsynced_batches_.empty()) count = std::min(count, unsynced_batches_.front().range.first);
    for (const RecordRange& gap : find_gaps()) {
      if (gap.end > abandoned_end_) count = std::min(count, gap.first);
    }
    // A sync that achieved nothing starts no period, so the first records after a start are
    // durable at once: a recovering replica waits for them before it votes.
    if (count > durable_count_) {
      durable_count_ = count;
      next_sync_time_ = Clock::now() + options_.sync_period;
    }
    store_.seal_segments();
  }

  void run_copier(const std::stop_token& stop) {
    TimePoint progress_time = Clock::now();
    while (!stop.stop_requested()) {
      const std::vector<RecordRange> gaps = find_gaps();
      bool has_progress = false;
      bool has_unreachable_peer = false;
      for (const RecordRange& gap : gaps) {
        for (const LedgerPeer& peer : options_.peers) {
          if (has_progress || stop.stop_requested()) break;
          run_logged([&] { has_progress = copy_page(peer, gap, has_unreachable_peer); });
        }
      }
      if (has_progress || gaps.empty()) progress_time = Clock::now();
      if (has_progress) continue;
      if (!gaps.empty() && gaps.front().first < peer_start_index_) {
        run_logged([this] { adopt_start_index(); });
      }
      const Duration timeout =
          has_unreachable_peer ? options_.unreachable_gap_timeout : options_.absent_gap_timeout;
      const bool is_abandoned = !gaps.empty() && gaps.back().end <= abandoned_end_;
      if (is_abandoned) {
        progress_time = Clock::now();
      } else if (!gaps.empty() && Clock::now() - progress_time >= timeout) {
        log_error("ledger_records_unavailable",
                  {{"first_index", gaps.front().first}, {"end_index", gaps.back().end}});
        abandoned_end_ = gaps.back().end;
      }
      if (!gaps.empty() && gaps.back().end <= abandoned_end_ && !has_unreachable_peer) {
        run_logged([&] { mark_ranges_lost(get_ledger_directory(options_.data_directory), gaps); });
      }
      std::unique_lock lock(copier_mutex_);
      copier_condition_.wait_for(lock, stop,
                                 is_abandoned ? options_.absent_gap_timeout : options_.write_period,
                                 [] { return false; });
    }
  }

  // No peer supplies the first gap, because one has archived its records.
  void adopt_start_index() {
    const std::lock_guard lock(store_mutex_);
    store_.raise_start_index(peer_start_index_);
    is_sync_requested_ = true;
    log_info("ledger_start_adopted", {{"start_index", peer_start_index_}});
  }

  // Returns an index below `end_index` at which no stored record differs from the peer's.
  std::uint64_t find_common_index(const LedgerPeer& peer, std::uint64_t end_index) {
    for (std::uint64_t distance = 1; distance < end_index; distance *= 4) {
      const LedgerQuery query{{end_index - distance, end_index - distance + 1}};
      const LedgerPage own = read_stored_page(query);
      const std::optional<LedgerPage> page = own.records.empty() ? std::nullopt : peer(query);
      if (!page || page->records.empty() || encode(page->records) == encode(own.records)) {
        return query.range.first;
      }
    }
    return 0;
  }

  // Returns true if the peer had records of `gap`. The query begins before the gap, so that the
  // store notices a tail from an abandoned history.
  bool copy_page(const LedgerPeer& peer, RecordRange gap, bool& has_unreachable_peer) {
    bool is_start_checked = false;
    for (RecordRange range{gap.first == 0 ? 0 : gap.first - 1, gap.end}; range.first < range.end;) {
      std::optional<LedgerPage> page = peer({range});
      has_unreachable_peer |= !page;
      if (!page || page->next_index <= range.first) break;
      // A start beyond this replica's history may belong to an abandoned one.
      if (page->start_index <= written_end_)
        peer_start_index_ = std::max(peer_start_index_, page->start_index);
      if (!std::exchange(is_start_checked, true) && gap.first > 1) {
        const std::uint64_t common_index = find_common_index(peer, gap.first);
        if (std::exchange(range.first, common_index) != common_index) continue;
      }
      RecordBatch batch{page->records.empty() ? 0 : page->records.front().index};
      for (IndexedRecord& entry : page->records) {
        if (entry.index != batch.get_end_index() || entry.index >= gap.end) break;
        batch.records.push_back(std::move(entry.record));
      }
      const std::lock_guard lock(store_mutex_);
      store_.write_records(batch.first_index, batch.records);
      if (batch.get_end_index() >= gap.end) is_sync_requested_ = true;
      if (!batch.records.empty() && batch.get_end_index() > gap.first) return true;
      range.first = page->next_index;
    }
    return false;
  }

  const LedgerOptions options_;

  // Held during disk writes, so the replica's thread never takes it.
  std::mutex store_mutex_;
  LedgerStore store_;
  std::deque<QueuedBatch> unsynced_batches_;
  std::size_t written_batch_count_ = 0;  // The first ones of unsynced_batches_.
  TimePoint salvage_time_ = Clock::now();
  Duration salvage_period_{};
  TimePoint next_sync_time_;
  bool is_sync_requested_ = false;

  // Shared with the replica's thread, so it is held only briefly.
  std::mutex mutex_;
  std::condition_variable_any condition_;
  // The log bounds it and unsynced_batches_: no entry is compacted before its records are durable.
  std::deque<QueuedBatch> queue_;
  std::uint64_t appended_end_ = 0;
  std::uint64_t replay_start_index_ = 0;
  std::uint64_t own_record_count_ = 0;  // UINT64_MAX once a record has come from elsewhere.
  bool has_appended_ = false;
  bool is_next_append_trusted_ = false;
  std::set<std::uint64_t> damaged_segments_;
  bool is_write_requested_ = false;

  std::uint64_t peer_start_index_ = 0;  // The highest. Only the copier thread uses it.
  std::mutex copier_mutex_;
  std::condition_variable_any copier_condition_;

  std::atomic<std::uint64_t> written_end_ = 0;    // Each record below is stored, or in a gap.
  std::atomic<std::uint64_t> abandoned_end_ = 0;  // No peer supplied the gaps below in time.
  std::atomic<std::uint64_t> durable_count_ = 0;
  std::atomic<bool> must_clear_start_ = false;

  std::jthread writer_;
  std::jthread copier_;
  LedgerScrubber scrubber_;
};

Ledger::Ledger(LedgerOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}

Ledger::~Ledger() = default;

void Ledger::append_records(std::uint64_t first_record_index,
                            std::span<const LedgerRecord> records) {
  implementation_->append_records(first_record_index, records);
}

void Ledger::set_own_record_count(std::uint64_t record_count) {
  implementation_->set_own_record_count(record_count);
}

void Ledger::trust_stored_records() { implementation_->trust_stored_records(); }

std::uint64_t Ledger::get_durable_record_count() const {
  return implementation_->get_durable_record_count();
}

std::uint64_t Ledger::get_contiguous_record_count() const {
  return implementation_->get_contiguous_record_count();
}

LedgerState Ledger::get_state() const { return implementation_->get_state(); }

ScrubCounters Ledger::get_scrub_counters() const { return implementation_->get_scrub_counters(); }

LedgerPage Ledger::read_page(const LedgerQuery& query) { return implementation_->read_page(query); }

}  // namespace tfb
