// Lets a test stop a receiver at an exact point. docs/development/emulators.md has the file's
// layout.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <span>

#include "base/mapped_file.h"
#include "receiver/receiver.h"

namespace tfb {

struct FaultFileHeader {
  std::array<char, 8> magic = {'T', 'F', 'B', 'F', 'A', 'U', 'L', 'T'};
  std::uint32_t version = 1;
  std::uint32_t record_count = 0;
};

enum class FaultState : std::uint32_t { kInert, kArmed, kClaimed, kFired };

struct FaultRecord {
  std::atomic<FaultState> state;
  std::uint32_t point;
  std::uint32_t signal_number;
  std::uint32_t receiver_index;
  std::uint64_t monotonic_time_ns;
  std::array<std::uint8_t, kMaxReceiverCount / 8> targets;
};
static_assert(sizeof(FaultFileHeader) == 16 && sizeof(FaultRecord) == 8216);

class FaultInjector {
 public:
  // Inert if `path` is empty. Throws if the file cannot be mapped or has another format.
  FaultInjector(const std::filesystem::path& path, std::uint32_t receiver_index);

  // Signals this process if it is the first target to reach an armed record's point.
  void reach_point(FaultPoint point);

 private:
  std::uint32_t receiver_index_;
  std::optional<MappedFile> file_;
  std::span<FaultRecord> records_;
};

}  // namespace tfb
