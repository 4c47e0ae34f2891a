// What the two emulator programs share: the command line and time 0.
#pragma once

#include <filesystem>
#include <optional>

#include "base/time.h"
#include "emulator/plan.h"

namespace tfb {

struct EmulatorOptions {
  Plan plan;
  std::filesystem::path start_file;
  std::uint32_t index = 0;
  std::filesystem::path data_directory;
  std::filesystem::path record_file;
};

// Parses the command line and calls `run_emulator`. Prints an exception and returns 2.
int run_emulator_program(int argument_count, char** arguments,
                         void (*run_emulator)(const EmulatorOptions&));

// Returns nullopt if the file does not exist yet.
std::optional<TimePoint> read_start_time(const std::filesystem::path& start_file);
TimePoint wait_for_start_time(const std::filesystem::path& start_file);

}  // namespace tfb
