// Parsing and formatting for people.
#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace tfb {

std::chrono::microseconds get_unix_time();
// As 2027-01-07T03:30:00.123Z.
std::string format_unix_time(std::chrono::microseconds unix_time);
// Accepts a UTC time as above, or a time before `now` such as 90s, 10m, 2h or 1d. Throws
// std::invalid_argument.
std::chrono::microseconds parse_time(const std::string& text, std::chrono::microseconds now);

// As proc-[0001-0040,0077], which selectors accept. A long result ends in "...".
std::string format_node_names(std::vector<std::string> names);
// Replaces control characters, so that a stored description cannot forge lines on a terminal.
std::string escape_text(std::string text);
// Aligns the columns. The first row is the heading.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

}  // namespace tfb
