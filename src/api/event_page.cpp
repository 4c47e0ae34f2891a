#include "api/event_page.h"

#include <fmt/core.h>

#include "operator/client/errors.h"
#include "operator/format/record_json.h"
#include "operator/reports/event_report.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxPageEventCount = 1000;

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

LedgerSession open_current_ledger(OperatorApi& api) {
  const ClusterView view = api.get_observer().fetch_ledger_ends(make_deadline({}));
  if (view.has_leader_status()) return open_cluster_ledger(api.get_observer(), view);
  throw OperatorError(OperatorError::Kind::kUnavailable,
                      fmt::format("no leader answered ({})", view.describe_replicas()));
}

}  // namespace

EventCursor parse_cursor(const std::string& text) {
  if (const auto cursor = try_parse_cursor(text)) return *cursor;
  throw std::invalid_argument(
      fmt::format("after='{:.100}' is invalid: expected the id of an event, or 0", text));
}

std::string format_position(EventCursor cursor) {
  return fmt::format("id: {}\n\n", format_cursor(cursor));
}

EventPageReader::EventPageReader(OperatorApi& api) : api_(api), ledger_(open_current_ledger(api)) {}

// The names cost a whole status and every registration, so only events fetch them.
void EventPageReader::load_node_names() {
  NodeDirectory nodes;
  nodes.add_config(api_.get_config());
  nodes.add_status(api_.fetch_view({}).get_status());
  ledger_.translate_ids_into(nodes_.emplace(std::move(nodes)));
}

EventPage EventPageReader::read_page(std::optional<EventCursor> cursor) {
  if (!cursor) return {.end = read_cursor(ledger_, ledger_.get_record_count())};
  check_cursor(ledger_, *cursor);
  EventScan scan = scan_events(ledger_, cursor->record_count);
  EventPage page;
  if (!scan.records.empty() && !nodes_) {
    load_node_names();
    scan = scan_events(ledger_, cursor->record_count);
  }
  if (!scan.records.empty()) {
    const Json events = describe_each_event(ledger_, *nodes_, scan.records);
    for (std::size_t index = 0; index < events.size(); ++index) {
      const IndexedRecord& entry = scan.records[index];
      page.messages.push_back(
          make_message({entry.index + 1, entry.record.unix_time.count()}, events[index]));
    }
  }
  std::uint64_t end_index = ledger_.get_record_count();
  if (scan.records.size() == kMaxPageEventCount) {
    end_index = scan.records.back().index + 1;
  } else if (scan.gap && scan.gap->end >= end_index) {
    end_index = scan.gap->first;  // The replica may not have written these records yet.
  } else if (scan.gap) {
    end_index = scan.gap->end;
    page.messages.push_back(make_gap_message(*scan.gap));
  }
  page.end = read_cursor(ledger_, end_index);
  return page;
}

}  // namespace tfb
