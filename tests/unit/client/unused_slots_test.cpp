#include <sys/mman.h>
#include <sys/stat.h>

#include "frame_fixture.h"
#include "shm/frame_file.h"
#include "tfb/frame_monitor.h"

namespace tfb {
namespace {

TEST_F(FrameBufferTest, FreeingTheUnusedSlotsKeepsAHeldFrameAndEveryMapping) {
  FrameMonitor monitor(directory.get_path());
  for (SlotIndex index = 0; index < 3; ++index) offer_frame(index, index);
  AcquiredFrame released = consumer->acquire_frame(0s).value();
  const AcquiredFrame held = consumer->acquire_frame(0s).value();
  const ByteView released_payload = released.get_view().find_piece(5)->payload;
  consumer->release_frame(std::move(released));
  const MappedFile file(directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ | PROT_WRITE);
  const auto get_allocated_bytes = [&] {
    struct stat status {};
    check_system_call(fstat(file.get_descriptor(), &status), "fstat");
    return static_cast<std::uint64_t>(status.st_blocks) * 512;
  };

  free_unused_slots(file);
  EXPECT_EQ(monitor.sample_frame(0s).value().frame_id, 1);
  EXPECT_FALSE(monitor.sample_frame(0s));
  EXPECT_LT(get_allocated_bytes(), file.get_bytes().size() - kPageBytes);
  EXPECT_EQ(read_text(held.get_view()), "frame 1");
  EXPECT_THAT(released_payload, testing::Each(0));
}

TEST_F(FrameBufferTest, ReplacedBufferIsFreedAlsoIfTheNewOneFitsOrCannotBeCreated) {
  for (const std::uint64_t slot_bytes : {std::uint64_t{2000}, std::uint64_t{1} << 40}) {
    const auto file = open_file(directory.get_path() / kFrameBufferName, O_RDONLY);
    options.slot_bytes = slot_bytes;
    options.slot_count = slot_bytes == 2000 ? 3 : 64;
    if (slot_bytes == 2000) {
      store.emplace(options);
    } else {
      EXPECT_THAT([&] { store.emplace(options); }, throws_message("its file system has"));
    }
    struct stat status {};
    check_system_call(fstat(file.get(), &status), "fstat");
    EXPECT_LT(status.st_blocks * 512, status.st_size / 2) << "slot_bytes=" << slot_bytes;
  }
}

}  // namespace
}  // namespace tfb
