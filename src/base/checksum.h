// XXH3-64 with seed 0, using the widest vector instructions of the CPU that runs the program.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace tfb {

std::uint64_t compute_checksum(ByteView data);

// The checksum of the concatenation of several byte ranges.
class Checksum {
 public:
  Checksum();

  void add_bytes(ByteView data);
  std::uint64_t get_value() const;

 private:
  alignas(64) std::array<std::byte, 576> state_;  // XXH3_state_t
};

}  // namespace tfb
