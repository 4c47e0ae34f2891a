#include "operator/format/text.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <map>
#include <optional>
#include <set>

namespace tfb {
namespace {

using std::chrono::microseconds;

constexpr std::size_t kMaxNameListBytes = 160;
constexpr std::size_t kMaxNumberDigits = 18;

// Parses a non-negative decimal number of `unit`, followed by exactly `suffix`.
std::optional<microseconds> parse_quantity(std::string_view text, std::string_view suffix,
                                           std::chrono::seconds unit) {
  if (!text.ends_with(suffix)) return std::nullopt;
  const char* end = text.data() + text.size() - suffix.size();
  double value = -1;
  if (std::from_chars(text.data(), end, value).ptr != end || !(value >= 0 && value <= 1e7)) {
    return std::nullopt;
  }
  return std::chrono::round<microseconds>(value * unit);
}

std::string format_number_ranges(const std::set<std::uint64_t>& numbers, std::size_t width) {
  std::vector<std::string> ranges;
  for (auto next = numbers.begin(); next != numbers.end();) {
    const std::uint64_t first = *next++;
    std::uint64_t last = first;
    for (; next != numbers.end() && *next == last + 1; ++next) ++last;
    ranges.push_back(fmt::format("{:0{}}", first, width));
    if (last != first) ranges.back() += fmt::format("-{:0{}}", last, width);
  }
  return numbers.size() == 1 ? ranges.front() : fmt::format("[{}]", fmt::join(ranges, ","));
}

}  // namespace

microseconds get_unix_time() {
  return std::chrono::floor<microseconds>(std::chrono::system_clock::now().time_since_epoch());
}

std::string format_unix_time(microseconds unix_time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(unix_time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(seconds.count()),
                     (unix_time - seconds).count() / 1000);
}

microseconds parse_time(const std::string& text, microseconds now) {
  using namespace std::chrono_literals;
  const std::map<std::string_view, std::chrono::seconds> units{
      {"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  for (const auto& [suffix, unit] : units) {
    if (const auto age = parse_quantity(text, suffix, unit)) return now - *age;
  }
  std::tm fields{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:", &fields);
  const auto seconds = rest != nullptr ? parse_quantity(rest, "Z", 1s) : std::nullopt;
  const int day = fields.tm_mday;
  const std::chrono::seconds minute_start(timegm(&fields));  // Turns 31 February into March.
  if (seconds && *seconds < 61s && fields.tm_mday == day) return minute_start + *seconds;
  throw std::invalid_argument(fmt::format(
      "'{}' is not a time: expected 2027-01-07T03:30:00Z, or an age such as 90s, 10m, 2h or 1d",
      text));
}

std::string format_node_names(std::vector<std::string> names) {
  // The numbers at the ends of names, by prefix and width.
  std::map<std::pair<std::string, std::size_t>, std::set<std::uint64_t>> families;
  for (std::string& name : names) {
    const std::size_t digit_count = name.size() - (name.find_last_not_of("0123456789") + 1);
    const std::size_t width = std::min(digit_count, kMaxNumberDigits);
    std::uint64_t number = 0;
    std::from_chars(&name[name.size() - width], &name[name.size()], number);
    name.resize(name.size() - width);
    families[{name, width}].insert(number);
  }
  std::vector<std::string> parts;
  for (const auto& [family, numbers] : families) {
    const auto& [prefix, width] = family;
    parts.push_back(width == 0 ? prefix : prefix + format_number_ranges(numbers, width));
  }
  const std::string text = fmt::to_string(fmt::join(parts, " "));
  if (text.size() <= kMaxNameListBytes) return text;
  return fmt::format("{}... ({} nodes)", text.substr(0, kMaxNameListBytes), names.size());
}

std::string escape_text(std::string text) {
  // A terminal also interprets the C1 controls, as U+0080 to U+009F or as bytes outside a sequence.
  int continuation_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    const int prefix_length = std::countl_one(byte);
    if (byte >= 0x80 && byte < 0xa0 && continuation_count == 0) {
      text[index] = '?';
    } else if (byte >= 0x80 && byte < 0xa0 && text[index - 1] == '\xc2') {
      text.replace(--index, 2, "?");
    }
    continuation_count = std::max(0, (prefix_length == 1 ? continuation_count : prefix_length) - 1);
  }
  std::replace_if(
      text.begin(), text.end(), [](unsigned char byte) { return std::iscntrl(byte) != 0; }, '?');
  return text;
}

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::map<std::size_t, std::size_t> widths;
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:{}}", escape_text(row[column]), widths[column] + 2);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace tfb
