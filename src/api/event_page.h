// Reads the events that follow a position in the ledger, as server-sent events.
#pragma once

#include "operator/api/operator_api.h"
#include "operator/client/ledger_cursor.h"

namespace tfb {

using EventCursor = LedgerCursor;  // It is also the id of a message.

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

// Reads any number of pages from one prefix of the ledger, after one round of status requests.
class EventPageReader {
 public:
  // `api` outlives the object. Throws OperatorError if no leader answers.
  explicit EventPageReader(OperatorApi& api);

  // Without `cursor`, returns only the present position. Throws OperatorError: kRefused if the
  // position is of another ledger, and otherwise kUnavailable.
  EventPage read_page(std::optional<EventCursor> cursor);

 private:
  void load_node_names();

  OperatorApi& api_;
  LedgerSession ledger_;
  std::optional<NodeDirectory> nodes_;
};

}  // namespace tfb
