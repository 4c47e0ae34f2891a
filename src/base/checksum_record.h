#pragma once

#include <cstdint>
#include <optional>

namespace tfb {

// Holds the checksum that a piece had when it was first read.
class ChecksumRecord {
 public:
  // Call it with the checksum of each complete read, before that leaves the process, and send the
  // result instead: it is the checksum of the first read, so a receiver rejects bytes that have
  // changed since. Thread-safe, and never blocks.
  virtual std::uint64_t record_checksum(std::uint64_t computed_checksum) = 0;
  // The readout's checksum, which may stand in for the computed one. Only the first call returns
  // it: a receiver rejects a wrong one, and the next read then finds the piece corrupt.
  virtual std::optional<std::uint64_t> take_supplied_checksum() = 0;

 protected:
  ~ChecksumRecord() = default;
};

}  // namespace tfb
