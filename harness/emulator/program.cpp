#include "emulator/program.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <charconv>
#include <thread>

#include "base/mapped_file.h"

namespace tfb {

namespace {

std::string read_text(const std::filesystem::path& path) {
  const MappedFile file(path, O_RDONLY, PROT_READ);
  return {file.get_bytes().begin(), file.get_bytes().end()};
}

template <typename Integer>
Integer parse_integer(std::string_view name, std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1);
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    throw std::runtime_error(fmt::format("{}={} is invalid: expected an integer", name, text));
  }
  return value;
}

}  // namespace

int run_emulator_program(int argument_count, char** arguments,
                         void (*run_emulator)(const EmulatorOptions&)) {
  if (argument_count != 6) {
    fmt::print(stderr, "usage: {} PLAN_FILE START_FILE INDEX DATA_DIRECTORY RECORD_FILE\n",
               arguments[0]);
    return 2;
  }
  try {
    run_emulator({parse_plan(read_text(arguments[1])), arguments[2],
                  parse_integer<std::uint32_t>("INDEX", arguments[3]), arguments[4], arguments[5]});
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", arguments[0], error.what());
    return 2;
  }
}

std::optional<TimePoint> read_start_time(const std::filesystem::path& start_file) {
  if (!exists(start_file)) return std::nullopt;
  return TimePoint(Duration(parse_integer<std::int64_t>("START_FILE", read_text(start_file))));
}

TimePoint wait_for_start_time(const std::filesystem::path& start_file) {
  while (true) {
    if (const auto start_time = read_start_time(start_file)) return *start_time;
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace tfb
