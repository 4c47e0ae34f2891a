#include "config/name_range.h"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace tfb {
namespace {

// Above the length of any name, pattern of names or host name.
constexpr std::size_t kMaxEntryBytes = 512;

void require_length(std::size_t size_bytes) {
  if (size_bytes > kMaxEntryBytes) {
    throw std::invalid_argument(
        fmt::format("expected entries of at most {} bytes", kMaxEntryBytes));
  }
}

void require_syntax(bool is_valid) {
  if (!is_valid) throw std::invalid_argument("expected ascending ranges such as [01-20,25]");
}

void require_count(std::uint64_t count, std::size_t max_count) {
  if (count > max_count) {
    throw std::invalid_argument(fmt::format("expected at most {} entries", max_count));
  }
}

// Removes and returns the text before `separator`, which is removed too.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view head = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), head.size() + 1));
  return head;
}

std::uint64_t parse_number(std::string_view digits) {
  std::uint32_t number = 0;
  const auto result = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  require_syntax(result.ec == std::errc{} && result.ptr == digits.data() + digits.size());
  return number;
}

std::vector<std::string> expand_numbers(std::string_view list, std::size_t max_count) {
  std::vector<std::string> numbers;
  do {
    const std::string_view range = take_until(list, ',');
    const std::size_t dash = range.find('-');
    const std::string_view first_digits = range.substr(0, dash);
    const std::uint64_t first = parse_number(first_digits);
    const std::uint64_t last = parse_number(range.substr(dash + 1));  // Without a dash, the same.
    require_syntax(first <= last);
    require_length(first_digits.size());
    require_count(numbers.size() + last - first + 1, max_count);
    for (std::uint64_t number = first; number <= last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, first_digits.size()));
    }
  } while (!list.empty());
  return numbers;
}

}  // namespace

std::vector<std::string> expand_ranges(std::string_view pattern, std::size_t max_count) {
  std::vector<std::string> results(1);
  while (!pattern.empty()) {
    std::vector<std::string> suffixes;
    if (pattern.starts_with('[')) {
      require_syntax(pattern.find(']') != std::string_view::npos);
      suffixes = expand_numbers(take_until(pattern, ']').substr(1), max_count);
    } else {
      pattern.remove_prefix(suffixes.emplace_back(pattern.substr(0, pattern.find('['))).size());
    }
    require_count(results.size() * suffixes.size(), max_count);
    std::vector<std::string> product;
    product.reserve(results.size() * suffixes.size());
    for (const std::string& prefix : results) {
      for (const std::string& suffix : suffixes) {
        require_length(prefix.size() + suffix.size());
        product.push_back(prefix + suffix);
      }
    }
    results = std::move(product);
  }
  return results;
}

}  // namespace tfb
