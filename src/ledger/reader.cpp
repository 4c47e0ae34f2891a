#include "ledger/reader.h"

#include "base/codec.h"
#include "ledger/archive.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxPageBytes = 512 << 10;

// Fills one page from the records of one segment.
class PageBuilder {
 public:
  PageBuilder(const LedgerQuery& query, const RecordFilter& filter, LedgerPage& page)
      : query_(query), filter_(filter), page_(page) {}

  bool is_full() const { return encoded_records_.size() >= kMaxPageBytes; }

  void add_entry(const IndexedRecord& entry) {
    if (!matches_filter(filter_, entry.record)) return;
    if (query_.summarized_run_id) {
      add_record(page_.progress, entry.record);
    } else {
      page_.records.push_back(entry);
      append_encoded(entry, encoded_records_);
    }
  }

  bool can_use_index(const SegmentSummary& segment, RecordRange range) const {
    if (!segment.is_sealed) return false;
    if (query_.summarized_run_id) return range == segment.range;
    return (filter_.types & get_routine_type_mask()) == 0;
  }

  // Returns the index at which the next page starts.
  std::uint64_t add_from_index(SegmentIndex index, RecordRange range) {
    if (query_.summarized_run_id) {
      page_.progress = std::move(index.runs[*query_.summarized_run_id]);
      return range.end;
    }
    Decoder decoder = Decoder::create_for_record(index.other_records);
    for (IndexedRecord entry; decoder.read_value(entry) && entry.index < range.end;) {
      if (entry.index >= range.first) add_entry(entry);
      if (is_full()) return entry.index + 1;
    }
    return range.end;
  }

 private:
  const LedgerQuery& query_;
  const RecordFilter& filter_;
  LedgerPage& page_;
  Bytes encoded_records_;
};

}  // namespace

std::filesystem::path get_ledger_directory(const std::filesystem::path& data_directory) {
  return data_directory / "ledger";
}

LedgerReader::LedgerReader(std::filesystem::path directory)
    : directory_(std::move(directory)), start_index_(read_start_index(directory_)) {
  for (const SegmentSummary& summary : load_segment_summaries(directory_)) {
    segments_[summary.range.first] = summary;
  }
}

LedgerPage LedgerReader::read_page(const LedgerQuery& query,
                                   const DamageCallback& on_damage) const {
  const RecordFilter filter = query.summarized_run_id
                                  ? RecordFilter{.frames = RunFrames{*query.summarized_run_id}}
                                  : query.filter;
  LedgerPage page{.next_index = query.range.end, .start_index = start_index_};
  if (query.includes_archived_names && query.range.first < page.start_index) {
    page.next_index = std::min(query.range.end, page.start_index);
    PageBuilder builder(query, filter, page);
    for (const IndexedRecord& entry : read_archived_names(directory_, page.start_index)) {
      if (entry.index < query.range.first || entry.index >= page.next_index) continue;
      builder.add_entry(entry);
      if (builder.is_full()) page.next_index = entry.index + 1;
    }
    return page;
  }
  const std::uint64_t start_index = std::max(query.range.first, page.start_index);
  const auto segment = select_segment({start_index, query.range.end}, filter, page.missing);
  if (!segment) return page;
  const std::uint64_t first_index = segment->range.first;
  const RecordRange range{std::max(start_index, first_index),
                          std::min(query.range.end, segment->range.end)};

  PageBuilder builder(query, filter, page);
  if (builder.can_use_index(*segment, range)) {
    if (auto index = read_segment_index(directory_, first_index)) {
      page.next_index = builder.add_from_index(std::move(*index), range);
      return page;
    }
  }
  page.next_index = scan_segment(directory_, first_index, range, [&](const IndexedRecord& entry) {
    builder.add_entry(entry);
    return !builder.is_full();
  });
  if (page.next_index == range.first) {
    page.missing.push_back(range);
    page.next_index = range.end;
    if (on_damage) on_damage(first_index);
  }
  return page;
}

std::optional<SegmentSummary> LedgerReader::select_segment(
    RecordRange range, const RecordFilter& filter, std::vector<RecordRange>& missing) const {
  const std::lock_guard lock(mutex_);
  auto position = segments_.upper_bound(range.first);
  if (position != segments_.begin()) --position;
  for (; position != segments_.end() && position->first < range.end; ++position) {
    const SegmentSummary& segment = position->second;
    if (segment.range.end <= std::max(range.first, segment.range.first)) continue;
    if (segment.range.first > range.first) missing.push_back({range.first, segment.range.first});
    if (range.first < range.end && may_match_filter(filter, segment)) return segment;
    range.first = segment.range.end;
  }
  if (range.first < range.end) missing.push_back(range);
  return std::nullopt;
}

std::vector<RecordRange> LedgerReader::find_missing_ranges(RecordRange range) const {
  std::vector<RecordRange> missing;
  select_segment({std::max(range.first, get_start_index()), range.end}, {.types = 0}, missing);
  return missing;
}

std::uint64_t LedgerReader::get_end_index() const {
  const std::lock_guard lock(mutex_);
  return segments_.empty() ? 0 : segments_.rbegin()->second.range.end;
}

std::optional<SegmentSummary> LedgerReader::find_segment(std::uint64_t index) const {
  const std::lock_guard lock(mutex_);
  const auto next = segments_.upper_bound(index);
  if (next == segments_.begin()) return std::nullopt;
  return std::prev(next)->second;
}

std::vector<SegmentSummary> LedgerReader::list_segments() const {
  const std::lock_guard lock(mutex_);
  std::vector<SegmentSummary> summaries;
  for (const auto& [first_index, summary] : segments_) summaries.push_back(summary);
  return summaries;
}

void LedgerReader::update_segment(const SegmentSummary& summary) {
  const std::lock_guard lock(mutex_);
  if (summary.range.first == summary.range.end) {
    segments_.erase(summary.range.first);
  } else {
    segments_[summary.range.first] = summary;
  }
}

}  // namespace tfb
