// The event loop begins a resumed piece, and a worker thread moves its bytes.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include "transfer/chunk_reader.h"
#include "transfer/chunk_writer.h"

namespace tfb {
namespace {

TEST(ResumedChecksumTest, NeitherEndReadsTheFirstPartWhenThePieceBegins) {
  constexpr std::uint64_t kOffsetBytes = 600;
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor output(sockets[0]);
  const FileDescriptor input(sockets[1]);
  Bytes source(1000);
  Bytes destination(source.size());
  const std::array segments{ByteView(source).first(100), ByteView(source).subspan(100)};

  ChunkWriter writer(output.get());
  writer.begin_piece(AttemptId{1}, {segments}, source.size(), kOffsetBytes);
  std::ranges::fill(source, 7);
  ASSERT_EQ(writer.write_piece(800), WriteResult::kWritten);
  ASSERT_EQ(writer.write_piece(source.size()), WriteResult::kWritten);

  ChunkReader reader(input.get());
  ASSERT_EQ(reader.read_input(source.size()), ReadResult::kHeader);
  reader.begin_piece();
  reader.store_piece(destination.data());
  std::fill_n(destination.begin(), kOffsetBytes, 7);
  ASSERT_EQ(reader.read_input(2 * source.size()), ReadResult::kPieceEnd);
  EXPECT_EQ(reader.get_expected_checksum(), compute_checksum(source));
  EXPECT_EQ(reader.get_checksum(), compute_checksum(source));
}

TEST(SuppliedChecksumTest, IsSentInsteadOfThatOfTheBytes) {
  struct Record final : ChecksumRecord {
    std::uint64_t record_checksum(std::uint64_t checksum) override { return checksum; }
    std::optional<std::uint64_t> take_supplied_checksum() override { return 123; }
  } record;
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor output(sockets[0]);
  const FileDescriptor input(sockets[1]);
  const Bytes source(1000, 7);
  Bytes destination(source.size());
  const std::array segments{ByteView(source)};

  ChunkWriter writer(output.get());
  writer.begin_piece(AttemptId{1}, {segments, &record}, source.size());
  ASSERT_EQ(writer.write_piece(800), WriteResult::kWritten);
  ASSERT_EQ(writer.write_piece(source.size()), WriteResult::kWritten);

  ChunkReader reader(input.get());
  ASSERT_EQ(reader.read_input(source.size()), ReadResult::kHeader);
  reader.begin_piece();
  reader.store_piece(destination.data());
  ASSERT_EQ(reader.read_input(2 * source.size()), ReadResult::kPieceEnd);
  EXPECT_EQ(reader.get_expected_checksum(), 123U);
  EXPECT_EQ(reader.get_checksum(), compute_checksum(source));
}

}  // namespace
}  // namespace tfb
