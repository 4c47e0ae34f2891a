#include "operator/api/export_range.h"

#include <fmt/core.h>

#include <sstream>

namespace tfb {
namespace {

using std::chrono::microseconds;

// Added to the `next_index` of a query with an age in `since`, to tell a later page from a first
// one that begins at a record's index. The sum is exact as a JSON number of double precision.
constexpr std::uint64_t kResolvedAgeFlag = std::uint64_t{1} << 52;

// Of a text that parse_time accepts.
bool is_age(const std::string& time) { return !time.empty() && !time.ends_with('Z'); }

}  // namespace

ExportRange::ExportRange(LedgerQueryOptions options, std::uint64_t first_index,
                         const std::string& continuation)
    : options_(std::move(options)),
      start_{first_index & ~kResolvedAgeFlag},
      has_start_age_(is_age(options_.since)) {
  if (!continuation.empty()) parse_continuation(continuation);
  if (first_index == 0) return;
  if (is_age(options_.until)) {
    throw std::invalid_argument(
        fmt::format("until={:.100} is an age, which would end each page at another time: continue "
                    "with cursor set to next_cursor, instead of first_index",
                    options_.until));
  }
  // The first page has resolved the age, and `first_index` lies after that time.
  if ((first_index & kResolvedAgeFlag) != 0 && has_start_age_) options_.since.clear();
}

void ExportRange::parse_continuation(const std::string& text) {
  std::istringstream fields(text);
  std::string position;
  std::string end_position;
  std::int64_t min_time_us = 0;
  std::int64_t max_time_us = 0;
  char separator = 0;
  std::getline(std::getline(fields, position, '_'), end_position, '_') >> min_time_us >>
      separator >> max_time_us;
  const std::optional<LedgerCursor> start = try_parse_cursor(position);
  end_ = try_parse_cursor(end_position);
  if (!start || !end_ || fields.fail() || !fields.eof() || separator != '_') {
    throw std::invalid_argument(
        fmt::format("cursor='{:.100}' is invalid: expected the next_cursor of a page", text));
  }
  start_ = *start;
  times_ = RecordFilter{.min_unix_time = microseconds(min_time_us),
                        .max_unix_time = microseconds(max_time_us)};
}

RecordFilter ExportRange::resolve_times(microseconds now) {
  if (!times_) times_ = options_.make_time_filter(now);
  return *times_;
}

void ExportRange::check_start(LedgerSession& ledger) const {
  if (start_.record_count == 0) return;
  check_cursor(ledger, start_);
  ledger.expect_records_from(start_.record_count);
}

RecordRange ExportRange::resolve_indexes(LedgerSession& ledger) {
  if (!end_) end_ = read_cursor(ledger, ledger.get_record_count());
  return {start_.record_count, end_->record_count};
}

void ExportRange::check_end(LedgerSession& ledger) const { check_cursor(ledger, end_.value()); }

std::optional<std::uint64_t> ExportRange::find_unverified_index(LedgerSession& ledger) const {
  if (start_.unix_time_us != 0) return std::nullopt;
  const std::vector<IndexedRecord> records = ledger.list_restorations(start_.record_count);
  return records.empty() ? std::nullopt : std::optional(records.front().index);
}

std::uint64_t ExportRange::get_next_index(const IndexedRecord& last_entry) const {
  return (last_entry.index + 1) | (has_start_age_ ? kResolvedAgeFlag : 0);
}

std::string ExportRange::format_continuation(const IndexedRecord& last_entry) const {
  return fmt::format("{}_{}_{}_{}",
                     format_cursor({last_entry.index + 1, last_entry.record.unix_time.count()}),
                     format_cursor(end_.value()), times_.value().min_unix_time.count(),
                     times_.value().max_unix_time.count());
}

}  // namespace tfb
