// The most recent records of a process, in memory that outlives it, such as a mapped file.
#pragma once

#include "base/bytes.h"

namespace tfb {

// Each half of the memory holds one segment, and a new segment replaces the older one. A record's
// checksum also covers the records before it, so a segment ends at the first torn, damaged or stale
// record. With empty memory, nothing is stored.
class RecordJournal {
 public:
  using Segment = std::vector<ByteView>;  // Never empty; valid until the next change.

  explicit RecordJournal(std::span<std::uint8_t> memory);

  // At most two, the older one first.
  std::vector<Segment> read_segments() const;
  // Stores nothing, and returns false, if `first_record` exceeds half of the memory.
  bool begin_segment(ByteView first_record);
  // Returns false if the record does not fit, or if this object has begun no segment.
  [[nodiscard]] bool append_record(ByteView record);

 private:
  std::span<std::uint8_t> get_half(std::uint64_t segment_number) const;

  std::span<std::uint8_t> memory_;
  std::uint64_t segment_number_ = 0;
  std::span<std::uint8_t> free_bytes_;
  std::uint64_t checksum_ = 0;  // Of the last record.
};

}  // namespace tfb
