// Reads the events that follow a position in the ledger, as server-sent events.
#pragma once

#include "operator/api/operator_api.h"

namespace tfb {

// The position after `record_count` records, which is the id of a message. A forced recovery can
// replace records, so it also has the time of the last one.
struct EventCursor {
  std::uint64_t record_count = 0;
  std::int64_t unix_time_us = 0;  // 0: not known.
};

// RECORD_COUNT or RECORD_COUNT-TIME. Throws std::invalid_argument.
EventCursor parse_cursor(const std::string& text);
// The first message of a stream, which has only an id.
std::string format_position(EventCursor cursor);

struct EventMessage {
  EventCursor cursor;  // After the event.
  std::string text;
};

struct EventPage {
  std::vector<EventMessage> messages;
  EventCursor end;
};

// Without `cursor`, returns only the present position. Throws OperatorError: kRefused if the
// position is of another ledger, and otherwise kUnavailable.
EventPage read_event_page(OperatorApi& api, std::optional<EventCursor> cursor);

}  // namespace tfb
