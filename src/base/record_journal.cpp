#include "base/record_journal.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace tfb {
namespace {

struct RecordHeader {
  std::uint64_t segment_number = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t chain_checksum(std::uint64_t previous, std::uint64_t segment_number,
                             ByteView record) {
  return 31 * previous + segment_number + compute_checksum(record);
}

// Returns the segment's number, or 0 if it has no intact record.
std::uint64_t read_records(ByteView bytes, RecordJournal::Segment& records) {
  RecordHeader last;
  for (RecordHeader header; bytes.size() >= sizeof header; last = header) {
    std::memcpy(&header, bytes.data(), sizeof header);
    bytes = bytes.subspan(sizeof header);
    if (header.size_bytes > bytes.size()) break;
    const ByteView record = bytes.first(header.size_bytes);
    if (header.checksum != chain_checksum(last.checksum, header.segment_number, record)) break;
    records.push_back(record);
    bytes = bytes.subspan(record.size());
  }
  return last.segment_number;
}

}  // namespace

RecordJournal::RecordJournal(std::span<std::uint8_t> memory) : memory_(memory) {
  Segment records;
  segment_number_ =
      std::max(read_records(get_half(0), records), read_records(get_half(1), records));
}

std::vector<RecordJournal::Segment> RecordJournal::read_segments() const {
  std::vector<Segment> segments;
  for (const std::uint64_t number : {segment_number_ - 1, segment_number_}) {
    Segment records;
    if (read_records(get_half(number), records) != 0) segments.push_back(std::move(records));
  }
  return segments;
}

bool RecordJournal::begin_segment(ByteView first_record) {
  free_bytes_ = get_half(++segment_number_);
  checksum_ = 0;
  if (append_record(first_record)) return true;
  --segment_number_;
  free_bytes_ = {};
  return false;
}

bool RecordJournal::append_record(ByteView record) {
  if (sizeof(RecordHeader) + record.size() > free_bytes_.size()) return false;
  checksum_ = chain_checksum(checksum_, segment_number_, record);
  const RecordHeader header{segment_number_, record.size(), checksum_};
  std::memcpy(free_bytes_.data(), &header, sizeof header);
  std::copy_n(record.data(), record.size(), free_bytes_.data() + sizeof header);
  free_bytes_ = free_bytes_.subspan(sizeof header + record.size());
  return true;
}

std::span<std::uint8_t> RecordJournal::get_half(std::uint64_t segment_number) const {
  const std::size_t half_bytes = memory_.size() / 2;
  return memory_.subspan(segment_number % 2 * half_bytes, half_bytes);
}

}  // namespace tfb
