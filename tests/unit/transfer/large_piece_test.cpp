#include <fcntl.h>
#include <sys/mman.h>

#include <csignal>
#include <cstring>

#include "base/checksum.h"
#include "transfer_fixture.h"

namespace tfb {
namespace {

TEST_F(TransferTest, SendsLargeAndSmallSegmentsFromTheBufferFile) {
  std::signal(SIGPIPE, SIG_IGN);
  start_cluster(1);
  TestSender& sender = *senders_[0];
  const FileDescriptor descriptor(memfd_create("buffer", MFD_CLOEXEC));
  write_at_offset(descriptor.get(), 0, sender.region);
  const MappedFile file("/proc/self/fd/" + std::to_string(descriptor.get()), O_RDONLY, PROT_READ);
  sender.transport.reset();
  sender.transport = std::make_unique<PieceSender>(
      loop_, sender.credentials,
      PieceSenderOptions{.endpoint = {"127.0.0.1", sender.port}, .buffer_file = &file});

  TestFrame& frame = create_frame({8'300'107});
  const ByteView bytes = file.get_bytes();
  frame.pieces[0] = {bytes.subspan(5, 100),       bytes.subspan(77, 3'000'000),
                     bytes.subspan(9, 7),         bytes.subspan(1, 300'000),
                     bytes.subspan(0, 2'000'000), bytes.last(3'000'000)};
  begin_frame(frame);
  send_frame(frame);
  expect_frame_built(frame);
  sender.transport.reset();
}

// The last chunks of a piece are less than the receiver's batch.
TEST_F(TransferTest, CarriesLargePiecesInSmallPacedChunks) {
  start_cluster(3, {.link_bytes_per_s = 100e6, .link_queue_bytes = 128 << 10});
  for (int index = 0; index < 3; ++index) {
    TestFrame& frame = create_frame({3'000'001, 300'000, 700}, 3);
    begin_frame(frame);
    send_frame(frame);
    expect_frame_built(frame);
  }
  EXPECT_EQ(receiver_->get_counters().closed_connection_count, 0U);
}

// The slot maps one small file many times, so that the test needs little memory.
TEST_F(TransferTest, CarriesAPieceBeyondFourGibibytes) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer's shadow of the slot would take 16 GiB";
#endif
  start_cluster(1);
  const ByteView region = senders_[0]->region;
  const std::size_t segment_count = (std::size_t{1} << 32) / region.size() + 2;
  const std::size_t size_bytes = segment_count * region.size();
  auto* const slot = static_cast<std::uint8_t*>(
      mmap(nullptr, size_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  ASSERT_NE(slot, MAP_FAILED);
  const FileDescriptor file(memfd_create("slot", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), static_cast<off_t>(2 * region.size())), 0);
  Checksum checksum;
  for (std::size_t index = 0; index < segment_count; ++index) {
    // Only the last segment, which is beyond 4 GiB, has the second half of the file.
    const auto offset = static_cast<off_t>(index + 1 == segment_count ? region.size() : 0);
    ASSERT_NE(mmap(slot + index * region.size(), region.size(), PROT_READ | PROT_WRITE,
                   MAP_SHARED | MAP_FIXED | MAP_POPULATE, file.get(), offset),
              MAP_FAILED);
    checksum.add_bytes(region);
  }

  TestFrame& frame = create_frame({0});
  frame.pieces[0].assign(segment_count, region);
  frame.assembly.frame_bytes = size_bytes;
  receiver_->begin_assembly(frame.assembly, {slot, size_bytes});
  send_frame(frame);
  wait_until([&] { return frame.locations.has_value(); });
  EXPECT_EQ(frame.locations->front().size_bytes, size_bytes);
  EXPECT_EQ(frame.locations->front().checksum, checksum.get_value());
  EXPECT_EQ(std::memcmp(slot + size_bytes - region.size(), region.data(), region.size()), 0);
  munmap(slot, size_bytes);
}

}  // namespace
}  // namespace tfb
