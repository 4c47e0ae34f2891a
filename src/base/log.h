// Structured log lines on standard error, in logfmt:
//   time=2027-01-07T03:30:00.123Z level=warning node=proc-0001 event=dial_failed peer=flp-007
// Thread-safe. It never blocks on the output, and limits the rate of each event name.
#pragma once

#include <fmt/format.h>

#include <initializer_list>
#include <string>
#include <string_view>

namespace tfb {

struct LogField {
  template <typename Value>
  LogField(std::string_view field_key, const Value& field_value)
      : key(field_key), value(fmt::to_string(field_value)) {}

  std::string_view key;
  std::string value;
};

using LogFields = std::initializer_list<LogField>;

// Until this is called, nothing is logged, as in commands and tests.
void start_logging(std::string node_name);
// Waits briefly until the queued lines are written.
void flush_log();

// `event` is a string literal.
void log_info(std::string_view event, LogFields fields = {});
void log_warning(std::string_view event, LogFields fields = {});
void log_error(std::string_view event, LogFields fields = {});

}  // namespace tfb
