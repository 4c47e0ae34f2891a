#include "api/event_page.h"

#include <fmt/core.h>

#include <charconv>

#include "operator/client/errors.h"
#include "operator/client/ledger_session.h"
#include "operator/format/record_json.h"
#include "operator/reports/event_report.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxPageEventCount = 1000;

std::string format_cursor(EventCursor cursor) {
  return fmt::format("{}-{}", cursor.record_count, cursor.unix_time_us);
}

EventMessage make_message(EventCursor cursor, Json event) {
  const std::string id = format_cursor(cursor);
  event["id"] = id;
  return {cursor, fmt::format("id: {}\ndata: {}\n\n", id, format_json(event))};
}

EventMessage make_gap_message(RecordRange gap) {
  return make_message(
      {gap.end},
      {{"type", "records_missing"},
       {"message", fmt::format("{} records are archived or missing, and may have had events",
                               gap.end - gap.first)},
       {"nodes", Json::array()},
       {"peers", Json::array()},
       {"record", describe_gap(gap)}});
}

EventCursor read_cursor(LedgerSession& ledger, std::uint64_t record_count) {
  EventCursor cursor{record_count};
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
void check_cursor(LedgerSession& ledger, EventCursor cursor) {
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

// The first events and gaps from `first_index` on. A page ends at a gap.
struct EventScan {
  std::vector<IndexedRecord> records;
  std::optional<RecordRange> gap;
};

EventScan scan_events(LedgerSession& ledger, std::uint64_t first_index) {
  EventScan scan;
  ledger.visit_records(
      {.types = get_event_types()},
      [&](const IndexedRecord& entry) {
        if (scan.gap) return false;
        scan.records.push_back(entry);
        return scan.records.size() < kMaxPageEventCount;
      },
      [&](RecordRange gap) { scan.gap = scan.gap.value_or(gap); }, {first_index, UINT64_MAX});
  if (first_index < ledger.get_start_index())
    return {.gap = {{first_index, ledger.get_start_index()}}};
  return scan;
}

}  // namespace

EventCursor parse_cursor(const std::string& text) {
  EventCursor cursor;
  const char* end = text.data() + text.size();
  auto result = std::from_chars(text.data(), end, cursor.record_count);
  if (result.ec == std::errc() && *result.ptr == '-') {
    result = std::from_chars(result.ptr + 1, end, cursor.unix_time_us);
  }
  if (result.ec == std::errc() && result.ptr == end) return cursor;
  throw std::invalid_argument(
      fmt::format("after='{:.100}' is invalid: expected the id of an event, or 0", text));
}

std::string format_position(EventCursor cursor) {
  return fmt::format("id: {}\n\n", format_cursor(cursor));
}

EventPage read_event_page(OperatorApi& api, std::optional<EventCursor> cursor) {
  const ClusterView view = api.get_observer().fetch_ledger_ends(make_deadline({}));
  if (!view.has_leader_status()) {
    throw OperatorError(OperatorError::Kind::kUnavailable,
                        fmt::format("no leader answered ({})", view.describe_replicas()));
  }
  LedgerSession ledger = open_cluster_ledger(api.get_observer(), view);
  if (!cursor) return {.end = read_cursor(ledger, ledger.get_record_count())};
  check_cursor(ledger, *cursor);
  EventScan scan = scan_events(ledger, cursor->record_count);
  EventPage page;
  NodeDirectory nodes;
  if (!scan.records.empty()) {
    // The nodes' names cost a whole status and every registration, so only events fetch them.
    nodes.add_config(api.get_config());
    nodes.add_status(api.fetch_view({}).get_status());
    ledger.translate_ids_into(nodes);
    scan = scan_events(ledger, cursor->record_count);
    const Json events = describe_each_event(ledger, nodes, scan.records);
    for (std::size_t index = 0; index < events.size(); ++index) {
      const IndexedRecord& entry = scan.records[index];
      page.messages.push_back(
          make_message({entry.index + 1, entry.record.unix_time.count()}, events[index]));
    }
  }
  std::uint64_t end_index = ledger.get_record_count();
  if (scan.records.size() == kMaxPageEventCount) {
    end_index = scan.records.back().index + 1;
  } else if (scan.gap && scan.gap->end >= end_index) {
    end_index = scan.gap->first;  // The replica may not have written these records yet.
  } else if (scan.gap) {
    end_index = scan.gap->end;
    page.messages.push_back(make_gap_message(*scan.gap));
  }
  page.end = read_cursor(ledger, end_index);
  return page;
}

}  // namespace tfb
