#include "operator/client/ledger_cursor.h"

#include <fmt/core.h>

#include <charconv>

#include "operator/client/errors.h"

namespace tfb {

std::string format_cursor(LedgerCursor cursor) {
  return fmt::format("{}-{}", cursor.record_count, cursor.unix_time_us);
}

std::optional<LedgerCursor> try_parse_cursor(std::string_view text) {
  LedgerCursor cursor;
  auto result = std::from_chars(text.begin(), text.end(), cursor.record_count);
  if (result.ec == std::errc() && result.ptr != text.end() && *result.ptr == '-') {
    result = std::from_chars(result.ptr + 1, text.end(), cursor.unix_time_us);
  }
  return result.ec == std::errc() && result.ptr == text.end() ? std::optional(cursor)
                                                              : std::nullopt;
}

LedgerCursor read_cursor(LedgerSession& ledger, std::uint64_t record_count) {
  LedgerCursor cursor{record_count};
  if (record_count == 0) return cursor;
  const auto read_time = [&](const IndexedRecord& entry) {
    cursor.unix_time_us = entry.record.unix_time.count();
    return false;
  };
  ledger.visit_records({}, read_time, {}, {record_count - 1, record_count});
  return cursor;
}

// A leader that is new or deposed may not have reached the cursor. Only another record in its
// position, or a later one before it, shows that the ledger is a different one.
void check_cursor(LedgerSession& ledger, LedgerCursor cursor) {
  const bool is_reached = cursor.record_count <= ledger.get_record_count();
  const std::int64_t unix_time_us =
      read_cursor(ledger, std::min(cursor.record_count, ledger.get_record_count())).unix_time_us;
  const bool differs =
      is_reached ? unix_time_us != cursor.unix_time_us : unix_time_us > cursor.unix_time_us;
  if (differs && cursor.unix_time_us != 0 && unix_time_us != 0) {
    throw OperatorError(
        OperatorError::Kind::kRefused,
        fmt::format("the ledger does not have the position {}: it is of another cluster, or a "
                    "forced recovery has replaced it",
                    format_cursor(cursor)));
  }
  if (is_reached) return;
  throw OperatorError(OperatorError::Kind::kUnavailable,
                      fmt::format("the ledger, of {} records, has not reached the position {}",
                                  ledger.get_record_count(), format_cursor(cursor)));
}

}  // namespace tfb
