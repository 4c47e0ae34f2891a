#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/codec.h"
#include "base/time.h"
#include "ledger/block_file.h"
#include "ledger/store.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {

inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 20s;
  while (!condition() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(1ms);
  return condition();
}

// Records of two runs, with releases out of order. Different seeds differ in every record.
inline std::vector<LedgerRecord> make_records(std::size_t count, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<LedgerRecord> records;
  for (std::uint64_t index = 0; index < count; ++index) {
    const FrameKey key{index < count / 2 ? 1U : 2U, index / 2 + random() % 20};
    const std::vector<LedgerEvent> events{
        FrameAssigned{key},
        FrameSaved{key, AttemptId{index}, ReceiverId{3}, random() % 5000},
        FrameReleased{key, ReceiverId{3}, ReleaseResult::kReconstructed, 100},
        FrameReleased{key, ReceiverId{3}, ReleaseResult::kLost, 100},
        FramesDropped{key.run_id, {key.frame_id, key.frame_id + 2}, Outcome::kNoCredit},
        OperatorCommandLogged{std::string(random() % 40, 'x')}};
    records.push_back(
        {std::chrono::microseconds(index * 1000 + seed), events[random() % events.size()]});
  }
  return records;
}

inline std::span<const LedgerRecord> get_part(const std::vector<LedgerRecord>& records,
                                              RecordRange range) {
  return std::span(records).subspan(range.first, range.end - range.first);
}

// All pages of a query, as one.
template <typename Source>
LedgerPage read_all_pages(Source& source, LedgerQuery query) {
  LedgerPage result;
  while (query.range.first < query.range.end) {
    const LedgerPage page = source.read_page(query);
    result.missing.insert(result.missing.end(), page.missing.begin(), page.missing.end());
    result.records.insert(result.records.end(), page.records.begin(), page.records.end());
    merge_progress(result.progress, page.progress);
    query.range.first = page.next_index;
  }
  return result;
}

// Expects that each index is either correct or reported as missing. Returns the missing ranges.
template <typename Source>
std::vector<RecordRange> verify_records(Source& source, const std::vector<LedgerRecord>& expected) {
  const LedgerPage page = read_all_pages(source, {{0, expected.size()}});
  std::vector<int> occurrences(expected.size());
  for (const IndexedRecord& entry : page.records) {
    EXPECT_EQ(encode(entry.record), encode(expected.at(entry.index))) << "index " << entry.index;
    ++occurrences.at(entry.index);
  }
  for (const RecordRange& gap : page.missing) {
    for (std::uint64_t index = gap.first; index < gap.end; ++index) ++occurrences.at(index);
  }
  EXPECT_THAT(occurrences, testing::Each(1));
  return page.missing;
}

// Writes blocks of 10 records.
inline void write_store(const std::filesystem::path& directory,
                        const std::vector<LedgerRecord>& records, std::uint64_t segment_size) {
  LedgerStore store(directory, segment_size);
  for (std::uint64_t first = 0; first < records.size(); first += 10) {
    store.write_records(first, get_part(records, {first, std::min(first + 10, records.size())}));
  }
  store.sync_segments();
  store.seal_segments();
}

}  // namespace tfb
