// A node's files in the data directory of another node.
#include "base/file_owner.h"

#include <sys/mman.h>

#include <fstream>

#include "base/file_content.h"
#include "frame_fixture.h"
#include "piece_fixture.h"
#include "shm/journal_file.h"

namespace tfb {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void write_identity(const TemporaryDirectory& directory, std::string_view identity) {
  std::ofstream(directory.get_path() / kIdentityFileName) << identity << '\n';
}

auto is_refused() { return ThrowsMessage<std::runtime_error>(HasSubstr("another node")); }

// Its files had no owner at first, like those of release 0.2.0.
struct PieceOwnerTest : PieceBufferTest {
  PieceOwnerTest() {
    publish_text(0, "text");
    write_identity(directory, "first");
    store.emplace(options);
    store.reset();
    producer.reset();
  }
};

TEST_F(PieceOwnerTest, BufferOfAnotherSenderIsRefusedAndUnchanged) {
  move_buffer_to_other_boot();  // Its own sender would change it.
  const Bytes content = read_file_content(buffer_path).bytes;
  remove(directory.get_path() / "sender.state");
  write_identity(directory, "second");
  EXPECT_THAT([&] { store.emplace(options); }, is_refused());
  EXPECT_THAT([&] { producer.emplace(directory.get_path(), 0s); }, is_refused());
  EXPECT_EQ(read_file_content(buffer_path).bytes, content);
}

TEST_F(PieceOwnerTest, StateOfAnotherSenderIsRefused) {
  remove(buffer_path);
  write_identity(directory, "second");
  EXPECT_THAT([&] { store.emplace(options); }, is_refused());
}

TEST_F(PieceOwnerTest, NoFlippedBitOfTheOwnerCostsAPiece) {
  for (std::size_t bit = 0; bit < 128; ++bit) {
    MappedFile(buffer_path, O_RDWR, PROT_READ | PROT_WRITE).get_bytes()[kOwnerOffset + bit / 8] ^=
        1 << bit % 8;
    store.emplace(options);
    ASSERT_EQ(read_text(poll_pieces().at(0)), "text") << bit;
  }
}

// Nothing in a buffer of release 0.2.0 names its sender.
TEST_F(PieceBufferTest, BufferWithoutAnOwnerBelongsToTheSenderOfItsDirectory) {
  publish_text(0, "text");
  store.reset();
  write_identity(directory, "second");
  store.emplace(options);
  EXPECT_EQ(poll_pieces().size(), 1);
  store.reset();
  remove(directory.get_path() / "sender.state");
  write_identity(directory, "third");
  EXPECT_THAT([&] { store.emplace(options); }, is_refused());
}

using FrameOwnerTest = FrameBufferTest;

TEST_F(FrameOwnerTest, BufferOfAnotherReceiverIsRefused) {
  write_identity(directory, "first");
  store.emplace(options);
  write_identity(directory, "second");
  EXPECT_THAT([&] { store.emplace(options); }, is_refused());
  EXPECT_THAT([&] { consumer.emplace(directory.get_path(), 0s); }, is_refused());
}

TEST(JournalOwnerTest, JournalOfAnotherNodeIsSetAside) {
  const TemporaryDirectory directory;
  write_identity(directory, "first");
  JournalFile(directory.get_path(), 64).get_memory()[0] = 7;
  EXPECT_EQ(JournalFile(directory.get_path(), 64).get_memory()[0], 7);
  write_identity(directory, "second");
  EXPECT_EQ(JournalFile(directory.get_path(), 64).get_memory()[0], 0);
  EXPECT_TRUE(exists(directory.get_path() / "decisions.journal.damaged"));
}

}  // namespace
}  // namespace tfb
