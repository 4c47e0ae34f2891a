#include "tfb/recording.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include "base/checksum.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

PieceView make_piece(std::uint32_t sender_id, std::string_view text) {
  return {sender_id, get_text_bytes(text), compute_checksum(get_text_bytes(text))};
}

// Each frame as "RUN_ID/FRAME_ID SENDER_ID:PAYLOAD ...".
std::vector<std::string> read_frames(const std::filesystem::path& path) {
  RecordingReader reader(path);
  std::vector<std::string> frames;
  while (const auto frame = reader.read_frame()) {
    frames.push_back(std::to_string(frame->run_id) + "/" + std::to_string(frame->frame_id));
    for (const PieceView& piece : frame->pieces) {
      frames.back() += " " + std::to_string(piece.sender_id) + ":" + convert_to_text(piece.payload);
    }
  }
  return frames;
}

struct RecordingTest : testing::Test {
  RecordingTest() {
    writer.write_frame({7, 100, std::vector{make_piece(0, "alpha"), make_piece(1, "")}});
    writer.write_frame({7, 101, std::vector{make_piece(0, "beta"), make_piece(1, "gamma")}});
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "frames.tfb";
  RecordingWriter writer{path};
  const std::vector<std::string> expected{"7/100 0:alpha 1:", "7/101 0:beta 1:gamma"};
};

TEST_F(RecordingTest, FramesAreReadBack) { EXPECT_EQ(read_frames(path), expected); }

TEST_F(RecordingTest, SampleOfVersion1IsRead) {
  EXPECT_EQ(read_frames(TFB_SAMPLE_DIRECTORY "/recording-v1.tfb"), expected);
}

TEST_F(RecordingTest, ExistingFileIsKept) {
  EXPECT_THAT([&] { RecordingWriter second(path); }, throws_message("File exists"));
  EXPECT_EQ(read_frames(path), expected);
}

TEST_F(RecordingTest, NoFlippedBitYieldsAWrongFrame) {
  const MappedFile file(path, O_RDWR, PROT_READ | PROT_WRITE);
  std::size_t error_count = 0;
  for (std::uint8_t& byte : file.get_bytes()) {
    for (const int mask : {0x01, 0x80}) {
      byte ^= mask;
      try {
        EXPECT_EQ(read_frames(path), expected);
      } catch (const std::runtime_error&) {
        ++error_count;
      }
      byte ^= mask;
    }
  }
  // Every byte but the padding: the file's header, two headers with two entries, and the payloads.
  EXPECT_EQ(error_count, 2 * (12 + 2 * (32 + 2 * 32) + 14));
}

// A page that was cut off after the file was mapped faults like an unreadable sector.
TEST_F(RecordingTest, UnreadablePageIsAnErrorAfterTheCompleteFrames) {
  const std::uint64_t offset_bytes = file_size(path);
  const std::string payload(3 * kPageBytes, 'x');
  writer.write_frame({7, 102, std::vector{make_piece(0, payload)}});
  RecordingReader reader(path);
  RecordingReader reader_without_frames(path);
  resize_file(path, kPageBytes);
  EXPECT_EQ(reader.read_frame().value().frame_id, 100);
  EXPECT_EQ(reader.read_frame().value().frame_id, 101);
  EXPECT_THAT([&] { reader.read_frame(); },
              throws_message("offset " + std::to_string(offset_bytes) + " cannot be read"));
  resize_file(path, 0);
  EXPECT_THAT([&] { reader_without_frames.read_frame(); }, throws_message("cannot be read"));
}

TEST_F(RecordingTest, TruncationIsAnErrorAfterTheCompleteFrames) {
  constexpr std::uint64_t kSecondFrameOffset = 256;
  for (auto size_bytes = file_size(path) - 1; size_bytes > kSecondFrameOffset; --size_bytes) {
    resize_file(path, size_bytes);
    RecordingReader reader(path);
    EXPECT_EQ(reader.read_frame().value().frame_id, 100);
    EXPECT_THAT([&] { reader.read_frame(); }, throws_message("at offset 256 is truncated"));
  }
  resize_file(path, 0);
  EXPECT_THAT([&] { read_frames(path); }, throws_message("is not a tfb recording"));
}

TEST_F(RecordingTest, FailedWriteLeavesTheCompleteFrames) {
  ChildProcess child([&] {
    const rlimit limit{1000, 1000};
    setrlimit(RLIMIT_FSIZE, &limit);
    signal(SIGXFSZ, SIG_IGN);
    const std::string payload(2000, 'x');
    try {
      writer.write_frame({7, 102, std::vector{make_piece(0, payload)}});
    } catch (const std::system_error& error) {
      _exit(error.code().value());
    }
  });
  EXPECT_EQ(WEXITSTATUS(child.wait_for_status()), EFBIG);
  EXPECT_EQ(read_frames(path), expected);
}

}  // namespace
}  // namespace tfb
