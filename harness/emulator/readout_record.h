// The readout's record file; see docs/development/emulators.md. Writing to it needs no system call.
#pragma once

#include <array>

#include "base/mapped_file.h"
#include "base/time.h"

namespace tfb {

enum class RecordedKind : std::uint8_t {
  kNotPublished,
  kPublished,
  kPublishedTwice,
  kOmitted,
  kSkipped,
  kOverflow,
};

class ReadoutRecord {
 public:
  static constexpr std::uint32_t kNoTime = UINT32_MAX;
  static constexpr std::uint8_t kNoOutcome = UINT8_MAX;

  struct Header {
    std::array<char, 8> magic{'T', 'F', 'B', 'R', 'D', 'O', 'U', 'T'};
    std::uint32_t version = 2;
    std::uint32_t index = 0;
    std::uint64_t row_count = 0;
    std::uint64_t tick_ns = 0;
    std::uint64_t start_count = 0;
    std::uint64_t error_count = 0;
    std::array<std::uint8_t, 16> padding{};
  };

  // Continues the file if it exists; otherwise it appears atomically, with one row per due time.
  // Throws std::runtime_error if the existing file is from another plan or readout.
  ReadoutRecord(const std::filesystem::path& path, std::uint32_t index,
                const std::vector<double>& due_times_s);

  std::uint32_t convert_to_ticks(Duration time) const;
  Duration convert_to_duration(std::uint32_t ticks) const {
    return Duration(ticks * header->tick_ns);
  }

  Header* header = nullptr;
  std::span<std::uint32_t> due_times, publish_times, outcome_times, release_times;
  std::span<RecordedKind> kinds;
  std::span<std::uint8_t> outcomes, duplicate_outcomes;

 private:
  MappedFile file_;
};

}  // namespace tfb
