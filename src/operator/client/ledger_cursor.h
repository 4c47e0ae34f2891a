// A position in the ledger from which a later request continues, at any server.
#pragma once

#include "operator/client/ledger_session.h"

namespace tfb {

// The position after `record_count` records. A forced recovery can replace records, so it also has
// the time of the last one.
struct LedgerCursor {
  auto operator<=>(const LedgerCursor&) const = default;

  std::uint64_t record_count = 0;
  std::int64_t unix_time_us = 0;  // 0: not known.
};

// RECORD_COUNT-TIME.
std::string format_cursor(LedgerCursor cursor);
// It also accepts RECORD_COUNT alone.
std::optional<LedgerCursor> try_parse_cursor(std::string_view text);
LedgerCursor read_cursor(LedgerSession& ledger, std::uint64_t record_count);
// Throws OperatorError: kRefused if `cursor` is of another ledger, and kUnavailable if this one has
// not reached it.
void check_cursor(LedgerSession& ledger, LedgerCursor cursor);

}  // namespace tfb
