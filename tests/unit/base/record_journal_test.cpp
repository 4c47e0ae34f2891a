#include "base/record_journal.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

using testing::ElementsAre;

constexpr std::size_t kRecordBytes = 8;
// Each half has room for three records with their headers.
constexpr std::size_t kMemoryBytes = 200;

void write_records(Bytes& memory, std::uint8_t first, std::uint8_t last) {
  RecordJournal journal(memory);
  for (std::uint8_t value = first; value <= last; ++value) {
    const Bytes record(kRecordBytes, value);
    if (!journal.append_record(record)) journal.begin_segment(record);
  }
}

Bytes read_values(Bytes& memory) {
  Bytes values;
  for (const RecordJournal::Segment& segment : RecordJournal(memory).read_segments()) {
    for (const ByteView record : segment) {
      EXPECT_EQ(Bytes(record.begin(), record.end()), Bytes(kRecordBytes, record.front()));
      values.push_back(record.front());
    }
  }
  return values;
}

TEST(RecordJournal, KeepsTheLatestTwoSegmentsAcrossRestarts) {
  Bytes memory(kMemoryBytes);
  EXPECT_THAT(read_values(memory), ElementsAre());
  write_records(memory, 1, 7);
  EXPECT_THAT(read_values(memory), ElementsAre(4, 5, 6, 7));
  write_records(memory, 8, 9);
  EXPECT_THAT(read_values(memory), ElementsAre(7, 8, 9));
}

TEST(RecordJournal, ADamagedByteCostsAtMostOneSegment) {
  Bytes memory(kMemoryBytes);
  write_records(memory, 1, 6);
  for (std::uint8_t& byte : memory) {
    byte ^= 0x10;
    EXPECT_GE(read_values(memory).size(), 3);
    byte ^= 0x10;
  }
}

TEST(RecordJournal, AnOversizedRecordChangesNothing) {
  Bytes memory(kMemoryBytes);
  write_records(memory, 1, 4);
  RecordJournal(memory).begin_segment(Bytes(kMemoryBytes / 2));
  EXPECT_THAT(read_values(memory), ElementsAre(1, 2, 3, 4));
}

}  // namespace
}  // namespace tfb
